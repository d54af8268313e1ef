//! The number of a tip, a reply or a notice in an argument or a path.

use std::str::FromStr;

use serde::Deserialize;

/// It fits the inbox's signed integers.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "i64")]
pub struct Number(pub u64);

impl TryFrom<i64> for Number {
    type Error = std::num::TryFromIntError;

    fn try_from(value: i64) -> Result<Self, Self::Error> {
        value.try_into().map(Self)
    }
}

impl FromStr for Number {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        Ok(text.parse::<i64>()?.try_into()?)
    }
}
