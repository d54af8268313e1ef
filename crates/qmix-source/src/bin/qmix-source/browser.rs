//! Showing a page in the user's default browser.

use std::time::Duration;

use anyhow::Context;
use qmix_ui::errln;

/// Time that a browser has to start and to read a temporary file.
const BROWSER_START_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn open_page(url: &str) {
    errln!("If no page opens, enter the address from this window in your browser.");
    // On Linux every user can read a browser's command line, so it must not contain the token.
    let result = if cfg!(any(windows, target_os = "macos")) {
        start_browser(url.into()).await
    } else {
        open_document(&format!(r#"<meta http-equiv="refresh" content="0; url={url}">"#)).await
    };
    if let Err(error) = result {
        errln!("Cannot start a browser: {error:#}");
    }
}

/// Does nothing if there is no browser.
pub async fn show_error(error: &anyhow::Error) {
    let cause = format!("{error:#}").replace('&', "&amp;").replace('<', "&lt;");
    let html = format!(
        "<h1>The tip program has stopped</h1><p>It is not sending anything now.</p>\
         <p>The cause: {cause}.</p>"
    );
    drop(open_document(&html).await);
}

/// Opens `html` from a temporary file that only this user can read.
async fn open_document(html: &str) -> anyhow::Result<()> {
    // Ubuntu's confined browsers can read neither /tmp nor hidden files.
    let home_directory = dirs::home_dir().context("this user has no home directory")?;
    let file =
        tempfile::Builder::new().prefix("tmp").suffix(".html").tempfile_in(home_directory)?;
    let path = file.into_temp_path();
    std::fs::write(&path, format!(r#"<!doctype html><meta charset="utf-8">{html}"#))?;
    start_browser(path.display().to_string()).await?;
    tokio::time::sleep(BROWSER_START_TIMEOUT).await;
    Ok(())
}

async fn start_browser(target: String) -> anyhow::Result<()> {
    Ok(tokio::task::spawn_blocking(move || webbrowser::open(&target)).await??)
}
