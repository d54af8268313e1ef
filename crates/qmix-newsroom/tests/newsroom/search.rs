//! Which tips a search finds.

use std::time::Instant;

use qmix_crypto::TipId;
use qmix_newsroom::{Inbox, SearchQuery, TipFilter};
use qmix_protocol::BatchNumber;
use rand::Rng;
use rand::distr::{Alphabetic, SampleString};
use rand_distr::Zipf;
use rayon::prelude::*;

use crate::exit_group::{CASCADE, Workspace};

fn store_bodies(inbox: &Inbox, bodies: impl IntoIterator<Item = impl Into<Vec<u8>>>) {
    let tips = Vec::from_iter(bodies.into_iter().map(|body| (TipId(rand::random()), body.into())));
    inbox.store_tips(CASCADE, BatchNumber(1), &tips).unwrap();
}

fn find_tips(inbox: &Inbox, text: &str, is_unread_only: bool) -> Vec<u64> {
    inbox.find_tips(&TipFilter { text: text.into(), is_unread_only }).unwrap()
}

#[test]
fn search_finds_and_highlights_equivalent_spellings_only() {
    // The body, the search text, and the expected highlights, which are empty without a match.
    let cases: &[(&str, &str, &[&str])] = &[
        ("Le cafe\u{301} noir", "café", &["cafe\u{301}"]),
        ("Le café noir", "CAFE\u{301}", &["café"]),
        ("José Muñoz", "munoz jose", &["José", "Muñoz"]),
        ("Hauptstraße 5", "HAUPTSTRASSE", &["Hauptstraße"]),
        ("HAUPTSTRASSE", "straße", &["STRASSE"]),
        ("أحمد", "احمد", &["أحمد"]),
        ("مُحَمَّـد ٢٠٢٤", "محمد 2024", &["مُحَمَّـد", "٢٠٢٤"]),
        ("İstanbul Diyarbakır", "istanbul DIYARBAKIR", &["İstanbul", "Diyarbakır"]),
        ("ΟΔΌΣ", "οδος", &["ΟΔΌΣ"]),
        ("Łódź Tromsø", "lodz tromso", &["Łódź", "Tromsø"]),
        ("ﬁle ＡＢＣ", "file abc", &["ﬁle", "ＡＢＣ"]),
        ("O’Brien con\u{ad}tract", "o'brien contract", &["O’Brien", "con\u{ad}tract"]),
        ("the lead\r\n  pipe", "\"lead pipe\" the", &["the", "lead\r\n  pipe"]),
        ("banana", "ban ana", &["bana"]),
        ("北京市政府", "市政", &["市政"]),
        ("\u{1112}\u{1161}\u{11ab}", "한", &["\u{1112}\u{1161}\u{11ab}"]),
        ("דובר צה\"ל", "צה\u{5f4}ל", &["צה\"ל"]),
        ("דובר צה\u{5f4}ל", "\"דובר צה\"ל\"", &["דובר צה\u{5f4}ל"]),
        ("צהריים טובים לכולם", "צה\"ל", &[]),
        ("pipe of lead", "“lead pipe”", &[]),
        ("pipe of lead", "lead tap", &[]),
        ("한국", "하", &[]),
        ("がき", "かき", &[]),
        ("कुल", "कल", &[]),
    ];
    for &(body, text, expected) in cases {
        let inbox = Inbox::open_in_memory().unwrap();
        // The prefix is invalid UTF-8, and no byte order mark.
        let body = [b"\xff\xff", body.as_bytes()].concat();
        store_bodies(&inbox, [body.clone()]);
        assert_eq!(find_tips(&inbox, text, false).is_empty(), expected.is_empty(), "{text}");
        let ranges = SearchQuery::parse(text).find_ranges(&body).into_iter();
        let highlights = Vec::from_iter(ranges.map(|range| str::from_utf8(&body[range]).unwrap()));
        assert_eq!(highlights, expected);
    }
}

#[test]
fn search_follows_the_changes_of_another_process() {
    let workspace = Workspace::new();
    let (inbox, other) = (&workspace.inbox, Inbox::open(workspace.inbox.path()).unwrap());
    store_bodies(&other, (1..=3000).map(|index| if index % 512 == 0 { "audit" } else { "junk" }));
    assert_eq!(find_tips(inbox, "", false), Vec::from_iter((1..=3000).rev()));
    assert_eq!(find_tips(inbox, "audit", true), [2560, 2048, 1536, 1024, 512]);
    let revision = inbox.get_revision().unwrap();
    other.delete_tips(&[512]).unwrap();
    other.set_read_state(1024, true).unwrap();
    assert!(inbox.get_revision().unwrap() > revision);
    store_bodies(&other, ["Audit"]);
    assert_eq!(find_tips(inbox, "audit", true), [3001, 2560, 2048, 1536]);
}

#[test]
#[ignore = "a measurement"]
fn measure_search_of_a_million_tips() {
    let build_word = |_| Alphabetic.sample_string(&mut rand::rng(), rand::random_range(2..12));
    let words = Vec::from_iter((0..100_000).map(build_word));
    let frequencies = Zipf::new(words.len() as f64, 1.0).unwrap();
    let build_body = |_| {
        let (mut body, length) = (String::new(), rand::random_range(1..2036));
        while body.len() < length {
            body.extend([&words[rand::rng().sample(frequencies) as usize - 1], " "]);
        }
        body
    };
    let (workspace, mut seconds) = (Workspace::new(), 0.0);
    for _ in 0..250 {
        let bodies: Vec<_> = (0..4000).into_par_iter().map(build_body).collect();
        let start_time = Instant::now();
        store_bodies(&workspace.inbox, bodies);
        seconds += start_time.elapsed().as_secs_f64();
    }
    println!("storage: {seconds:.1} s");
    let phrase = format!("\"{} {}\"", words[0], words[1]);
    for text in ["", "", "first", &words[0], &words[50_000], &words[20..23].join(" "), &phrase] {
        let start_time = Instant::now();
        let sequences = find_tips(&workspace.inbox, text, false);
        workspace.inbox.read_tips(&sequences[sequences.len().saturating_sub(50)..]).unwrap();
        println!("last 50 of {} matches for {text:?}: {:?}", sequences.len(), start_time.elapsed());
    }
}
