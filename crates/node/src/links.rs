//! What the driver has not yet written to each peer. Senders of large messages consult it, so that
//! queues stay short and no timeout repeats a message that is still queued.

pub(crate) mod append_window;

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_types::{MonotonicTime, NodeId};

use self::append_window::AppendWindow;

/// A window halves whenever a frame has been queued for this long.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Beyond this delay, a peer would fetch an entry or a block before the queued copy arrives.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(400);
/// The time from the creation of a message until the driver has queued its frame.
const DISPATCH_DELAY: Duration = Duration::from_millis(20);
const MIN_WINDOW_BYTES: usize = 16 << 10;
const INITIAL_WINDOW_BYTES: usize = 4 << 20;
const MAX_WINDOW_BYTES: usize = 16 << 20;

/// The frames to one peer that the driver has accepted and not completely written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkBacklog {
    pub byte_count: usize,
    /// The age of the oldest frame.
    pub delay: Duration,
}

#[derive(Default)]
pub(crate) struct Links {
    pub append_window: AppendWindow,
    links: BTreeMap<NodeId, Link>,
    update_time: MonotonicTime,
}

#[derive(Clone, Copy)]
struct Link {
    /// `None` without a backlog.
    delay: Option<Duration>,
    /// The backlog, and the messages since the last update.
    queued_bytes: usize,
    /// For the transfer job that is being created.
    reserved_bytes: usize,
    /// New entries and transfers wait while this much is queued.
    window_bytes: usize,
    decrease_time: MonotonicTime,
    /// When a frame had last been queued for `DISPATCH_DELAY`.
    backlog_time: Option<MonotonicTime>,
    /// When the last blocks or snapshot chunk were sent.
    transfer_time: Option<MonotonicTime>,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            delay: None,
            queued_bytes: 0,
            reserved_bytes: 0,
            window_bytes: INITIAL_WINDOW_BYTES,
            decrease_time: MonotonicTime::default(),
            backlog_time: None,
            transfer_time: None,
        }
    }
}

impl Links {
    /// Each window approaches the smallest size that keeps its link busy.
    pub fn update_backlogs(
        &mut self,
        now: MonotonicTime,
        mut find_backlog: impl FnMut(NodeId) -> Option<LinkBacklog>,
    ) {
        self.update_time = now;
        for (&peer, link) in &mut self.links {
            let backlog = if link.queued_bytes > 0 { find_backlog(peer) } else { None };
            match backlog {
                None if link.queued_bytes >= link.window_bytes => {
                    link.window_bytes = MAX_WINDOW_BYTES.min(link.window_bytes * 2);
                }
                Some(LinkBacklog { byte_count, delay })
                    if delay.min(now - link.decrease_time) >= TARGET_QUEUE_DELAY =>
                {
                    link.window_bytes = MIN_WINDOW_BYTES.max(link.window_bytes.min(byte_count) / 2);
                    link.decrease_time = now;
                }
                _ => {}
            }
            link.delay = backlog.map(|backlog| backlog.delay);
            if link.delay >= Some(DISPATCH_DELAY) {
                link.backlog_time = Some(now);
            }
            link.queued_bytes = backlog.map_or(0, |backlog| backlog.byte_count);
            link.reserved_bytes = 0;
        }
    }

    pub fn record_message(&mut self, peer: NodeId, byte_count: usize, is_transfer: bool) {
        let link = self.links.entry(peer).or_default();
        link.queued_bytes += byte_count;
        if is_transfer {
            link.transfer_time = Some(self.update_time);
        }
    }

    /// Returns whether a message to `peer` from `send_time` may still wait in the driver's queue.
    pub fn is_queued(&self, peer: NodeId, send_time: MonotonicTime) -> bool {
        let delay = self.get_link(peer).delay;
        delay.is_some_and(|delay| send_time + delay + DISPATCH_DELAY >= self.update_time)
    }

    /// Returns whether `peer` is down, or receives much less than this node sends to it.
    pub fn is_congested(&self, peer: NodeId) -> bool {
        self.get_link(peer).delay >= Some(MAX_QUEUE_DELAY)
    }

    /// Returns whether a link to a working peer has recently limited this node.
    pub fn is_saturated(&self) -> bool {
        const SATURATION_DURATION: Duration = Duration::from_secs(2);
        self.append_window.is_active(self.update_time)
            || self.links.iter().any(|(&peer, link)| {
                link.window_bytes < INITIAL_WINDOW_BYTES
                    && self.update_time - link.decrease_time < SATURATION_DURATION
                    && !self.is_congested(peer)
            })
    }

    /// Returns what to add to a timeout whose copies would share a saturated link.
    pub fn get_timeout_extension(&self) -> Duration {
        if self.append_window.is_active(self.update_time) {
            MAX_QUEUE_DELAY
        } else {
            Duration::ZERO
        }
    }

    /// Returns whether the network has recently made frames to `peer` wait in the driver.
    pub fn has_recent_backlog(&self, peer: NodeId) -> bool {
        let time = self.get_link(peer).backlog_time;
        time.is_some_and(|time| self.update_time - time < MAX_QUEUE_DELAY)
    }

    /// Returns the unused part of the window.
    pub fn get_free_bytes(&self, peer: NodeId) -> usize {
        if self.is_congested(peer) {
            return 0;
        }
        let link = self.get_link(peer);
        link.window_bytes.saturating_sub(link.queued_bytes + link.reserved_bytes)
    }

    /// Returns whether to load `byte_count` bytes of blocks or of a snapshot for `peer` now.
    /// One answer at a time may exceed the window, so that entries cannot starve a catch-up.
    pub fn reserve_transfer(&mut self, peer: NodeId, byte_count: usize) -> bool {
        let link = self.get_link(peer);
        let has_transfer = link.reserved_bytes > 0
            || (link.transfer_time)
                .is_some_and(|time| time == self.update_time || self.is_queued(peer, time));
        let is_permitted = !has_transfer || self.get_free_bytes(peer) > 0;
        if is_permitted {
            self.links.entry(peer).or_default().reserved_bytes += byte_count;
        }
        is_permitted
    }

    fn get_link(&self, peer: NodeId) -> Link {
        self.links.get(&peer).copied().unwrap_or_default()
    }
}
