mod admission;
mod batch_wait;
mod drain;
mod epochs;
mod faults;
mod group;
mod latency;
mod receipts;
