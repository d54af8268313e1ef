//! The imports of the crate's modules follow the table in its documentation, so they have no cycle.

use std::fs;
use std::path::{Path, PathBuf};

fn list_source_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(_) if path.ends_with("tests") => Vec::new(),
        Ok(entries) => {
            entries.flat_map(|entry| list_source_files(&entry.unwrap().path())).collect()
        }
        Err(_) => vec![path.with_extension("rs")],
    }
}

#[test]
fn each_module_imports_only_later_rows_of_the_table() {
    let rows = include_str!("../lib.rs").lines().filter_map(|line| line.strip_prefix("//! | `"));
    let modules: Vec<_> = rows.map(|row| row.split_once('`').unwrap().0).collect();
    assert_eq!(modules[0], "relay");
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for (index, module) in modules.iter().enumerate().skip(1) {
        for path in list_source_files(&source_directory.join(module)) {
            let text = fs::read_to_string(&path).unwrap();
            for import in text.split("use crate::").skip(1) {
                let name = import.split([':', ';']).next().unwrap();
                assert!(modules[index..].contains(&name), "{} imports {name}", path.display());
            }
        }
    }
}
