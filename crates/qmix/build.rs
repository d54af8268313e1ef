//! Copies the output of `crates/qmix-web/build.js` for `src/web_page.rs`. A missing file becomes an
//! empty one, so that qmix builds without the WebAssembly target.

use std::path::Path;
use std::{env, fs};

const INPUT_DIRECTORY: &str = "../qmix-web/dist";

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed={INPUT_DIRECTORY}");
    let output_directory = env::var_os("OUT_DIR").expect("Cargo sets it");
    for name in ["core.wasm", "page.html", "page.js", "module.js"] {
        let content = fs::read(Path::new(INPUT_DIRECTORY).join(name)).unwrap_or_default();
        fs::write(Path::new(&output_directory).join(name), content)?;
    }
    Ok(())
}
