//! Mutants of what only sources and newsrooms read: their files, and a proxy's replies.

use std::fs;
use std::path::Path;
use std::time::Duration;

use qmix::devnet::get_mailbox_name;
use qmix_client::connection::{Connection, ConnectionError};
use qmix_client::source::{Outbox, Source, Tip};
use qmix_crypto::TipId;
use qmix_newsroom::{
    ExitNetwork, Follower, Inbox, NewsroomError, NewsroomKey, TipFilter, restore_backup,
    write_backup,
};
use qmix_protocol::{BatchNumber, CascadeId};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::mutation::{Mutator, run_with_timeout, scale_rounds};
use crate::samples::{Network, TIMEOUT, build_spec};

/// Long enough for a resumed outbox entry to reach a gateway.
const RESUME_DURATION: Duration = Duration::from_millis(30);

/// Returns the files of an inbox that has an owner and some tips, and of its backup.
async fn build_inbox_and_backup() -> [Vec<u8>; 2] {
    let network = Network::restore_samples();
    let paths = ["inbox", "backup"].map(|name| network.root.path().join(name));
    let (key, inbox) = (build_spec().derive_newsroom_key(0), Inbox::open_in_memory().unwrap());
    let exit_network = ExitNetwork::open(&network.client_config).await.unwrap();
    drop(Follower::start(&exit_network, key.clone(), inbox.clone()).unwrap());
    let tips = Vec::from_iter((1..8).map(|byte| (TipId([byte; 16]), vec![byte; 1])));
    inbox.store_tips(CascadeId(0), BatchNumber(7), &tips).unwrap();
    write_backup(&key, &inbox, &paths[1], drop).unwrap();
    restore_backup(&paths[1], &network.root.path().join("key"), &paths[0], drop).unwrap();
    paths.map(|path| fs::read(path).unwrap())
}

/// Calls every operation of the inbox at `path`, and returns whether all succeeded.
fn use_inbox(path: &Path) -> bool {
    let Ok(inbox) = Inbox::open_existing(path) else { return false };
    let search_tips = |is_unread_only| {
        inbox.search_tips(&TipFilter { text: "absent".into(), is_unread_only }, 10).is_ok()
    };
    let key = build_spec().derive_newsroom_key(0);
    let outcomes = [
        inbox.visit_tips(|_| Ok::<_, NewsroomError>(())).is_ok(),
        search_tips(false),
        search_tips(true),
        inbox.count_tips().is_ok(),
        inbox.get_last_sequence().is_ok(),
        inbox.get_cursor(CascadeId(0)).is_ok(),
        write_backup(&key, &inbox, &path.with_extension("backup"), drop).is_ok(),
        inbox.store_tips(CascadeId(0), BatchNumber(8), &[(TipId([9; 16]), vec![9; 2048])]).is_ok(),
        inbox.set_read_state(1, true).is_ok(),
        inbox.delete_tips(&[2]).is_ok(),
    ];
    !outcomes.contains(&false)
}

/// Passes files with mutants of `sample` to `use_file`, which must accept some and reject some.
fn fuzz_database(sample: &[u8], use_file: fn(&Path) -> bool) {
    let mut mutator = Mutator::new(0);
    let outcomes = Vec::from_iter(scale_rounds(400).map(|round| {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("mutant");
        fs::write(&path, mutator.mutate_database(sample)).unwrap();
        run_with_timeout(round, move || use_file(&path))
    }));
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[tokio::test]
async fn mutated_inbox_causes_no_panic_or_hang() {
    let [inbox, _] = build_inbox_and_backup().await;
    fuzz_database(&inbox, use_inbox);
}

#[tokio::test]
async fn mutated_backup_never_restores_another_key() {
    let [_, backup] = build_inbox_and_backup().await;
    fuzz_database(&backup, |path| {
        let [key_path, inbox_path] = ["key", "inbox"].map(|name| path.with_file_name(name));
        let is_restored = restore_backup(path, &key_path, &inbox_path, drop).is_ok();
        if let Ok(key) = NewsroomKey::load(&key_path) {
            assert_eq!(key.get_public(), build_spec().derive_newsroom_key(0).get_public());
        }
        is_restored
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn mutated_outbox_entry_is_resumed_or_left_on_disk() {
    let (mut mutator, network) = (Mutator::new(0), Network::restore_samples());
    let _relays = network.start_relays().await;
    let source = Source::open(&network.client_config).await.unwrap();
    let (tip, id) = (Tip::new(get_mailbox_name(0), "tip").unwrap(), source.get_directory().network);
    let packet = source.send(tip.clone(), TIMEOUT).await.unwrap().packet;
    let entry = serde_json::json!({
        "format_version": 1, "network": id, "content": { "tip": tip }, "packet": packet,
    });
    let outbox = Outbox::open(&network.root.path().join("outbox")).unwrap().allow_direct_route();
    let path = outbox.path().join(format!("{}.json", hex::encode(tip.id().0)));
    let mut resumed_count = 0;
    for round in scale_rounds(200) {
        let mutant = mutator.mutate_text(entry.to_string().as_bytes());
        fs::write(&path, &mutant).unwrap();
        if let Some(entry) = outbox.claim_entries(id).unwrap().pop() {
            let result = timeout(TIMEOUT, source.resume(entry, sleep(RESUME_DURATION))).await;
            assert!(result.is_ok(), "round {round} hangs");
            resumed_count += 1;
        } else {
            assert_eq!(fs::read(&path).unwrap(), mutant, "round {round}");
        }
    }
    assert!(resumed_count > 0);
}

#[tokio::test]
async fn mutated_proxy_reply_gives_an_error() {
    // The method selection, the authentication result, and a reply with a domain name.
    const REPLIES: &[u8] = b"\x05\x02\x01\x00\x05\x00\x00\x03\x01a\x00\x50";
    let (mut mutator, spec) = (Mutator::new(0), build_spec());
    let directory = spec.build_directory(&spec.assign_loopback_addresses(1));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy, mut handshake_count) = (listener.local_addr().unwrap().to_string(), 0);
    for round in scale_rounds(500) {
        let serve_mutant = async {
            let (mut stream, _) = listener.accept().await?;
            stream.write_all(&mutator.mutate_bytes(REPLIES)).await?;
            stream.shutdown().await.map(|()| stream)
        };
        let connect = Connection::open(&directory.cascades[0].groups[0][0], Some(&proxy));
        match tokio::join!(timeout(TIMEOUT, connect), serve_mutant).0 {
            Ok(Err(ConnectionError::Handshake { .. })) => handshake_count += 1,
            Ok(Err(ConnectionError::Proxy { .. })) => {}
            result => panic!("round {round}: {result:?}"),
        }
    }
    assert!(handshake_count > 0);
}
