//! The amount of work in a finished task, from which the simulator's load model derives CPU time.

use mergeledger_types::ShardId;

use crate::job::{Completion, TaskResult};
use crate::replica::{RarePaths, ReplicaEvent, StepResult};

#[derive(Clone, Copy, Debug)]
pub enum TaskWork {
    /// Produced the messages of one round. Step 0 begins a block.
    Round {
        shard: ShardId,
        step: u8,
        message_bytes: usize,
    },
    /// Finished the execution of a block.
    BlockEnd {
        leg_count: usize,
    },
    AppliedEffects {
        leg_count: usize,
    },
    SyncedWrite {
        byte_count: usize,
    },
    Other,
}

impl TaskResult {
    pub fn get_rare_paths(&self) -> RarePaths {
        match &self.0 {
            Completion::Replica(_, ReplicaEvent::Started(_, Ok(Some((block, _))))) => {
                block.rare_paths
            }
            _ => RarePaths::default(),
        }
    }

    pub fn measure_work(&self) -> TaskWork {
        match &self.0 {
            Completion::Log(result) => TaskWork::SyncedWrite { byte_count: result.count_bytes() },
            Completion::Sequencer(_) | Completion::Head(_) => {
                TaskWork::SyncedWrite { byte_count: 0 }
            }
            Completion::Restored(_) => TaskWork::Other,
            Completion::Replica(shard, event) => measure_replica_work(*shard, event),
            Completion::Archive(..) => TaskWork::Other,
        }
    }
}

fn measure_replica_work(shard: ShardId, event: &ReplicaEvent) -> TaskWork {
    match event {
        ReplicaEvent::Stepped(round, Ok(StepResult::Sent(outbox, _))) => {
            TaskWork::Round { shard, step: round.step, message_bytes: outbox.get_byte_count() }
        }
        ReplicaEvent::Stepped(_, Ok(StepResult::Completed(block))) => {
            TaskWork::BlockEnd { leg_count: block.leg_count }
        }
        ReplicaEvent::Started(_, Ok(Some((_, outbox)))) => {
            TaskWork::Round { shard, step: 0, message_bytes: outbox.get_byte_count() }
        }
        ReplicaEvent::Applied(blocks, _) => {
            TaskWork::AppliedEffects { leg_count: blocks.iter().map(|block| block.leg_count).sum() }
        }
        ReplicaEvent::CheckpointWritten(Ok(extent)) => {
            TaskWork::SyncedWrite { byte_count: extent.byte_count as usize }
        }
        _ => TaskWork::Other,
    }
}
