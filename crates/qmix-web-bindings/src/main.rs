//! Writes `core.js` and `core_bg.wasm` for a WebAssembly file.

use anyhow::{Result, bail};
use wasm_bindgen_cli_support::Bindgen;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args_os().skip(1));
    let [input_path, output_directory] = &arguments[..] else {
        bail!("expected the arguments WASM_FILE OUTPUT_DIRECTORY");
    };
    let mut generator = Bindgen::new();
    generator.input_path(input_path).out_name("core").web(true)?.omit_default_module_path(true);
    generator.remove_name_section(true).remove_producers_section(true).generate(output_directory)
}
