mod admission;
mod epochs;
mod faults;
mod group;
mod mixing_load;
mod receipts;
