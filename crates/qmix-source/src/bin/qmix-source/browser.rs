//! Showing a page in the user's default browser.

use std::io::Write;
use std::time::Duration;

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
    let write_file = |directory| -> std::io::Result<_> {
        let mut file =
            tempfile::Builder::new().prefix("tmp").suffix(".html").tempfile_in(directory)?;
        write!(file, r#"<!doctype html><meta charset="utf-8">{html}"#)?;
        Ok(file.into_temp_path())
    };
    // Ubuntu's confined browsers can read neither /tmp nor hidden files, so the others are only for
    // a home directory that is full.
    let mut directories = dirs::home_dir().into_iter().chain(dirs::runtime_dir());
    let path = directories.find_map(|directory| write_file(directory).ok());
    let path = path.map_or_else(|| write_file(std::env::temp_dir()), Ok)?;
    start_browser(path.display().to_string()).await?;
    tokio::time::sleep(BROWSER_START_TIMEOUT).await;
    Ok(())
}

async fn start_browser(target: String) -> anyhow::Result<()> {
    Ok(tokio::task::spawn_blocking(move || webbrowser::open(&target)).await??)
}
