//! The program that sources download: `qmix source serve` for one network, which opens its page.

// These macros panic on a full or closed stream.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod browser;
mod instance;

use std::alloc::System;
use std::io::IsTerminal;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, FromArgMatches};
use qmix_client::config::ClientConfig;
use qmix_client::embedded::{Slot, build_empty_slot, read_slot};
use qmix_client::files::{create_directory, read_toml, replace_secret_file};
use qmix_client::shutdown::{wait_for_hangup, wait_for_shutdown};
use qmix_client::source::Outbox;
use qmix_source::serve::{DIRECT_ADDRESS_FILE_NAME, ServeArguments};
use qmix_ui::exit::{ExitStatus, WithExitStatus};
use qmix_ui::program::{run_async, run_program};
use qmix_ui::{errln, outln};
use tokio::sync::oneshot;
use zeroizing_alloc::ZeroAlloc;

use instance::{Instance, InstanceLock};

/// Erases memory when it is freed. Tips and passphrases pass through the buffers of libraries.
#[global_allocator]
static ALLOCATOR: ZeroAlloc<System> = ZeroAlloc(System);

static CONFIG_SLOT: Slot = build_empty_slot();

const EMPTY_SLOT_MESSAGE: &str = "this copy of the program is not set up for any tip line. \
    Download the program from the tip line's web site. If you operate the tip line, create that \
    file with `qmix authority embed-config`";

fn main() -> ExitCode {
    run_program(|| {
        run_async(run_until_hangup(async {
            let result = run_source().await;
            // After a double click, Linux has no console, and Windows closes it at the exit.
            if let Err(error) = &result
                && (cfg!(windows) || !std::io::stderr().is_terminal())
            {
                run_until_shutdown(browser::show_error(error)).await;
            }
            result
        }))
    })
}

async fn run_source() -> anyhow::Result<()> {
    // Without `black_box`, the compiler would assume that the slot is still empty.
    let Some(content) = read_slot(std::hint::black_box(&CONFIG_SLOT)) else {
        parse_arguments(Path::new("client.toml"));
        return Err(anyhow::anyhow!(EMPTY_SLOT_MESSAGE)).with_exit_status(ExitStatus::BadInput);
    };
    let config: ClientConfig =
        toml::from_slice(content).context("this program is damaged; download it again")?;
    // On Windows, this is not the roaming profile, which an employer's server receives.
    let data_directory = dirs::data_local_dir().context("this user has no home directory")?;
    let data_directory =
        data_directory.join("qmix").join(hex::encode(&config.authorities.network.0[..8]));
    create_directory(&data_directory, 0o700)
        .with_context(|| format!("cannot create {}", data_directory.display()))?;
    // The editions share the outbox, whose entries record their route, and no other file.
    let prefix = if config.proxy.is_some() { "proxy-" } else { "" };
    let config_path = data_directory.join(format!("{prefix}client.toml"));
    let arguments = parse_arguments(&config_path);
    match Instance::acquire(&data_directory, prefix).await? {
        Instance::First(lock) => {
            if config.proxy.is_none() {
                migrate_proxy_outbox(&config_path)?;
            }
            // A full disk must not keep the user from discarding a tip or reading an answer.
            if !std::fs::read(&config_path).is_ok_and(|stored| stored == content) {
                replace_secret_file(&config_path, content)?;
            }
            errln!("Connecting. This program keeps its files in {}", data_directory.display());
            serve_page(arguments, &lock).await
        }
        Instance::Second { url } => {
            if config.proxy.is_some() {
                arguments.bind_waiting_tips()?;
            }
            outln!("The program is already running. Its page is {url}");
            run_until_shutdown(browser::open_page(&url)).await;
            Ok(())
        }
    }
}

/// In release 0.2, both editions wrote `config_path`, and no entry recorded its route. If the Tor
/// edition ran last, the outbox's tips and open tabs must not continue without Tor.
fn migrate_proxy_outbox(config_path: &Path) -> anyhow::Result<()> {
    if let Ok(ClientConfig { proxy: Some(_), authorities, .. }) = read_toml(config_path) {
        let outbox = Outbox::open(&config_path.with_file_name("outbox"))?;
        outbox.require_proxy(authorities.network)?;
        drop(std::fs::remove_file(outbox.path().join(DIRECT_ADDRESS_FILE_NAME)));
    }
    Ok(())
}

/// Accepts the options of `qmix source serve`, with `config_path` as the configuration.
fn parse_arguments(config_path: &Path) -> ServeArguments {
    let command = ServeArguments::augment_args(clap::Command::new("qmix-source"))
        .about("Opens a page in your browser for sending anonymous tips")
        .version(env!("CARGO_PKG_VERSION"))
        .mut_arg("config", |argument| {
            argument.required(false).default_value(config_path.as_os_str().to_owned()).hide(true)
        });
    ServeArguments::from_arg_matches(&command.get_matches()).unwrap_or_else(|error| error.exit())
}

async fn serve_page(arguments: ServeArguments, lock: &InstanceLock) -> anyhow::Result<()> {
    let (sender, receiver) = oneshot::channel();
    let open_page = async {
        if let Ok(url) = receiver.await {
            let url: String = url;
            if let Err(error) = lock.publish_url(&url) {
                errln!("A second start of this program will not find its page: {error}");
            }
            browser::open_page(&url).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        result = arguments.run_with_retries(|url| drop(sender.send(url))) => result,
        result = open_page => result,
    }
}

/// Drops `future` on a signal, so that it deletes its temporary files.
async fn run_until_shutdown(future: impl Future<Output = ()>) {
    tokio::select! {
        () = wait_for_shutdown() => {}
        () = future => {}
    }
}

/// Drops `future` when the terminal is closed, so that it deletes its temporary files.
async fn run_until_hangup(future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::select! {
        () = wait_for_hangup() => Ok(()),
        result = future => result,
    }
}
