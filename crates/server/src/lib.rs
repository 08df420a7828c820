//! Runs a node on real sockets, disks and threads.
