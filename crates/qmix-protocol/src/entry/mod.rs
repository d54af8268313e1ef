//! Lanes, receipts, cover and admission control.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Message;

impl Message {
    pub fn is_bulk(&self) -> bool {
        false
    }
}

#[derive(Debug)]
pub struct JobOutput;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryReport;
