//! The result of checking a message.

/// The reason for which a message was dropped.
#[derive(Clone, Copy, Debug)]
pub(super) enum Rejection {
    /// It depends on something that this member lacks, so the sender has to replay its log.
    Premature,
    /// No honest member sends it. The text names the invalid part.
    Invalid(&'static str),
}

pub(super) type ValidationResult<T = ()> = Result<T, Rejection>;

pub(super) fn require_valid(is_valid: bool, part: &'static str) -> ValidationResult {
    if is_valid { Ok(()) } else { Err(Rejection::Invalid(part)) }
}
