//! Tests of the executor through its public API, with all shards of a row in one process.

mod cap_windows;
mod contention;
mod decoding;
mod deferred_actors;
mod earlier_rules;
mod fixtures;
mod generators;
mod hold_model;
mod hold_properties;
mod hold_usage;
mod holds;
mod netting_reference;
mod operations;
mod period_reference;
mod periods;
mod properties;
mod reads;
mod reference;
mod replay;
mod row;
mod rules;
mod sweep_reference;
mod sweeps;
