//! Output formats for tips. Anyone can write a tip, so each format keeps its content inert.

use std::io::{self, BufWriter, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use qmix_newsroom::{Inbox, NewsroomError, StoredReply, StoredTip, transcode_body};
pub use qmix_ui::text::decode_text;
use qmix_ui::text::{is_control_or_reordering, split_before_byte};
use serde_json::json;

/// A spreadsheet evaluates a cell that starts with one of these.
const FORMULA_CHARACTERS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TipFormat {
    /// A table for spreadsheets
    Csv,
    /// One JSON object per line, with the exact text and the exact bytes of the tip
    Json,
    /// Like `Json` without the text, for the commands that print to programs.
    #[value(skip)]
    #[serde(skip)]
    CompactJson,
    /// Plain text
    Text,
}

pub struct TipWriter<W: Write> {
    format: TipFormat,
    output: BufWriter<W>,
}

impl<W: Write> TipWriter<W> {
    pub fn new(format: TipFormat, output: W) -> io::Result<Self> {
        let mut output = BufWriter::with_capacity(1 << 16, output);
        if format == TipFormat::Csv {
            // Spreadsheets read a file as UTF-8 only after a byte order mark.
            output.write_all("\u{feff}number,tip_id,received_at,is_read,text\r\n".as_bytes())?;
        }
        Ok(Self { format, output })
    }

    pub fn write_tip(&mut self, tip: &StoredTip) -> io::Result<()> {
        self.write_new_tip(tip, false)
    }

    /// With `may_repeat`, JSON and text say that an earlier run may have printed `tip`.
    fn write_new_tip(&mut self, tip: &StoredTip, may_repeat: bool) -> io::Result<()> {
        let StoredTip { sequence, is_read, missing_part_count, .. } = tip;
        let (tip_id, received_at) = (hex::encode(tip.tip_id.0), format_time(tip.received_at));
        let output = &mut self.output;
        match self.format {
            TipFormat::Json | TipFormat::CompactJson => {
                // No value but the text can contain a character that JSON escapes.
                let body = BASE64_STANDARD.encode(&tip.body);
                write!(output, r#"{{"body_base64":"{body}","is_read":{is_read},"#)?;
                if may_repeat {
                    write!(output, r#""may_repeat":true,"#)?;
                }
                write!(output, r#""missing_part_count":{missing_part_count},"#)?;
                write!(output, r#""number":{sequence},"received_at":"{received_at}","#)?;
                if self.format == TipFormat::Json {
                    let body = transcode_body(&tip.body);
                    let text = str::from_utf8(&body).map_or("null".into(), quote_json_string);
                    write!(output, r#""text":{text},"#)?;
                }
                write!(output, r#""thread":{},"#, json!(tip.thread_id))?;
                writeln!(output, r#""tip_id":"{tip_id}"}}"#)
            }
            TipFormat::Text => {
                if may_repeat {
                    writeln!(output, "An earlier fetch may have printed the next tip already.")?;
                }
                let thread = tip.thread_id.map(|id| format!("  thread {id}")).unwrap_or_default();
                write!(output, "Tip {sequence}  {received_at}  {tip_id}{thread}")?;
                match missing_part_count {
                    0 => writeln!(output)?,
                    count => writeln!(output, "  missing parts: {count}")?,
                }
                self.write_quoted_text(&transcode_body(&tip.body))
            }
            TipFormat::Csv => {
                let text = quote_cell(&decode_text(&transcode_body(&tip.body)));
                // The prefix keeps a spreadsheet from rounding an identifier that looks numeric.
                write!(output, "{sequence},id-{tip_id},{received_at},{is_read},{text}\r\n")
            }
        }
    }

    /// Writes JSON in [`TipFormat::CompactJson`], and text in any other.
    pub fn write_reply(&mut self, reply: &StoredReply) -> io::Result<()> {
        let (written_at, state) = (format_time(reply.written_at), reply.state.get_name());
        if self.format == TipFormat::CompactJson {
            let object = json!({
                "body_base64": BASE64_STANDARD.encode(&reply.text),
                "reply": reply.reply_id,
                "state": state,
                "thread": reply.thread_id,
                "written_at": written_at,
            });
            return writeln!(self.output, "{object}");
        }
        let state = state.replace('_', " ");
        writeln!(self.output, "Reply {}  {written_at}  {state}", reply.reply_id)?;
        self.write_quoted_text(reply.text.as_bytes())
    }

    /// The prefix of each line keeps `body` from imitating a header.
    fn write_quoted_text(&mut self, body: &[u8]) -> io::Result<()> {
        decode_text(body).lines().try_for_each(|line| writeln!(self.output, "  | {line}"))?;
        writeln!(self.output)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// Returns the output of [`TipWriter::write_new_tip`].
pub fn format_new_tip(format: TipFormat, tip: &StoredTip, may_repeat: bool) -> io::Result<Vec<u8>> {
    let mut writer = TipWriter::new(format, Vec::new())?;
    writer.write_new_tip(tip, may_repeat)?;
    Ok(writer.output.into_inner()?)
}

/// Writes the intact tips among `sequences`, oldest first, and calls `report_tip` for each. Returns
/// the error that describes the damaged tips, if any were omitted.
pub fn write_tips(
    inbox: &Inbox,
    mut sequences: Vec<u64>,
    format: TipFormat,
    output: impl Write,
    mut report_tip: impl FnMut(),
) -> anyhow::Result<Option<NewsroomError>> {
    let mut writer = TipWriter::new(format, output)?;
    sequences.sort();
    // A damaged row id can repeat another. `Inbox::verify_tip_count` reports that.
    sequences.dedup();
    let result = inbox.visit_selected_tips(&sequences, |tip| {
        report_tip();
        anyhow::Ok(writer.write_tip(tip)?)
    });
    writer.flush()?;
    match result.err().map(anyhow::Error::downcast).transpose()? {
        damage @ (None | Some(NewsroomError::DamagedTip { .. })) => Ok(damage),
        Some(error) => Err(error.into()),
    }
}

pub fn describe_tip_count(tip_count: u64) -> String {
    format!("{tip_count} tip{}", if tip_count == 1 { "" } else { "s" })
}

fn format_time(unix_seconds: u64) -> String {
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(unix_seconds);
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Returns a JSON string that decodes to exactly `text`. It also escapes the characters on which a
/// terminal acts, and a formula character after a separator, for a spreadsheet that opens it as CSV.
fn quote_json_string(text: &str) -> String {
    let (mut quoted, mut is_cell_start) = (String::with_capacity(text.len()), false);
    for character in json!(text).to_string().chars() {
        if is_control_or_reordering(character)
            || (is_cell_start && FORMULA_CHARACTERS.contains(&character))
        {
            quoted += &format!("\\u{:04x}", u32::from(character));
        } else {
            quoted.push(character);
        }
        is_cell_start = matches!(character, ',' | ';') || (is_cell_start && character == ' ');
    }
    quoted
}

/// Quotes `text` as a CSV field. A spreadsheet would evaluate or convert a cell that does not start
/// with a letter, so an apostrophe precedes such a text.
///
/// A spreadsheet that splits at semicolons or tabs ignores the quotes, so an apostrophe also
/// precedes a formula character that follows one of those or a line break.
fn quote_cell(text: &str) -> String {
    let mut cell = String::with_capacity(2 * text.len());
    cell.push('"');
    if text.starts_with(|first: char| !first.is_alphabetic()) {
        cell.push('\'');
    }
    let text = text.replace('"', "\"\"");
    let mut remainder = text.as_str();
    while !remainder.is_empty() {
        let (_, suffix) = split_before_byte(remainder, |byte| matches!(byte, b';' | b'\t' | b'\n'));
        let suffix = suffix.trim_start_matches([';', '\t', '\n', ' ', '"']);
        cell.push_str(&remainder[..remainder.len() - suffix.len()]);
        if suffix.starts_with(FORMULA_CHARACTERS) {
            cell.push('\'');
        }
        remainder = suffix;
    }
    cell + "\""
}
