//! The object store that all nodes share, and its faults.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, ops::Range, time::Duration};

use bytes::Bytes;
use mergeledger_protocol::archive::{ArchivePosition, ArchiveState};
use mergeledger_storage::{HistoryObject, HistoryObjectId, MemoryObjectStore, ObjectStore};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::random::Random;

#[derive(Clone, Copy, Debug)]
pub enum ArchiveAction {
    /// The probability that a request fails; 1 stops the archive. Half of the failed writes take
    /// effect nevertheless.
    SetErrorRate(f64),
    /// Added to each job that uses the archive.
    SetDelay(Duration),
    /// Replaces that delay for one node.
    SetNodeDelay(NodeId, Duration),
    /// Fails every request of this node.
    DisconnectNode(NodeId),
    /// The node's next start has no archive.
    RemoveSetting(NodeId),
    /// Fails every write, and no read.
    RejectWrites,
    /// Changes a byte of a random object.
    CorruptObject,
    /// Removes a random object that has a successor, and so is recorded. `Heal` could not tell which
    /// version of another object to restore, because a replica may write it again.
    RemoveObject,
    /// Each later write stores a changed byte, and succeeds.
    CorruptWrites,
    /// The probability per observation that up to four consecutive recorded objects are corrupted or
    /// removed. `Heal` does not restore those.
    SetLossRate(f64),
    /// Ends the faults, and restores the lost objects, as an operator would from their versions.
    Heal,
}

impl ArchiveAction {
    pub(crate) fn draw(random: &mut Random) -> Self {
        let (error_rate, delay) =
            (random.choose_item(&[0.1, 0.5, 1.0]), random.draw_millis(50..=3000));
        let node = NodeId(random.choose_item(&[1, 2, 3]));
        random.choose_weighted(&[
            (Self::SetErrorRate(error_rate), 3),
            (Self::SetDelay(delay), 2),
            (Self::DisconnectNode(node), 2),
            (Self::CorruptObject, 2),
            (Self::RemoveObject, 2),
            (Self::CorruptWrites, 1),
            (Self::Heal, 8),
        ])
    }
}

/// Clones share their state.
#[derive(Clone)]
pub struct SimulatedArchive {
    pub objects: MemoryObjectStore,
    /// The node that sends this clone's requests.
    node: Option<NodeId>,
    state: Arc<Mutex<StoreState>>,
}

struct StoreState {
    random: Random,
    error_rate: f64,
    delay: Duration,
    node_delays: BTreeMap<NodeId, Duration>,
    corrupts_writes: bool,
    rejects_writes: bool,
    disconnected_nodes: BTreeSet<NodeId>,
    nodes_without_setting: BTreeSet<NodeId>,
    /// The intact content of each lost object.
    originals: BTreeMap<String, Bytes>,
    loss_rate: f64,
    /// The permanently lost objects, with their last block and their intact content.
    lost_objects: BTreeMap<String, (BlockNumber, Bytes)>,
    /// For each shard, the last position that any node knows to be recorded.
    recorded_positions: Vec<ArchivePosition>,
    audit_limit: Option<BlockNumber>,
}

impl SimulatedArchive {
    pub(crate) fn new(random: Random) -> Self {
        let (error_rate, delay, corrupts_writes, originals, recorded_positions) =
            Default::default();
        let state = StoreState {
            random,
            error_rate,
            delay,
            corrupts_writes,
            originals,
            node_delays: BTreeMap::new(),
            rejects_writes: false,
            disconnected_nodes: BTreeSet::new(),
            nodes_without_setting: BTreeSet::new(),
            loss_rate: 0.0,
            audit_limit: None,
            lost_objects: BTreeMap::new(),
            recorded_positions,
        };
        Self {
            objects: MemoryObjectStore::default(),
            node: None,
            state: Arc::new(Mutex::new(state)),
        }
    }

    pub(crate) fn open_for_node(&self, node: NodeId) -> Option<Arc<dyn ObjectStore>> {
        let has_setting = !self.lock_state().nodes_without_setting.contains(&node);
        has_setting.then(|| Arc::new(Self { node: Some(node), ..self.clone() }) as _)
    }

    pub(crate) fn observe_state(&self, archive: &ArchiveState) {
        let positions = &mut self.lock_state().recorded_positions;
        positions.resize(positions.len().max(archive.shards.len()), ArchivePosition::default());
        for (position, shard) in positions.iter_mut().zip(&archive.shards) {
            *position = std::cmp::max_by_key(*position, shard.recorded, |it| it.block);
        }
    }

    pub(crate) fn get_recorded_position(&self, shard: ShardId) -> ArchivePosition {
        self.lock_state().recorded_positions.get(shard.to_index()).copied().unwrap_or_default()
    }

    /// While `is_failing`, the audit confirms no further block. Otherwise it notices no fault.
    pub fn set_audit_failing(&self, is_failing: bool) {
        let limit = is_failing.then(|| self.get_audited_block());
        self.lock_state().audit_limit = limit;
    }

    pub(crate) fn get_audited_block(&self) -> BlockNumber {
        let state = self.lock_state();
        let blocks = state.recorded_positions.iter().map(|position| position.block);
        state.audit_limit.or(blocks.min()).unwrap_or_default()
    }

    pub(crate) fn get_delay(&self, node: NodeId) -> Duration {
        let state = self.lock_state();
        state.node_delays.get(&node).copied().unwrap_or(state.delay)
    }

    pub(crate) fn apply_action(&self, action: ArchiveAction) {
        let mut state = self.lock_state();
        match action {
            ArchiveAction::SetErrorRate(error_rate) => state.error_rate = error_rate,
            ArchiveAction::SetDelay(delay) => state.delay = delay,
            ArchiveAction::SetLossRate(loss_rate) => state.loss_rate = loss_rate,
            ArchiveAction::SetNodeDelay(node, delay) => _ = state.node_delays.insert(node, delay),
            ArchiveAction::DisconnectNode(node) => _ = state.disconnected_nodes.insert(node),
            ArchiveAction::RemoveSetting(node) => _ = state.nodes_without_setting.insert(node),
            ArchiveAction::RejectWrites => state.rejects_writes = true,
            ArchiveAction::CorruptWrites => state.corrupts_writes = true,
            ArchiveAction::CorruptObject | ArchiveAction::RemoveObject => {
                let is_removal = matches!(action, ArchiveAction::RemoveObject);
                let mut names = self.objects.list_objects();
                // They have no content, and no node reads them.
                names.retain(|name| !name.contains("/id-digests/"));
                if is_removal {
                    names = list_objects_with_successor(&names);
                }
                if !names.is_empty() {
                    let name = &names[state.random.draw_count(0..=names.len() - 1)];
                    self.lose_object_until_healed(&mut state, name, is_removal);
                }
            }
            ArchiveAction::Heal => {
                (state.error_rate, state.loss_rate, state.delay, state.corrupts_writes) =
                    Default::default();
                (state.rejects_writes, state.disconnected_nodes, state.nodes_without_setting) =
                    Default::default();
                state.node_delays.clear();
                for (name, bytes) in std::mem::take(&mut state.originals) {
                    self.objects.replace_object(&name, Some(bytes));
                }
            }
        }
    }

    /// Returns whether it has lost an object.
    pub(crate) fn inject_loss(&self) -> bool {
        let state = &mut *self.lock_state();
        if state.loss_rate == 0.0 || !state.random.draw_bool(state.loss_rate) {
            return false;
        }
        let find_recorded_end = |name: String| {
            let id: HistoryObjectId = name.parse().ok()?;
            let last_block = HistoryObject::read(&self.objects, id).ok()?.last_block;
            (last_block <= state.recorded_positions.get(id.shard.to_index())?.object_block)
                .then_some((name, last_block))
        };
        let objects =
            Vec::from_iter(self.objects.list_objects().into_iter().filter_map(find_recorded_end));
        let Some(last_index) = objects.len().checked_sub(1) else { return false };
        let first_index = state.random.draw_count(0..=last_index);
        let object_count = state.random.choose_item(&[1, 1, 2, 4]);
        for (name, last_block) in objects.into_iter().skip(first_index).take(object_count) {
            let is_removal = state.random.draw_bool(0.5);
            tracing::info!(name, %last_block, is_removal, "lost an object permanently");
            let original = self.corrupt_or_remove_object(&mut state.random, &name, is_removal);
            let original = state.originals.get(&name).cloned().unwrap_or(original);
            state.lost_objects.entry(name).or_insert((last_block, original));
        }
        true
    }

    /// Returns the blocks that no intact object has, by the name of their permanently lost object.
    pub(crate) fn list_lost_blocks(&self) -> BTreeMap<String, (ShardId, Vec<BlockNumber>)> {
        let (state, mut lost_blocks) = (self.lock_state(), BTreeMap::new());
        // A fault that `Heal` will undo must not hide a repair.
        let swap_object = |(name, bytes): (&String, Option<Bytes>)| {
            (name.clone(), self.objects.replace_object(name, bytes))
        };
        let originals = state.originals.iter().map(|(name, bytes)| (name, Some(bytes.clone())));
        let mut swapped_objects = Vec::from_iter(originals.map(swap_object));
        // A delayed upload of another version is no repair.
        for (name, (_, original)) in &state.lost_objects {
            if self.objects.read_object(name).is_ok_and(|bytes| bytes != original) {
                swapped_objects.push(swap_object((name, None)));
            }
        }
        for (name, &(last_block, _)) in &state.lost_objects {
            let mut id: HistoryObjectId = name.parse().expect("it is a history object");
            while id.first_block <= last_block {
                match HistoryObject::read_or_replacement(&self.objects, id, last_block) {
                    Ok(object) => id.first_block = object.last_block + 1,
                    Err(_) => {
                        let entry =
                            lost_blocks.entry(name.clone()).or_insert((id.shard, Vec::new()));
                        entry.1.push(id.first_block);
                        id.first_block = id.first_block + 1;
                    }
                }
            }
        }
        swapped_objects
            .into_iter()
            .rev()
            .for_each(|(name, bytes)| drop(swap_object((&name, bytes))));
        lost_blocks
    }

    pub(crate) fn restore_lost_object(&self, name: &str) {
        tracing::info!(name, "restored an unrepairable object");
        let (_, bytes) = self.lock_state().lost_objects.remove(name).expect("the object is lost");
        self.objects.replace_object(name, Some(bytes));
    }

    fn lose_object_until_healed(&self, state: &mut StoreState, name: &str, is_removal: bool) {
        let original = self.corrupt_or_remove_object(&mut state.random, name, is_removal);
        state.originals.entry(name.to_owned()).or_insert(original);
    }

    /// Returns its former content.
    fn corrupt_or_remove_object(&self, random: &mut Random, name: &str, is_removal: bool) -> Bytes {
        let original = self.objects.replace_object(name, None).expect("the object exists");
        if !is_removal && !original.is_empty() {
            let mut bytes = original.to_vec();
            let byte = &mut bytes[random.draw_count(0..=original.len() - 1)];
            // A second inversion of the same byte would repair the object.
            *byte = byte.wrapping_add(1);
            self.objects.replace_object(name, Some(bytes.into()));
        }
        original
    }

    fn write_object(
        &self,
        name: &str,
        write: impl FnOnce(&mut StoreState) -> io::Result<()>,
    ) -> io::Result<()> {
        self.check_connection()?;
        let result = self.start_request();
        let mut state = self.lock_state();
        if state.rejects_writes {
            return Err(io::Error::other("the simulated archive is read-only"));
        }
        if result.is_err() && (state.error_rate == 1.0 || state.random.draw_bool(0.5)) {
            return result;
        }
        write(&mut state)?;
        if state.corrupts_writes {
            self.lose_object_until_healed(&mut state, name, false);
        }
        result
    }

    fn check_connection(&self) -> io::Result<()> {
        match self.node.is_some_and(|node| self.lock_state().disconnected_nodes.contains(&node)) {
            true => Err(io::Error::other("this node cannot reach the simulated archive")),
            false => Ok(()),
        }
    }

    fn start_request(&self) -> io::Result<()> {
        self.check_connection()?;
        let mut state = self.lock_state();
        let error_rate = state.error_rate;
        match state.random.draw_bool(error_rate) {
            true => Err(io::Error::other("the simulated archive failed")),
            false => Ok(()),
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, StoreState> {
        self.state.lock().expect("a panic ends the run")
    }
}

fn list_objects_with_successor(sorted_names: &[String]) -> Vec<String> {
    let get_directory = |name: &String| name.rsplit_once('/').map(|parts| parts.0.to_owned());
    let pairs =
        sorted_names.windows(2).filter(|pair| get_directory(&pair[0]) == get_directory(&pair[1]));
    pairs.map(|pair| pair[0].clone()).collect()
}

impl ObjectStore for SimulatedArchive {
    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.write_object(name, |_| self.objects.create_object(name, bytes))
    }

    fn overwrite_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.write_object(name, |state| {
            // `Heal` must not undo a repair.
            state.originals.remove(name);
            self.objects.overwrite_object(name, bytes)
        })
    }

    fn read_object(&self, name: &str) -> io::Result<Bytes> {
        self.start_request().and_then(|()| self.objects.read_object(name))
    }

    fn read_object_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.start_request().and_then(|()| self.objects.read_object_range(name, range))
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.start_request().and_then(|()| self.objects.delete_object(name))
    }

    fn list_object_names(&self, directory: &str) -> io::Result<Vec<String>> {
        self.start_request().and_then(|()| self.objects.list_object_names(directory))
    }
}
