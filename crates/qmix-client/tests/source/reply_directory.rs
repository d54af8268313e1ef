//! The directory versions that a reader of replies accepts.

use qmix_client::config::ClientConfig;
use qmix_client::directory::load_directory;
use qmix_client::replies::ReplyReader;
use qmix_protocol::directory::{AuthoritySet, Directory};

use crate::mock::MockNetwork;
use crate::threads::build_reply_directory;

#[tokio::test]
async fn reply_reader_refuses_a_version_that_relies_on_replaced_authority_keys() {
    let network = MockNetwork::start(&[]).await;
    let keys = network.config.authorities.keys.iter().cloned().collect();
    let authority_sets = vec![AuthoritySet { keys, threshold: 1 }];
    let known = Directory { authority_sets: authority_sets.clone(), ..network.directory.clone() };
    let mut reader = ReplyReader::new(&network.config, known.into());
    reader.update_directory(build_reply_directory(&network).into());
    assert!(reader.logs.is_empty());
    reader.update_directory(Directory { authority_sets, ..build_reply_directory(&network) }.into());
    assert_eq!(reader.logs.len(), 1);
}

#[tokio::test]
async fn version_that_only_exit_members_serve_is_cached() {
    let network = MockNetwork::start(&[]).await;
    let cache = Some(network.root.path().join("client.cache"));
    let config = ClientConfig { cache, ..network.config.clone() };
    let mut directory = network.directory.clone();
    // The members that listen become the exit group. They serve no reply files.
    directory.cascades[0].groups.reverse();
    network.publish_directory(directory.clone());
    let mut reader = ReplyReader::new(&config, load_directory(&config).await.unwrap().directory);
    directory.version = 2;
    network.lock_state().served_directory = Some(network.sign_directory(directory));
    reader.download_files().await.unwrap();
    assert_eq!(load_directory(&config).await.unwrap().directory.version, 2);
}
