//! Display of text that a stranger wrote.

/// Decodes `body` as UTF-8. Invalid bytes, control characters other than tab and line feed, and
/// characters that reorder text become visible escapes such as `\x1b` and `\u{202e}`.
pub fn decode_text(body: &[u8]) -> String {
    let mut text = String::with_capacity(body.len());
    for chunk in body.utf8_chunks() {
        let mut remainder = chunk.valid();
        loop {
            // Every escaped character outside ASCII starts with the byte 0xc2, 0xd8 or 0xe2.
            let may_need_escape = |byte| matches!(byte, 0..=0x1f | 0x7f | 0xc2 | 0xd8 | 0xe2);
            let (prefix, suffix) = split_before_byte(remainder, may_need_escape);
            text.push_str(prefix);
            let mut characters = suffix.chars();
            let Some(character) = characters.next() else { break };
            remainder = characters.as_str();
            match character {
                '\r' if remainder.starts_with('\n') => {}
                '\t' | '\n' => text.push(character),
                '\0'..='\x1f' | '\x7f' => push_byte_escape(&mut text, character as u8),
                _ if is_control_or_reordering(character) => text.extend(character.escape_unicode()),
                _ => text.push(character),
            }
        }
        chunk.invalid().iter().for_each(|&byte| push_byte_escape(&mut text, byte));
    }
    text
}

/// Returns whether `character` is a control character, separates lines or reorders text.
pub fn is_control_or_reordering(character: char) -> bool {
    character.is_control()
        || matches!(
            character,
            '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'
        )
}

fn push_byte_escape(text: &mut String, byte: u8) {
    text.push_str("\\x");
    for digit in [byte >> 4, byte & 0xf] {
        text.push(b"0123456789abcdef"[usize::from(digit)].into());
    }
}

/// Splits `text` before the first byte that matches, or at its end. `is_match` must be false for
/// UTF-8 continuation bytes.
pub fn split_before_byte(text: &str, is_match: impl Fn(u8) -> bool) -> (&str, &str) {
    text.split_at(text.bytes().position(is_match).unwrap_or(text.len()))
}
