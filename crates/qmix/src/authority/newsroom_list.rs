//! The list of newsrooms, as spreadsheets save it.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use qmix_client::files::read_text;
use qmix_newsroom::NewsroomPublicKey;
use qmix_protocol::directory::validate_name;
use unicode_normalization::UnicodeNormalization;

const DELIMITERS: [u8; 4] = *b",;\t|";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Newsroom {
    pub name: String,
    pub key: NewsroomPublicKey,
    /// Any measure that grows with the number of tips, such as readers.
    pub popularity: Option<u64>,
}

/// A record with its row number in a spreadsheet.
type Row = (usize, StringRecord);

struct Columns {
    name: usize,
    key: usize,
    popularity: Option<usize>,
    count: usize,
}

pub fn read_newsroom_list(path: &Path) -> Result<Vec<Newsroom>> {
    parse_newsroom_list(&read_text(path)?).with_context(|| path.display().to_string())
}

/// Parses CSV with the columns `name`, `public_key` and optionally `popularity`. Other columns,
/// blank rows and rows above the header are ignored.
pub fn parse_newsroom_list(text: &str) -> Result<Vec<Newsroom>> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    for delimiter in DELIMITERS {
        let rows = read_rows(&text, delimiter)?;
        for (index, (number, record)) in rows.iter().enumerate() {
            if let Some(columns) = find_columns(record).with_context(|| format!("row {number}"))? {
                if let Some((early, _)) =
                    rows[..index].iter().find(|(_, record)| record.iter().any(contains_key))
                {
                    bail!(
                        "row {early}: the newsroom is above the header, which is in row {number}"
                    );
                }
                return parse_rows(&rows[index + 1..], &columns);
            }
        }
    }
    bail!("no row is a header with the columns `name` and `public_key`")
}

fn read_rows(text: &str, delimiter: u8) -> Result<Vec<Row>> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
    let (mut rows, mut number) = (Vec::new(), 0);
    for record in builder.from_reader(text.as_bytes()).records() {
        let record = record?;
        // The reader skips empty lines, which a spreadsheet counts as rows.
        let offset = record.position().map_or(0, |position| position.byte() as usize);
        number += 1 + text.bytes().skip(offset).take_while(|&byte| byte == b'\n').count();
        if record.iter().any(|cell| !cell.is_empty()) {
            rows.push((number, record));
        }
    }
    Ok(rows)
}

fn find_columns(record: &StringRecord) -> Result<Option<Columns>> {
    let normalize = |cell: &str| {
        cell.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "")
    };
    let titles: Vec<String> = record.iter().map(normalize).collect();
    let find_column = |title: &str| {
        let mut indexes = (0..titles.len()).filter(|&index| titles[index] == normalize(title));
        let first = indexes.next();
        ensure!(indexes.next().is_none(), "two columns are named `{title}`");
        Ok(first)
    };
    let Some((name, key)) = find_column("name")?.zip(find_column("public_key")?) else {
        return Ok(None);
    };
    Ok(Some(Columns { name, key, popularity: find_column("popularity")?, count: titles.len() }))
}

fn parse_rows(rows: &[Row], columns: &Columns) -> Result<Vec<Newsroom>> {
    ensure!(!rows.is_empty(), "there is no newsroom below the header");
    let (mut name_rows, mut key_rows) = (HashMap::new(), HashMap::new());
    let mut parse_unique_row = |&(number, ref record): &Row| {
        let newsroom = parse_row(record, columns)?;
        if let Some(other) = name_rows.insert(newsroom.name.to_lowercase(), number) {
            bail!("name {:?} is also in row {other}", newsroom.name);
        }
        if let Some(other) = key_rows.insert(newsroom.key.sealing_key, number) {
            bail!("the public_key is also in row {other}");
        }
        Ok(newsroom)
    };
    rows.iter().map(|row| parse_unique_row(row).with_context(|| format!("row {}", row.0))).collect()
}

fn parse_row(record: &StringRecord, columns: &Columns) -> Result<Newsroom> {
    ensure!(
        record.iter().skip(columns.count).all(str::is_empty),
        "it has {} cells but the header has {}; put a cell that contains the delimiter in quotes",
        record.len(),
        columns.count
    );
    ensure!(
        !record.iter().any(|cell| cell.contains('\n') && contains_key(cell)),
        "a cell runs into the next row; a closing quote is missing"
    );
    let get_cell = |index: usize, title: &str| {
        record
            .get(index)
            .filter(|cell| !cell.is_empty())
            .with_context(|| format!("`{title}` is empty"))
    };
    let name = normalize_name(get_cell(columns.name, "name")?);
    validate_name(&name).map_err(|reason| anyhow!(reason))?;
    let key = get_cell(columns.key, "public_key")?.parse().context("`public_key` is invalid")?;
    let popularity =
        columns.popularity.map(|index| parse_popularity(get_cell(index, "popularity")?));
    Ok(Newsroom { name, key, popularity: popularity.transpose()? })
}

/// Returns `name` as a source would type it: in Unicode NFC, and with ordinary spaces.
pub fn normalize_name(name: &str) -> String {
    let replace_space = |character: char| {
        if character.is_whitespace() && !character.is_control() { ' ' } else { character }
    };
    name.trim().nfc().map(replace_space).collect()
}

fn contains_key(cell: &str) -> bool {
    cell.contains("qmix-newsroom-")
}

/// Parses a whole number, with or without thousands separators or a fraction of one or two zeros,
/// or in the scientific notation in which spreadsheets save large numbers.
fn parse_popularity(cell: &str) -> Result<u64> {
    if cell.to_uppercase().contains("E+")
        && let Ok(value @ 0.0..1e18) = cell.replace(',', ".").parse::<f64>()
    {
        return Ok(value.round() as u64);
    }
    let whole = [".0", ",0", ".00", ",00"]
        .iter()
        .find_map(|suffix| cell.strip_suffix(suffix))
        .unwrap_or(cell);
    let groups: Vec<&str> = whole
        .split(|character: char| ",.'’".contains(character) || character.is_whitespace())
        .collect();
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !groups[0].starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3);
    let value = (groups.len() == 1 || is_grouped).then(|| groups.concat().parse().ok());
    value
        .flatten()
        .with_context(|| format!("`popularity` is {cell:?}; expected a whole number such as 1200"))
}
