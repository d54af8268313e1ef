//! Times the newsroom's commands and page requests. `journal/busiest-newsroom.md` has the command.

use std::fs::{self, File};
use std::time::{Duration, Instant};

use qmix_crypto::TipId;
use qmix_newsroom::Inbox;
use qmix_protocol::{BatchNumber, CascadeId};

use crate::network::{CONFIG, Network, request_page};
use crate::newsroom::{KEY, start_network};
use crate::support::{Process, wait_until};

const WORDS: [&str; 8] =
    ["audit ", "contract ", "Minister ", "über ", "payment, ", "of ", "the ", "2027\n"];

/// Tip 1 has a thread, and the others are random words.
fn fill_inbox(network: &Network, store: &str, tip_count: usize) {
    let operators = &network.operators;
    let fetch = format!("newsroom fetch {CONFIG} --key {KEY} --store {store}");
    wait_until(|| String::from_utf8_lossy(&operators.get_output(&fetch).stdout).contains("Tip 1 "));
    let inbox = Inbox::open(&operators.get_path(store)).unwrap();
    let build_tip = |_| {
        let words = rand::random_iter::<u8>().map(|index| WORDS[usize::from(index) % WORDS.len()]);
        (TipId(rand::random()), Vec::from_iter(words.flat_map(str::bytes).take(2000)))
    };
    for start in (0..tip_count).step_by(50_000) {
        let tips = Vec::from_iter((start..tip_count).take(50_000).map(build_tip));
        inbox.store_tips(CascadeId(0), BatchNumber(0), &tips).unwrap();
    }
}

fn time_commands(network: &Network, store: &str) -> Vec<(String, Duration)> {
    let (operators, mut times) = (&network.operators, Vec::new());
    let online = format!("{CONFIG} --key {KEY} --store {store}");
    for (name, arguments) in [
        ("fetch --json", online.clone()),
        ("fetch", online),
        ("list", format!("--store {store}")),
        ("export", format!("--store {store} --output output")),
        ("export --search absent", format!("--store {store} --output output")),
        ("thread --tip 1", format!("--store {store}")),
        ("reply --tip 1 tip", format!("--store {store}")),
        ("dismiss", format!("--store {store}")),
        ("backup", format!("--key {KEY} --store {store} --output backup")),
        ("restore", "--input backup --key output --store restored".into()),
    ] {
        let mut command = operators.create_command(&format!("newsroom {name} {arguments}"));
        command.stdout(File::create(operators.get_path("stdout")).unwrap());
        let (start_time, output) = (Instant::now(), command.output().unwrap());
        times.push((name.into(), start_time.elapsed()));
        assert!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
        fs::remove_file(operators.get_path("output")).ok();
    }
    for name in ["backup", "restored"] {
        fs::remove_file(operators.get_path(name)).unwrap();
    }
    times
}

/// Each request is made while `serve` reads all tips after its start, and again later.
fn time_requests(network: &Network, store: &str) -> Vec<(String, Duration)> {
    let line = format!("newsroom serve {CONFIG} --key {KEY} --store {store}");
    let (start_time, mut command) = (Instant::now(), network.operators.create_command(&line));
    let (_server, ready_line) = Process::start_until_ready(&mut command);
    let mut times = vec![("serve, until it is ready".to_string(), start_time.elapsed())];
    request_page(&ready_line, "POST /api/selections", "[2, 3]");
    for round in ["first", "second"] {
        for request in [
            "status",
            "tips?limit=50",
            "deletion-effects?selection_id=1",
            "tips?limit=50&is_conversation_only=true",
            "export/csv?selection_id=1",
            "threads/1",
            "sequences",
            "tips?limit=50&text=absent",
        ] {
            let start_time = Instant::now();
            request_page(&ready_line, &format!("GET /api/{request}"), "");
            times.push((format!("{round} {request}"), start_time.elapsed()));
        }
    }
    let inbox = Inbox::open(&network.operators.get_path(store)).unwrap();
    let start_time = Instant::now();
    inbox.delete_tips(&Vec::from_iter(100..200)).unwrap();
    times.push(("deleting 100 tips".into(), start_time.elapsed()));
    times
}

#[test]
#[ignore = "a measurement that takes 8 GB"]
fn time_newsroom_commands_and_requests() {
    let [small_times, large_times] = [500, 500_000].map(|tip_count| {
        let network = start_network("");
        fs::write(network.operators.get_path("tip"), "first").unwrap();
        let line = format!("source send {CONFIG} --to newsroom-0 --allow-replies tip");
        wait_until(|| network.operators.get_output(&line).status.success());
        fill_inbox(&network, "inbox", tip_count);
        [time_commands(&network, "inbox"), time_requests(&network, "inbox")].concat()
    });
    println!("Seconds with 500 and 500,000 tips");
    for ((name, small), (_, large)) in small_times.into_iter().zip(large_times) {
        println!("{:.3} {:.3} {name}", small.as_secs_f64(), large.as_secs_f64());
    }
}
