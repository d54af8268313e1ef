//! `client.toml` and the directory loader, against a mirror on loopback.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use axum::response::Redirect;
use fast_socks5::server::{Socks5ServerProtocol, run_tcp_proxy};
use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_client::directory::{DirectoryLoader, load_directory};
use qmix_crypto::{Digest, IdentitySecret};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{
    Authorities, Cascade, CascadeState, Directory, MAX_DIRECTORY_BYTES, RelayDescriptor,
    SignedDirectory,
};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::{sleep, timeout};

const AUTHORITY_SEED: u8 = 100;

fn encode_directory(version: u64, signer_seed: u8) -> Vec<u8> {
    let build_relay = |index: u8| RelayDescriptor {
        name: format!("relay-{index}"),
        bandwidth_mbit: None,
        identity: IdentitySecret::from_seed([index; 32]).get_public(),
        peer_address: format!("relay-{index}.invalid:1"),
        public_address: format!("relay-{index}.invalid:2"),
    };
    let groups = vec![(0..4).map(build_relay).collect()];
    let cascade = Cascade {
        id: CascadeId(0),
        state: CascadeState::Active,
        parameters: Default::default(),
        groups,
    };
    let (network, cascades, mailboxes) = (Digest([1; 32]), vec![cascade], Vec::new());
    let mut signed = SignedDirectory::new(Directory {
        network,
        version,
        cascades,
        bucket_count: 1,
        mailboxes,
        ..Directory::default()
    });
    signed.sign(&IdentitySecret::from_seed([signer_seed; 32])).unwrap();
    signed.encode()
}

fn build_config(location: &str) -> ClientConfig {
    let keys = vec![(&IdentitySecret::from_seed([AUTHORITY_SEED; 32])).into()];
    ClientConfig::new(
        location.parse().unwrap(),
        Authorities { network: Digest([1; 32]), keys, threshold: 1 },
    )
}

struct Mirror {
    /// `None` makes the mirror answer with status 503.
    file: Arc<Mutex<Option<Vec<u8>>>>,
    config: ClientConfig,
    _root: TempDir,
}

impl Mirror {
    async fn start() -> Self {
        let file = Arc::new(Mutex::new(None));
        let served = file.clone();
        let serve =
            async move || served.lock().unwrap().clone().ok_or(StatusCode::SERVICE_UNAVAILABLE);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = build_config(&format!("http://{}/", listener.local_addr().unwrap()));
        tokio::spawn(
            axum::serve(listener, axum::Router::new().route("/", axum::routing::get(serve)))
                .into_future(),
        );
        let root = TempDir::new().unwrap();
        Self {
            file,
            config: config.resolve(&root.path().join("client.toml")).unwrap(),
            _root: root,
        }
    }

    fn set_file(&self, file: Option<Vec<u8>>) {
        *self.file.lock().unwrap() = file;
    }
}

#[tokio::test]
async fn cached_directory_outlasts_a_rollback_a_forgery_and_an_outage() {
    let mirror = Mirror::start().await;
    assert!(load_directory(&mirror.config).await.unwrap_err().to_string().contains("503"));
    for version in [4, 5, 5] {
        mirror.set_file(Some(encode_directory(version, AUTHORITY_SEED)));
        let loaded = load_directory(&mirror.config).await.unwrap();
        assert_eq!((loaded.directory.version, loaded.warning.is_none()), (version, true));
    }
    let cases = [
        (Some(encode_directory(4, AUTHORITY_SEED)), "rollback from version 5"),
        (Some(encode_directory(6, 101)), "0 valid authority signatures"),
        (Some(encode_directory(6, AUTHORITY_SEED)[..200].to_vec()), "truncated"),
        (Some(b"<html>".to_vec()), "not a qmix directory"),
        (Some(vec![0; MAX_DIRECTORY_BYTES + 1]), "exceeds the limit"),
        (None, "503"),
    ];
    for (file, expected) in cases {
        mirror.set_file(file);
        let loaded = load_directory(&mirror.config).await.unwrap();
        let warning = loaded.warning.unwrap().to_string();
        assert_eq!(loaded.directory.version, 5);
        assert!(warning.contains(expected), "{warning}");
    }
}

#[tokio::test]
async fn later_mirror_replaces_one_that_stalls_fails_or_forges() {
    let [failing, forging, honest] =
        [Mirror::start().await, Mirror::start().await, Mirror::start().await];
    forging.set_file(Some(encode_directory(9, 101)));
    honest.set_file(Some(encode_directory(2, AUTHORITY_SEED)));
    let stalling = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = ClientConfig {
        mirrors: [&failing, &forging, &honest].map(|item| item.config.directory.clone()).into(),
        ..build_config(&format!("http://{}/", stalling.local_addr().unwrap()))
    };
    // A stalled download fails only after 10 s.
    let loaded = timeout(Duration::from_secs(9), load_directory(&config)).await.unwrap().unwrap();
    assert_eq!((loaded.directory.version, loaded.warning.is_none()), (2, true));
}

/// Serves `file` in chunks of `chunk_length` bytes. Returns whether the client took all of them.
async fn serve_slowly(listener: TcpListener, file: &[u8], chunk_length: usize) -> bool {
    let mut stream = listener.accept().await.unwrap().0;
    assert!(stream.read(&mut [0; 1024]).await.unwrap() > 0);
    let header = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", file.len());
    for chunk in [header.as_bytes()].into_iter().chain(file.chunks(chunk_length)) {
        if stream.write_all(chunk).await.is_err() {
            return false;
        }
        sleep(Duration::from_millis(100)).await;
    }
    true
}

#[tokio::test]
async fn slower_of_two_downloads_is_cancelled() {
    let file = encode_directory(1, AUTHORITY_SEED);
    let bind = || TcpListener::bind("127.0.0.1:0");
    let (slower, faster) = (bind().await.unwrap(), bind().await.unwrap());
    let format_url = |listener: &TcpListener| format!("http://{}/", listener.local_addr().unwrap());
    let mirrors = vec![format_url(&faster).parse().unwrap()];
    let config = ClientConfig { mirrors, ..build_config(&format_url(&slower)) };
    tokio::select! {
        is_complete = serve_slowly(slower, &file, 1) => assert!(!is_complete),
        _ = serve_slowly(faster, &file, 4) => panic!("both downloads ran until one ended"),
        result = load_directory(&config) => panic!("the load ended: {:?}", result.err()),
    }
}

#[tokio::test]
async fn redirect_is_not_followed() {
    let target = Mirror::start().await;
    target.set_file(Some(encode_directory(1, AUTHORITY_SEED)));
    let redirect = Redirect::temporary(&target.config.directory.to_string());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = build_config(&format!("http://{}/", listener.local_addr().unwrap()));
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(redirect)).into_future());
    let error = load_directory(&config).await.unwrap_err().to_string();
    assert!(error.contains("redirects are not followed"), "{error}");
}

#[tokio::test]
async fn damaged_cache_is_replaced_and_an_unwritable_one_is_a_warning() {
    let mirror = Mirror::start().await;
    let (cache, file) = (mirror.config.cache.clone().unwrap(), encode_directory(2, AUTHORITY_SEED));
    mirror.set_file(Some(file.clone()));
    std::fs::write(&cache, b"damaged").unwrap();
    assert!(load_directory(&mirror.config).await.unwrap().warning.is_none());
    assert_eq!(std::fs::read(&cache).unwrap(), file);

    let loader = DirectoryLoader::new(ClientConfig {
        cache: Some(cache.join("child")),
        ..mirror.config.clone()
    });
    assert!(loader.load().await.unwrap().warning.unwrap().to_string().contains("cannot write"));
    mirror.set_file(Some(encode_directory(1, AUTHORITY_SEED)));
    assert_eq!(loader.load().await.unwrap().directory.version, 2);
}

#[tokio::test]
async fn mirror_is_not_contacted_directly_when_the_proxy_is_down() {
    let mirror = Mirror::start().await;
    mirror.set_file(Some(encode_directory(1, AUTHORITY_SEED)));
    // A socket that is bound and does not listen refuses connections.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let config = ClientConfig {
        proxy: Some(socket.local_addr().unwrap().to_string()),
        ..mirror.config.clone()
    };
    assert!(load_directory(&config).await.is_err());
    assert!(load_directory(&mirror.config).await.is_ok());
}

#[test]
fn configuration_reads_the_same_in_every_encoding_and_errors_name_the_cause() {
    let root = TempDir::new().unwrap();
    let path = root.path().join("client.toml");
    let load = |bytes: &[u8]| {
        std::fs::write(&path, bytes).unwrap();
        ClientConfig::load(&path)
    };
    let text = build_config("mirror/directory.bin").to_toml().unwrap();
    let config = load(text.as_bytes()).unwrap();
    assert_eq!(config.directory, DirectoryLocation::Path(root.path().join("mirror/directory.bin")));
    assert_eq!(config.cache, Some(PathBuf::from_iter([root.path(), "client.cache".as_ref()])));
    let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(load(windows_text.as_bytes()).unwrap(), config);
    let utf16: Vec<u8> = windows_text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(load(&utf16).unwrap(), config);

    let cases = [
        (format!("\nproxi = \"127.0.0.1:9050\"\n{text}"), "line 2: unknown field `proxi`"),
        (format!("{text}proxy = \"127.0.0.1:9050\"\n"), "unknown field `proxy`"),
        (format!("proxy = \"localhost\"\n{text}"), "HOST:PORT"),
        (text.replace("mirror/", "ftp://host.invalid/"), "HTTP(S) URL"),
        (text.replace("mirror/directory.bin", "relay://host.invalid"), "relay://HOST:PORT"),
        (format!("mirrors = [\"https://host.invalid/\"]\n{text}"), "each must be a URL"),
        (text.replace("threshold = 1", "threshold = 2"), "threshold is 2"),
    ];
    for (text, expected) in cases {
        let error = load(text.as_bytes()).unwrap_err().to_string();
        assert!(error.contains(expected) && error.contains("client.toml"), "{error}");
    }
}

#[tokio::test]
async fn mirror_is_reached_through_a_proxy_without_passwords() {
    let mirror = Mirror::start().await;
    mirror.set_file(Some(encode_directory(1, AUTHORITY_SEED)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = Some(listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        let stream = listener.accept().await?.0;
        let handshake = Socks5ServerProtocol::accept_no_auth(stream).await?;
        let (protocol, _, target) = handshake.read_command().await?;
        run_tcp_proxy(protocol, &target, Duration::from_secs(60), true).await?;
        fast_socks5::Result::<()>::Ok(())
    });
    let config = ClientConfig { proxy, ..mirror.config.clone() };
    assert_eq!(load_directory(&config).await.unwrap().directory.version, 1);
}

#[tokio::test]
async fn credentials_in_a_mirrors_url_are_sent() {
    let serve = async |headers: axum::http::HeaderMap| {
        let is_authorized =
            headers.get("authorization").is_some_and(|value| value == "Basic dGlwczphQGI=");
        is_authorized.then(|| encode_directory(1, AUTHORITY_SEED)).ok_or(StatusCode::UNAUTHORIZED)
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = build_config(&format!("http://tips:a%40b@{}/", listener.local_addr().unwrap()));
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve)).into_future());
    assert_eq!(load_directory(&config).await.unwrap().directory.version, 1);
}
