//! The only detector of a leader that is slow without being silent, which no election would end.
//!
//! It times one entry after another, from the first of the term on. Commits are compared with the
//! fastest one of this leader or its predecessor, so a leader that is slow from the start hands over
//! too. A leader passes on only its own figure. If the whole group is slow, the leadership therefore
//! moves a bounded number of times, and then stays.

use std::time::Duration;

use mergeledger_types::MonotonicTime;

/// A late commit takes this much longer than twice the fastest one.
const LATE_COMMIT_MARGIN: Duration = Duration::from_millis(50);
/// The leader is slow once consecutive late commits span this time, or one entry is this overdue.
const SLOW_LEADER_TIMEOUT: Duration = Duration::from_millis(400);

/// After this many transfers from which no successor has passed on a figure, none is faster.
const MAX_TRANSFER_COUNT: u32 = 2;

#[derive(Clone, Copy)]
pub(super) struct LogIndexes {
    pub last: u64,
    pub committed: u64,
    /// On the leader's own disk. Commits do not need it, but membership changes do.
    pub persisted: u64,
}

#[derive(Default)]
pub(crate) struct CommitTimer {
    /// Zero if unknown, so a slow first leader lets another voter try.
    predecessor_min_duration: Duration,
    /// The terms with commits that this member has handed over since that figure changed.
    transfer_count: u32,
    term: TermTimes,
    /// Replaces the fastest commit until the term has one. Zero unless the voters are distant.
    pub(super) initial_duration: Duration,
    /// The commit index when this member last handed over before its first commit. It does so once
    /// per index, so that a group with a slow majority keeps a leader.
    stalled_index: Option<u64>,
}

#[derive(Default)]
struct TermTimes {
    last_index: u64,
    sample: Option<Sample>,
    min_duration: Option<Duration>,
    /// When the first of the consecutive late commits was appended.
    first_late_time: Option<MonotonicTime>,
    are_commits_slow: bool,
    has_started_transfer: bool,
}

struct Sample {
    index: u64,
    append_time: MonotonicTime,
    is_committed: bool,
}

impl CommitTimer {
    pub fn get_min_duration(&self) -> Option<Duration> {
        self.term.min_duration
    }

    pub fn set_predecessor_min_duration(&mut self, duration: Duration) {
        if std::mem::replace(&mut self.predecessor_min_duration, duration) != duration {
            self.transfer_count = 0;
        }
    }

    pub(super) fn end_term(&mut self) {
        self.transfer_count += u32::from(self.term.has_started_transfer);
        self.term = TermTimes::default();
    }

    /// The leader must call this whenever one of `indexes` has changed.
    pub(super) fn record_indexes(&mut self, now: MonotonicTime, indexes: LogIndexes) {
        let term = &mut self.term;
        if let Some(sample) = &mut term.sample
            && sample.index <= indexes.committed
            && !std::mem::replace(&mut sample.is_committed, true)
        {
            let duration = now - sample.append_time;
            let min_duration =
                *term.min_duration.insert(term.min_duration.unwrap_or(duration).min(duration));
            let expected_duration = if self.transfer_count < MAX_TRANSFER_COUNT {
                min_duration.min(self.predecessor_min_duration)
            } else {
                min_duration
            };
            let is_late = duration > expected_duration * 2 + LATE_COMMIT_MARGIN;
            // One late commit alone may be a pause of the leader that has ended.
            term.are_commits_slow = is_late
                && term.first_late_time.is_some_and(|time| now - time > SLOW_LEADER_TIMEOUT);
            term.first_late_time =
                is_late.then(|| term.first_late_time.unwrap_or(sample.append_time));
        }
        term.sample.take_if(|sample| sample.is_committed && sample.index <= indexes.persisted);
        if std::mem::replace(&mut term.last_index, indexes.last) < indexes.last {
            term.sample.get_or_insert(Sample {
                index: indexes.last,
                append_time: now,
                is_committed: false,
            });
        }
    }

    pub(super) fn is_leader_slow(&self, now: MonotonicTime, committed_index: u64) -> bool {
        let TermTimes { sample, min_duration, are_commits_slow, .. } = &self.term;
        // Such an entry may never commit: a voter with a stalled disk answers heartbeats, so it keeps
        // a partly partitioned leader in its term. Only this leader's own minimum applies.
        let timeout = min_duration.unwrap_or(self.initial_duration) * 2 + SLOW_LEADER_TIMEOUT;
        let is_overdue = sample.as_ref().is_some_and(|sample| now - sample.append_time > timeout);
        *are_commits_slow || (is_overdue && self.stalled_index != Some(committed_index))
    }

    pub(super) fn record_transfer(&mut self, committed_index: u64) {
        if self.term.min_duration.is_none() {
            self.stalled_index = Some(committed_index);
        } else {
            self.term.has_started_transfer = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(millis: u64) -> MonotonicTime {
        MonotonicTime(Duration::from_millis(millis))
    }

    /// Returns whether the leader is then slow.
    fn advance_timer(
        timer: &mut CommitTimer,
        millis: u64,
        [last, committed, persisted]: [u64; 3],
    ) -> bool {
        timer.record_indexes(create_time(millis), LogIndexes { last, committed, persisted });
        timer.is_leader_slow(create_time(millis), committed)
    }

    /// Entries are at least 200 ms apart.
    fn is_slow_after_commits(durations_millis: &[u64]) -> bool {
        let mut timer = CommitTimer {
            predecessor_min_duration: Duration::from_millis(2),
            ..Default::default()
        };
        let (mut start_millis, mut is_slow) = (0, false);
        for (index, &millis) in (1..).zip(durations_millis) {
            advance_timer(&mut timer, start_millis, [index, index - 1, index - 1]);
            is_slow = advance_timer(&mut timer, start_millis + millis, [index; 3]);
            start_millis += millis.max(200);
        }
        is_slow
    }

    #[test]
    fn one_late_commit_is_not_enough_alone() {
        assert!(!is_slow_after_commits(&[2, 100, 100]));
        assert!(is_slow_after_commits(&[2, 100, 100, 100]));
        assert!(!is_slow_after_commits(&[2, 5000, 2, 600]));
        assert!(is_slow_after_commits(&[2, 300, 300]));
    }

    #[test]
    fn uncommitted_or_unpersisted_entry_is_overdue_relative_to_own_fastest_commit() {
        for pending_indexes in [[2, 1, 2], [2, 2, 1]] {
            let timer = &mut CommitTimer::default();
            advance_timer(timer, 0, [1, 0, 0]);
            advance_timer(timer, 10, [2, 1, 1]);
            advance_timer(timer, 20, pending_indexes);
            assert!(!advance_timer(timer, 430, pending_indexes));
            assert!(advance_timer(timer, 431, pending_indexes));
            assert!(!advance_timer(timer, 431, [2, 2, 2]));
        }
    }

    #[test]
    fn transfers_end_until_a_successor_passes_on_its_fastest_commit() {
        let timer = &mut CommitTimer::default();
        let terms = [(2, true), (2, true), (2, false), (3, true)];
        for (term, (predecessor_millis, expected)) in (1..).zip(terms) {
            timer.set_predecessor_min_duration(Duration::from_millis(predecessor_millis));
            let [_, is_slow] = [term * 2, term * 2 + 1].map(|index| {
                advance_timer(timer, index * 1500, [index, index - 1, index]);
                advance_timer(timer, (index + 1) * 1500, [index; 3])
            });
            assert_eq!(is_slow, expected, "in term {term}");
            timer.record_transfer(term * 2 + 1);
            timer.end_term();
        }
    }

    #[test]
    fn first_entry_causes_one_transfer_per_commit_index() {
        let timer = &mut CommitTimer::default();
        for (last, committed, expected) in [(1, 0, true), (3, 0, false), (5, 4, true)] {
            assert!(!advance_timer(timer, last * 1000, [last, committed, committed]));
            assert_eq!(advance_timer(timer, last * 1000 + 401, [last, committed, last]), expected);
            timer.record_transfer(committed);
            timer.end_term();
        }
    }
}
