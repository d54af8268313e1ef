//! The `qmix` command.

fn main() -> std::process::ExitCode {
    qmix::cli::run_cli()
}
