//! Spreads the submissions of concurrent threads over several drivers.
//!
//! A driver works under one lock, so it can use only one core. But each has its own connections, and
//! frames are expensive for nodes. So a further driver is used only while the rate needs it, and
//! only by a thread that finds the earlier ones locked. All other calls use the first driver.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::available_parallelism;

use mergeledger_transport::Endpoint;
use mergeledger_types::{BlockNumber, Role};
use tokio::{runtime, sync::SetOnce, time::Instant};

use crate::core::{CallerId, ClientCore, SendDelays};
use crate::driver::Driver;
use crate::{ClientOptions, ClientStatistics, ClusterConfig};

const MAX_DRIVER_COUNT: usize = 8;
/// A call's own cost. Each of its operations costs 1.
const CALL_COST: usize = 16;
/// About a quarter of a core.
const DRIVER_COST_PER_SECOND: f64 = 1.5e6;
/// The rate is measured each time that calls of this cost have been submitted.
const SAMPLE_COST: usize = 1 << 19;

pub struct DriverPool {
    drivers: Box<[OnceLock<Arc<Driver>>]>,
    /// How many of `drivers` take submissions.
    active_count: AtomicUsize,
    sample_cost: AtomicUsize,
    sample_start_time: Mutex<Instant>,
    is_closed: AtomicBool,
    close_signal: SetOnce<()>,
    /// The newest block that a call has returned, other than in an outcome or a replica's answer.
    recorded_block: Mutex<Option<BlockNumber>>,
    /// Of the submission lease, for drivers that are spawned later.
    lease_expiry_time: Mutex<Option<Instant>>,
    runtime: runtime::Handle,
    endpoint: Endpoint,
    role: Role,
    options: ClientOptions,
}

impl DriverPool {
    /// `core` has `role` and `options`.
    pub fn spawn(endpoint: Endpoint, core: ClientCore, role: Role, options: ClientOptions) -> Self {
        let driver_count = available_parallelism().map_or(1, usize::from).min(MAX_DRIVER_COUNT);
        let mut drivers = vec![OnceLock::from(Driver::spawn(endpoint.clone(), core))];
        drivers.resize_with(driver_count, OnceLock::new);
        Self {
            drivers: drivers.into(),
            active_count: AtomicUsize::new(1),
            sample_cost: AtomicUsize::new(0),
            sample_start_time: Mutex::new(Instant::now()),
            is_closed: AtomicBool::new(false),
            close_signal: SetOnce::new(),
            recorded_block: Mutex::new(None),
            lease_expiry_time: Mutex::new(None),
            runtime: runtime::Handle::current(),
            endpoint,
            role,
            options,
        }
    }

    pub fn get_first_driver(&self) -> &Arc<Driver> {
        self.drivers[0].get().expect("the pool starts with one driver")
    }

    pub fn select_submission_driver(&self, operation_count: usize) -> &Arc<Driver> {
        self.record_cost(CALL_COST + operation_count);
        let candidates = &self.drivers[..self.active_count.load(Ordering::Relaxed)];
        if candidates.len() == 1 {
            return self.get_first_driver();
        }
        let slot = (candidates.iter())
            .find(|slot| slot.get().is_none_or(|driver| !driver.is_locked()))
            .unwrap_or_else(|| &candidates[rand::random_range(..candidates.len())]);
        slot.get().unwrap_or_else(|| {
            let driver = slot.get_or_init(|| self.spawn_driver());
            // Both this and `close` write the flag, so one of them sees the other.
            if self.is_closed.fetch_or(false, Ordering::AcqRel) {
                driver.close();
            }
            driver
        })
    }

    pub fn get_newest_block(&self) -> Option<BlockNumber> {
        let first_block = self.get_first_driver().read_snapshot().newest_block;
        first_block.max(self.get_newest_block_of_further_drivers())
    }

    /// Includes [`Self::record_block`]. The first driver, which serves reads, may not have seen this block.
    pub fn get_newest_block_of_further_drivers(&self) -> Option<BlockNumber> {
        let drivers = self.iter_drivers().skip(1);
        let block = drivers.filter_map(|driver| driver.read_snapshot().newest_block).max();
        block.max(*self.recorded_block.lock().expect("no holder panics"))
    }

    pub fn record_block(&self, block: BlockNumber) {
        let mut recorded_block = self.recorded_block.lock().expect("no holder panics");
        *recorded_block = recorded_block.max(Some(block));
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        let mut total = ClientStatistics::default();
        for driver in self.iter_drivers() {
            let part = driver.read_core(ClientCore::get_statistics);
            total = ClientStatistics {
                frame_count: total.frame_count + part.frame_count,
                probe_count: total.probe_count + part.probe_count,
                sent_operation_count: total.sent_operation_count + part.sent_operation_count,
                resent_operation_count: total.resent_operation_count + part.resent_operation_count,
                overloaded_count: total.overloaded_count + part.overloaded_count,
            };
        }
        total
    }

    pub fn get_send_delays(&self) -> SendDelays {
        let delays = self.iter_drivers().map(|it| (it.get_time(), it));
        let delays = delays.map(|(now, it)| it.read_core(|core| core.get_send_delays(now)));
        delays.fold(SendDelays::default(), |max, it| SendDelays {
            operations: max.operations.max(it.operations),
            reads: max.reads.max(it.reads),
        })
    }

    pub fn install_config(&self, config: &ClusterConfig) {
        self.iter_drivers().for_each(|driver| driver.install_config(config));
    }

    pub fn cancel_submissions(&self, caller: CallerId) {
        self.iter_drivers().for_each(|driver| driver.cancel_submissions(caller));
    }

    pub fn set_submission_lease(&self, expiry_time: Instant) {
        *self.lease_expiry_time.lock().expect("no holder panics") = Some(expiry_time);
        self.iter_drivers().for_each(|driver| driver.set_submission_lease(expiry_time));
    }

    pub fn close(&self) {
        self.is_closed.swap(true, Ordering::AcqRel);
        self.iter_drivers().for_each(Driver::close);
        _ = self.close_signal.set(());
    }

    pub async fn wait_until_closed(&self) {
        self.close_signal.wait().await;
    }

    fn iter_drivers(&self) -> impl Iterator<Item = &Arc<Driver>> {
        self.drivers.iter().filter_map(OnceLock::get)
    }

    fn record_cost(&self, cost: usize) {
        let previous_cost = self.sample_cost.fetch_add(cost, Ordering::Relaxed);
        if previous_cost < SAMPLE_COST && previous_cost + cost >= SAMPLE_COST {
            let mut start_time = self.sample_start_time.lock().expect("no holder panics");
            let seconds =
                std::mem::replace(&mut *start_time, Instant::now()).elapsed().as_secs_f64();
            let rate = self.sample_cost.swap(0, Ordering::Relaxed) as f64 / seconds;
            let needed_count = (rate / DRIVER_COST_PER_SECOND).ceil() as usize;
            self.active_count.store(needed_count.clamp(1, self.drivers.len()), Ordering::Relaxed);
        }
    }

    fn spawn_driver(&self) -> Arc<Driver> {
        let core = self.get_first_driver().read_core(|first| {
            let config = Arc::clone(first.get_config());
            let mut core = ClientCore::new(config, self.role, self.options.clone(), rand::random());
            core.record_finished_block(first.get_newest_block().unwrap_or_default());
            core.expect_lineage(first.get_lineage());
            core
        });
        // `submit_streaming` can be called outside the runtime.
        let _guard = self.runtime.enter();
        let driver = Driver::spawn(self.endpoint.clone(), core);
        if let Some(expiry_time) = *self.lease_expiry_time.lock().expect("no holder panics") {
            driver.set_submission_lease(expiry_time);
        }
        driver
    }
}
