//! Sockets, disks, threads and clocks around the qmix protocol.
