//! The event loop: hands every queued input to the node, polls it once, and dispatches its outputs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use mergeledger_node::{ConnectionId, KEEPALIVE_INTERVAL, Node, NodeError, Outputs};
use mergeledger_protocol::peer::PeerFrame;
use mergeledger_types::MonotonicTime;
use tokio::sync::mpsc;

use crate::clients::ClientHandle;
use crate::input::Input;
use crate::legacy_reader::LegacyReader;
use crate::metrics::ServerStatus;
use crate::peers::PeerLinks;
use crate::workers::{InlineJobs, WorkerPool};

/// How long a shutdown waits for running jobs. Storage is crash-safe, so a timeout loses nothing.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a node runs on after the handover of its vote, so that the frame is sent.
const HANDOVER_DURATION: Duration = Duration::from_millis(100);

/// Only frees resources: the node checks the certificate of every request.
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Driver {
    node: Node,
    /// The instant of `MonotonicTime` zero.
    clock_origin: Instant,
    peers: PeerLinks,
    workers: WorkerPool,
    inline_jobs: InlineJobs,
    legacy_reader: Arc<LegacyReader>,
    clients: HashMap<ConnectionId, ClientHandle>,
    next_revocation_check: MonotonicTime,
    next_keepalive_time: MonotonicTime,
    running_job_count: usize,
    stop_time: Option<MonotonicTime>,
}

impl Driver {
    pub fn new(
        node: Node,
        clock_origin: Instant,
        peers: PeerLinks,
        workers: WorkerPool,
        legacy_reader: Arc<LegacyReader>,
    ) -> Self {
        let clients = HashMap::new();
        Self {
            node,
            clock_origin,
            peers,
            inline_jobs: InlineJobs::new(workers.get_worker_count()),
            workers,
            legacy_reader,
            clients,
            next_revocation_check: MonotonicTime::default(),
            next_keepalive_time: MonotonicTime::default(),
            running_job_count: 0,
            stop_time: None,
        }
    }

    /// Returns after [`Input::Shutdown`], or when the node fails.
    pub async fn run_event_loop(
        mut self,
        mut receiver: mpsc::UnboundedReceiver<Input>,
    ) -> Result<(), NodeError> {
        let mut inputs = Vec::new();
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            if self.node.is_shutdown_pending() {
                self.stop_time = Some(self.read_clock() + HANDOVER_DURATION);
            } else if self.stop_time.is_some_and(|time| self.read_clock() >= time) {
                break;
            }
            let mut outputs = self.node.poll(self.read_clock(), read_unix_micros())?;
            self.add_keepalive_frames(&mut outputs);
            let deadline = (self.clock_origin + outputs.next_deadline.0).into();
            self.dispatch_outputs(outputs);
            self.check_revocations();
            if self.inline_jobs.count_jobs() == 0 {
                if timer.deadline() != deadline || timer.is_elapsed() {
                    timer.as_mut().reset(deadline);
                }
                tokio::select! {
                    biased;
                    _ = receiver.recv_many(&mut inputs, usize::MAX) => {}
                    () = &mut timer => {}
                }
            } else {
                self.run_inline_job(&mut receiver, &mut inputs).await;
            }
            self.node.handle_link_backlogs(self.read_clock(), |peer| self.peers.find_backlog(peer));
            inputs.drain(..).for_each(|input| self.handle_input(input));
        }
        self.wait_for_jobs(receiver).await;
        Ok(())
    }

    /// Returns once `inputs` has the job's result, or any input that arrives earlier.
    async fn run_inline_job(
        &mut self,
        receiver: &mut mpsc::UnboundedReceiver<Input>,
        inputs: &mut Vec<Input>,
    ) {
        while inputs.is_empty() {
            // The sockets may share this thread.
            tokio::task::yield_now().await;
            inputs.extend(self.inline_jobs.run_slice().map(Input::JobResult));
            inputs.extend((0..receiver.len()).map_while(|_| receiver.try_recv().ok()));
        }
    }

    fn handle_input(&mut self, input: Input) {
        let now = self.read_clock();
        match input {
            Input::PeerConnected(peer, connection) => self.peers.add_connection(peer, *connection),
            Input::PeerFrame(peer, frame, _permit) => self.node.handle_peer_frame(now, peer, frame),
            Input::ClientConnected(id, client) => {
                client.set_revoked(self.node.is_revoked(&client.principal));
                self.clients.insert(id, client);
            }
            Input::RequestFrame(id, frame, _permit) => {
                if let Some(client) = self.clients.get(&id) {
                    self.node.handle_request_frame(now, id, &client.principal, frame);
                }
            }
            Input::ClientDisconnected(id) => {
                self.clients.remove(&id);
            }
            Input::JobResult(result) => {
                self.running_job_count -= usize::from(result.is_last);
                self.node.handle_job_result(now, result);
            }
            Input::LegacyRead(read, answer) => self.node.handle_legacy_read(*read, answer),
            Input::StatusRequest(reply) => {
                reply.send(self.collect_status()).ok();
            }
            Input::BackupSourceRequest(reply) => {
                reply.send(self.node.get_backup_source()).ok();
            }
            Input::BackupStatus(mut status) => {
                // The uploader does not run before a restarted cluster has written a head.
                status.head_number =
                    Some(self.node.get_archive_state().head_number).filter(|&it| it > 0);
                self.node.set_backup_status(*status);
            }
            Input::TailWritten(last_blocks) => self.node.record_tail(&last_blocks),
            Input::CheckpointVotes(votes) => self.node.propose_checkpoints(votes),
            Input::ArchiveRepairRequest(shard, block) => {
                self.node.request_archive_repair(shard, block)
            }
            Input::Shutdown => {
                self.node.begin_shutdown(now);
                self.stop_time.get_or_insert(now + HANDOVER_DURATION);
            }
        }
    }

    fn dispatch_outputs(&mut self, outputs: Outputs) {
        for job in outputs.jobs {
            self.running_job_count += 1;
            if let Err(job) = self.inline_jobs.try_push_job(job) {
                self.workers.submit_job(job);
            }
        }
        outputs.legacy_reads.into_iter().for_each(|read| self.legacy_reader.spawn_read(read));
        if !outputs.peer_frames.is_empty() {
            self.peers.update_known_nodes(self.node.get_known_nodes());
        }
        for (peer, frame) in outputs.peer_frames {
            self.peers.send_frame(peer, frame);
        }
        for (id, frame) in outputs.response_frames {
            let Some(client) = self.clients.get(&id) else { continue };
            if let Err(error) = client.send_responses(frame) {
                tracing::warn!(principal = ?client.principal, %error, "closing a client connection");
                self.clients.remove(&id);
            }
        }
    }

    fn add_keepalive_frames(&mut self, outputs: &mut Outputs) {
        let now = self.read_clock();
        if now >= self.next_keepalive_time {
            self.next_keepalive_time = now + KEEPALIVE_INTERVAL;
            for peer in self.node.list_keepalive_peers() {
                outputs.peer_frames.push((peer, PeerFrame { lineage: None, messages: Vec::new() }));
            }
        }
    }

    fn check_revocations(&mut self) {
        let now = self.read_clock();
        if now >= self.next_revocation_check {
            self.next_revocation_check = now + REVOCATION_CHECK_INTERVAL;
            for client in self.clients.values() {
                client.set_revoked(self.node.is_revoked(&client.principal));
            }
        }
    }

    fn collect_status(&self) -> ServerStatus {
        ServerStatus {
            node: self.node.get_status(),
            shard_count: self.node.get_config().shards.len(),
            client_count: self.clients.len(),
            dropped_frame_count: self.peers.dropped_frame_count,
        }
    }

    async fn wait_for_jobs(mut self, mut receiver: mpsc::UnboundedReceiver<Input>) {
        // Closing the connections first makes clients and peers fail over at once.
        drop((self.clients, self.peers));
        // They write nothing to the disk.
        self.running_job_count -= self.inline_jobs.count_jobs();
        let receive_results = async {
            while self.running_job_count > 0
                && let Some(input) = receiver.recv().await
            {
                self.running_job_count -=
                    usize::from(matches!(input, Input::JobResult(result) if result.is_last));
            }
        };
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, receive_results).await.is_err() {
            tracing::warn!(job_count = self.running_job_count, "stopping with unfinished jobs");
        }
    }

    fn read_clock(&self) -> MonotonicTime {
        MonotonicTime(self.clock_origin.elapsed())
    }
}

fn read_unix_micros() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |duration| duration.as_micros() as u64)
}
