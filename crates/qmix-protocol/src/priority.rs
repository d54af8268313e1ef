//! The priority of a source's health check, which rises with each request that has failed.
//!
//! A gateway refuses the lowest priorities first. So first requests absorb the refusals, and a source that
//! one gateway has refused passes at the next. See `journal/request-priorities.md`.

use rand::Rng;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority(pub u8);

impl Priority {
    pub const MIN: Self = Self(0);
    /// All first requests are below this.
    pub const MIN_RETRY: Self = Self(128);
    /// Only a gateway at its limit refuses this.
    pub const MAX: Self = Self(u8::MAX);

    /// The value is random within its class, so a gateway can refuse any fraction of a class without state.
    pub fn draw(rng: &mut impl Rng, failure_count: usize) -> Self {
        match failure_count {
            0 => Self(rng.random_range(Self::MIN.0..Self::MIN_RETRY.0)),
            1 => Self(rng.random_range(Self::MIN_RETRY.0..Self::MAX.0)),
            _ => Self::MAX,
        }
    }

    /// Returns the lowest priority that passes if a gateway refuses `class_count` classes. A value of 0.5
    /// refuses half of the first requests, and 2 all but [`Self::MAX`].
    pub fn from_refused_classes(class_count: f64) -> Self {
        // The cast saturates.
        Self((class_count * f64::from(Self::MIN_RETRY.0)) as u8)
    }
}
