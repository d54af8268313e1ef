//! Comparison of mailbox names as people read and type them.

use caseless::Caseless;
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory};
use icu_properties::{CodePointMapData, CodePointSetData};
use unicode_normalization::UnicodeNormalization;

use super::{Directory, Mailbox, MailboxState};

/// One edit in three characters.
const MIN_SUGGESTION_SIMILARITY: f64 = 0.66;
/// The braille blank, the Khitan filler and the null notehead. They are drawn as spaces, but Unicode
/// does not class them as whitespace.
const BLANK_SYMBOLS: [char; 3] = ['\u{2800}', '\u{16fe4}', '\u{1d159}'];

/// Returns `name` in NFKD, without case, whitespace and invisible characters.
pub fn fold_name(name: &str) -> String {
    let ignorable = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let is_visible = |&character: &char| {
        !character.is_whitespace()
            && !BLANK_SYMBOLS.contains(&character)
            && !ignorable.contains(character)
            && CodePointMapData::<GeneralCategory>::new().get(character) != GeneralCategory::Format
    };
    name.nfd().default_case_fold().nfkd().default_case_fold().nfkd().filter(is_visible).collect()
}

/// Returns caseless variants of the UTS #39 skeleton. Names that share one are confusable.
///
/// Case folding and the skeleton do not commute: Cyrillic `Т` resembles `T`, but `т` does not
/// resemble `t`. So there is a variant for `name` in lowercase, in uppercase and as it is.
pub fn compute_skeletons(name: &str) -> [String; 3] {
    let map_to_skeleton = |text: &str| unicode_security::skeleton(text).collect::<String>();
    // The skeleton of `I` is `l`, so without case `i` equals `l`.
    [name, &map_to_skeleton(&fold_name(name).to_uppercase()), &map_to_skeleton(name)]
        .map(|text| fold_name(&map_to_skeleton(&fold_name(text))).replace('i', "l"))
}

impl Directory {
    /// Like [`Self::get_mailbox`], but also accepts a `name` that differs from exactly one listed
    /// name in case, spacing or Unicode normalization.
    pub fn match_mailbox(&self, name: &str) -> Option<&Mailbox> {
        // Every name is folded, so that the running time does not depend on the recipient.
        let folded_name = fold_name(name);
        let matches: Vec<_> =
            self.mailboxes.iter().filter(|item| fold_name(&item.name) == folded_name).collect();
        let is_unique = |last: &&&Mailbox| matches.iter().all(|item| item.name == last.name);
        matches.iter().rfind(|item| item.name == name).or(matches.last().filter(is_unique)).copied()
    }

    /// Returns the open mailbox that `name` most resembles, if any is close. Never send to it
    /// without the user's confirmation.
    pub fn suggest_mailbox(&self, name: &str) -> Option<&Mailbox> {
        let skeletons = compute_skeletons(name);
        let compute_similarity = |mailbox: &Mailbox| {
            (compute_skeletons(&mailbox.name).iter().zip(&skeletons))
                .map(|(left, right)| strsim::normalized_damerau_levenshtein(left, right))
                .fold(0.0, f64::max)
        };
        (self.mailboxes.iter().rev())
            .filter(|mailbox| mailbox.state == MailboxState::Open)
            .map(|mailbox| (compute_similarity(mailbox), mailbox))
            .filter(|&(similarity, _)| similarity >= MIN_SUGGESTION_SIMILARITY)
            .max_by(|left, right| left.0.total_cmp(&right.0))
            .map(|(_, mailbox)| mailbox)
    }
}
