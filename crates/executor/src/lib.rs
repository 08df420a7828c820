//! The ledger rules: four merge rounds over one shard.
