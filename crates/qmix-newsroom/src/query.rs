//! Search terms, and the folding under which they match a tip.

use std::borrow::Cow;
use std::ops::Range;

use memchr::memmem::Finder;
use unicode_normalization::char::{canonical_combining_class, decompose_compatible};
use unicode_normalization::{UnicodeNormalization, is_nfc};

/// The terms that a tip must all contain.
pub struct SearchQuery {
    terms: Vec<Finder<'static>>,
}

impl SearchQuery {
    /// Each word of `text` is a term, and so is each phrase between quotation marks. Matching ignores
    /// letter case, diacritics, character width, invisible characters and the amount of whitespace.
    pub fn parse(text: &str) -> Self {
        let text = fold_text(text.as_bytes());
        let mut terms = Vec::new();
        for (index, part) in split_at_quotes(&text).enumerate() {
            match index % 2 {
                0 => terms.extend(part.split(' ')),
                _ => terms.push(part.trim()),
            }
        }
        terms.retain(|term| !term.is_empty());
        Self { terms: terms.into_iter().map(|term| Finder::new(term).into_owned()).collect() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    pub(super) fn is_match(&self, folded_text: &[u8]) -> bool {
        self.terms.iter().all(|term| term.find(folded_text).is_some())
    }

    /// Returns the ascending, disjoint byte ranges of the terms in `body`, if it has them all.
    pub fn find_ranges(&self, body: &[u8]) -> Vec<Range<usize>> {
        if self.is_empty() || !self.is_match(fold_text(body).as_bytes()) {
            return Vec::new();
        }
        // For each byte of `text`, the offset in `body` of the character that produced it.
        let (mut text, mut offsets) = (String::new(), Vec::new());
        for (offset, character) in decode_characters(body) {
            push_folded_character(&mut text, character);
            offsets.resize(text.len(), offset);
        }
        let mut ranges = Vec::new();
        for term in &self.terms {
            let term: String = String::from_utf8_lossy(term.needle()).nfd().collect();
            ranges.extend(text.match_indices(&term).map(|(start, _)| {
                let last = start + term.len() - 1;
                let end = offsets[last..].iter().find(|&&offset| offset > offsets[last]);
                offsets[start]..end.copied().unwrap_or(body.len())
            }));
        }
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_overlapping = next.start <= previous.end;
            if is_overlapping {
                previous.end = previous.end.max(next.end);
            }
            is_overlapping
        });
        ranges
    }
}

/// Splits `text` at each quotation mark, except the one inside a Hebrew acronym.
fn split_at_quotes(text: &str) -> impl Iterator<Item = &str> {
    let is_hebrew_letter = |character| ('\u{5d0}'..='\u{5ea}').contains(&character);
    let is_delimiter = move |&offset: &usize| {
        !(text[..offset].ends_with(is_hebrew_letter)
            && text[offset + 1..].starts_with(is_hebrew_letter))
    };
    let ends = text.match_indices('"').map(|(offset, _)| offset).filter(is_delimiter);
    let mut start = 0;
    ends.chain([text.len()]).map(move |end| &text[std::mem::replace(&mut start, end + 1)..end])
}

/// Converts a valid text with a byte order mark, such as the UTF-16 that Windows programs save, to
/// UTF-8 without the mark. Returns any other `body` unchanged.
pub fn transcode_body(body: &[u8]) -> Cow<'_, [u8]> {
    let text = encoding_rs::Encoding::for_bom(body).and_then(|(encoding, mark_length)| {
        encoding.decode_without_bom_handling_and_without_replacement(&body[mark_length..])
    });
    text.map_or(body.into(), |text| text.into_owned().into_bytes().into())
}

/// Returns the form of `body` in which terms are searched.
pub(super) fn fold_text(body: &[u8]) -> String {
    let mut text = String::with_capacity(body.len());
    decode_characters(body).for_each(|(_, character)| push_folded_character(&mut text, character));
    // Without composition, 하 would match a part of 한, and か a part of が.
    if text.is_ascii() || is_nfc(&text) { text } else { text.nfc().collect() }
}

/// Returns each character with its byte offset, and U+FFFD for invalid UTF-8.
fn decode_characters(body: &[u8]) -> impl Iterator<Item = (usize, char)> {
    let mut end = 0;
    body.utf8_chunks().flat_map(move |chunk| {
        let (start, valid, invalid) = (end, chunk.valid(), chunk.invalid());
        end += valid.len() + invalid.len();
        let replacement = invalid.first().map(|_| (valid.len(), char::REPLACEMENT_CHARACTER));
        let characters = valid.char_indices().chain(replacement);
        characters.map(move |(offset, character)| (start + offset, character))
    })
}

fn push_folded_character(text: &mut String, character: char) {
    if character.is_ascii() {
        return push_base_character(text, character.to_ascii_lowercase());
    }
    decompose_compatible(character, |part| {
        // Overlays, nuktas, Hebrew, Arabic and Syriac vowel points, and accents. Other combining
        // marks, such as Indic and Thai vowels, are not optional in writing.
        if !matches!(canonical_combining_class(part), 1 | 7 | 10..=36 | 200..) {
            // The round trip maps ẞ and ß to ss, ς to σ and ı to i.
            let letters = part.to_lowercase().flat_map(char::to_uppercase);
            letters.flat_map(char::to_lowercase).for_each(|item| push_base_character(text, item));
        }
    });
}

/// Appends `character`, or what people type for it if Unicode does not decompose it.
fn push_base_character(text: &mut String, character: char) {
    match character {
        '!'..='~' => text.push(character),
        _ if character.is_whitespace() => text.extend((!text.ends_with(' ')).then_some(' ')),
        // The soft hyphen, the tatweel, joiners, direction marks and variation selectors.
        '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{640}' | '\u{200b}'..='\u{200f}' => {}
        '\u{202a}'..='\u{202e}'
        | '\u{2060}'..='\u{206f}'
        | '\u{fe00}'..='\u{fe0f}'
        | '\u{feff}' => {}
        'æ' => text.push_str("ae"),
        'œ' => text.push_str("oe"),
        'þ' => text.push_str("th"),
        'ð' | 'đ' => text.push('d'),
        'ħ' => text.push('h'),
        'ł' => text.push('l'),
        'ø' => text.push('o'),
        // Variants of the Arabic alef, heh, kaf and yeh.
        '\u{671}' => text.push('\u{627}'),
        '\u{629}' => text.push('\u{647}'),
        '\u{6a9}' => text.push('\u{643}'),
        '\u{649}' | '\u{6cc}' => text.push('\u{64a}'),
        // Arabic and Persian digits.
        '\u{660}'..='\u{669}' | '\u{6f0}'..='\u{6f9}' => {
            text.extend(char::from_digit(u32::from(character) % 16, 10));
        }
        '‘' | '’' | 'ʼ' | '\u{5f3}' => text.push('\''),
        '“' | '”' | '„' | '«' | '»' | '\u{5f4}' => text.push('"'),
        '\u{2010}'..='\u{2015}' | '\u{2212}' => text.push('-'),
        _ => text.push(character),
    }
}
