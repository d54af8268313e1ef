mod admission;
mod batch_wait;
mod drain;
mod epochs;
mod faults;
mod group;
mod mixing_load;
mod receipts;
