//! The Raft group that orders cuts and stores the cluster configuration.
