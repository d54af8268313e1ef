mod admission;
mod epochs;
mod faults;
mod group;
mod receipts;
