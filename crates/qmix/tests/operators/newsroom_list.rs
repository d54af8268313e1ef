//! Newsroom lists as spreadsheets save them.

use qmix::authority::{Newsroom, parse_newsroom_list, read_newsroom_list};
use qmix_newsroom::NewsroomKey;

fn build_newsroom(name: &str, seed: u8, popularity: u64) -> Newsroom {
    Newsroom {
        name: name.into(),
        key: NewsroomKey::from_seed([seed; 32]).get_public(),
        popularity: Some(popularity),
    }
}

/// Replaces `K1` and `K2` with public keys.
fn insert_keys(text: &str) -> String {
    let format_key = |seed| build_newsroom("", seed, 0).key.to_string();
    text.replace("K1", &format_key(1)).replace("K2", &format_key(2))
}

#[test]
fn spreadsheet_variants_load_like_a_clean_list() {
    let expected = [build_newsroom("Süd, \"Nord\"", 1, 1_200_000), build_newsroom("007", 2, 35)];
    let variants = [
        "name;public_key;popularity\nSu\u{308}d,\u{a0}\"Nord\";K1;1,2E+06\n007;K2;35\n",
        "name,public_key,popularity\n\"Süd, \"\"Nord\"\"\",K1,1200000\n007,K2,35",
        "Name;Public Key;Popularity\r\n\"Süd, \"\"Nord\"\"\";K1;1.200.000\r\n;;\r\n007;K2;35,00\r\n\r\n",
        "Newsrooms 2027\t\t\n\npopularity\tnotes\tPUBLIC-KEY\tname\n1 200 000\t\"two\nlines\"\tK1\tSüd, \"Nord\"\n35\t\t K2 \t007\u{a0}\n",
        "sep=,\r,name,public_key,popularity,,\r,\"Süd, \"\"Nord\"\"\",\"K1\",\"1,200,000\",,\r,007,K2,35.0\r",
    ];
    let file = tempfile::NamedTempFile::new().unwrap();
    for text in variants.map(insert_keys) {
        let marked = format!("\u{feff}{text}");
        let utf16 = |encode: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(encode).collect();
        for bytes in [
            text.clone().into_bytes(),
            marked.clone().into_bytes(),
            utf16(u16::to_le_bytes),
            utf16(u16::to_be_bytes),
        ] {
            std::fs::write(file.path(), bytes).unwrap();
            assert_eq!(read_newsroom_list(file.path()).unwrap(), expected, "{text}");
        }
    }
    std::fs::write(file.path(), b"name,public_key\nS\xfcd,x\n").unwrap();
    assert!(
        read_newsroom_list(file.path())
            .unwrap_err()
            .to_string()
            .contains("line 2 is not valid UTF-8")
    );
}

#[test]
fn errors_name_the_row_and_the_cause() {
    let cases = [
        ("a,K1,1\r\n\r\n\r\nb,K20,1", "row 5: `public_key` is invalid"),
        ("a,K1,1,\"two\nlines\"\n,K2,1", "row 3: `name` is empty"),
        ("a,K1,1\nA,K2,1", "row 3: name \"A\" is also in row 2"),
        ("a,K1,1\nb,K1,1", "row 3: the public_key is also in row 2"),
        ("a,K1,0.125", "row 2: `popularity` is \"0.125\""),
        ("a,K1,-3", "row 2: `popularity` is \"-3\""),
        ("a,K1,", "row 2: `popularity` is empty"),
        ("a,K1,1,200,000", "row 2: it has 5 cells"),
        ("a,K1,1,\"open\nb,K2,1", "row 2: a cell runs into the next row"),
        ("a\u{1b}[2J,K1,1", "row 2: name \"a\\u{1b}[2J\" contains a control character"),
        ("", "no newsroom below the header"),
    ];
    let cases = cases
        .map(|(rows, expected)| (format!("name,public_key,popularity,notes\n{rows}"), expected));
    let header_cases = [
        ("a,K1", "no row is a header"),
        ("a,K1\nname,public_key\nb,K2", "row 1: the newsroom is above"),
    ];
    for (text, expected) in
        cases.into_iter().chain(header_cases.map(|(text, expected)| (text.into(), expected)))
    {
        let error = format!("{:#}", parse_newsroom_list(&insert_keys(&text)).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}
