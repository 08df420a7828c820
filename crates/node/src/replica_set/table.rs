//! A node's replicas by shard, each with its cached [`Readiness`].
//!
//! Every mutable access invalidates that cache, so no caller has to announce a change.

use mergeledger_types::ShardId;

use crate::context::Context;
use crate::replica::{Readiness, Replica};

#[derive(Default)]
pub(super) struct ReplicaTable {
    /// Sorted by shard.
    replicas: Vec<Replica>,
    /// The next two are parallel to `replicas`.
    shards: Vec<ShardId>,
    /// `None` after a mutable access.
    readiness: Vec<Option<Readiness>>,
}

impl ReplicaTable {
    pub fn insert_if_absent(&mut self, shard: ShardId, create_replica: impl FnOnce() -> Replica) {
        if let Err(index) = self.shards.binary_search(&shard) {
            self.replicas.insert(index, create_replica());
            self.shards.insert(index, shard);
            self.readiness.insert(index, None);
        }
    }

    pub fn drop_removed_replicas(&mut self) {
        while let Some(index) = self.replicas.iter().position(Replica::is_removed) {
            self.replicas.remove(index);
            self.shards.remove(index);
            self.readiness.remove(index);
        }
    }

    pub fn len(&self) -> usize {
        self.replicas.len()
    }

    pub fn get_replicas(&self) -> &[Replica] {
        &self.replicas
    }

    pub fn find_replica(&self, shard: ShardId) -> Option<&Replica> {
        Some(&self.replicas[self.find_index(shard)?])
    }

    pub fn find_replica_mut(&mut self, shard: ShardId) -> Option<&mut Replica> {
        Some(self.get_replica_mut(self.find_index(shard)?))
    }

    pub fn get_replica_mut(&mut self, index: usize) -> &mut Replica {
        self.readiness[index] = None;
        &mut self.replicas[index]
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.readiness.fill(None);
        self.replicas.iter_mut()
    }

    /// Returns the number of replicas whose shard precedes `shard`.
    pub fn count_replicas_before(&self, shard: ShardId) -> usize {
        self.shards.partition_point(|&other| other < shard)
    }

    /// Each feed update must be followed by [`Self::iter_mut`], because readiness depends on the feed.
    pub fn get_readiness(&mut self, index: usize, context: &Context) -> Readiness {
        *self.readiness[index]
            .get_or_insert_with(|| self.replicas[index].compute_readiness(context))
    }

    /// Keeps the cache, so `replica` must get no new work through this reference.
    pub fn get_replica_for_task(&mut self, index: usize) -> &mut Replica {
        &mut self.replicas[index]
    }

    /// A node that holds every shard needs no search.
    fn find_index(&self, shard: ShardId) -> Option<usize> {
        match self.shards.get(shard.to_index()) == Some(&shard) {
            true => Some(shard.to_index()),
            false => self.shards.binary_search(&shard).ok(),
        }
    }
}
