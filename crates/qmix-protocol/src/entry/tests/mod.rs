mod admission;
mod drain;
mod epochs;
mod faults;
mod group;
mod mixing_load;
mod receipts;
