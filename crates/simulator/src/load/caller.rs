//! One credential's clients, which submit batches on a schedule that no outcome delays.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_client::core::{ClientStatistics, Reply};
use mergeledger_client::{ClientError, ClientOptions, SubmitResult};

use super::report::StepMeasurements;
use super::{CallerReport, PaymentGenerator, PaymentMix};
use crate::client::SimulatedClient;
use crate::environment::Environment;
use crate::history::CallRecorder;
use crate::{Call, ProbeCounts};

/// Rates and counts include the payment scale.
#[derive(Clone, Debug)]
pub struct CallerOptions {
    pub mix: PaymentMix,
    /// Payments per second, over all clients.
    pub rate: f64,
    pub client_count: usize,
    /// `None` lets the clients prefer the rows in turn.
    pub preferred_row: Option<u8>,
    pub batch_size: usize,
    /// A client with this many payments in unfinished calls submits late, as the async client does.
    pub max_pending_count: usize,
}

impl CallerOptions {
    pub fn new(mix: PaymentMix, rate: f64) -> Self {
        let max_pending_count = ClientOptions::default().max_pending_count;
        Self {
            mix,
            rate,
            client_count: 6,
            preferred_row: None,
            batch_size: 1000,
            max_pending_count,
        }
    }

    /// The caller of `bench --greedy-profile`.
    pub fn create_greedy() -> Self {
        let (mix, rate, batch_size) = (PaymentMix::MaxLegs, f64::INFINITY, 100_000);
        Self {
            client_count: 1,
            batch_size,
            max_pending_count: 8 * batch_size,
            ..Self::new(mix, rate)
        }
    }
}

pub(crate) struct Caller {
    mix: PaymentMix,
    payment_scale: f64,
    batch_size: usize,
    batch_interval: Duration,
    max_call_count: usize,
    /// When each client's next batch is due.
    due_times: BTreeMap<usize, Duration>,
    /// When each call was due.
    call_times: Vec<Duration>,
    now: Duration,
    measurements: StepMeasurements,
    /// The sent and the resent operations before this step.
    earlier_send_counts: [u64; 2],
}

impl Caller {
    pub fn new(
        options: &CallerOptions,
        clients: Vec<usize>,
        payment_scale: f64,
        now: Duration,
    ) -> Self {
        let batch_size = (options.batch_size as f64 / payment_scale).ceil();
        let spacing = Duration::from_secs_f64(batch_size * payment_scale / options.rate);
        Self {
            mix: options.mix,
            payment_scale,
            batch_size: batch_size as usize,
            batch_interval: spacing * clients.len() as u32,
            max_call_count: options.max_pending_count / options.batch_size,
            due_times: clients.into_iter().zip((0..).map(|index| now + spacing * index)).collect(),
            call_times: Vec::new(),
            now,
            measurements: StepMeasurements::new(now),
            earlier_send_counts: [0; 2],
        }
    }

    pub fn set_rate(&mut self, rate: f64) {
        let round_payment_count =
            (self.batch_size * self.due_times.len()) as f64 * self.payment_scale;
        self.batch_interval = Duration::from_secs_f64(round_payment_count / rate);
    }

    pub fn has_client(&self, client: usize) -> bool {
        self.due_times.contains_key(&client)
    }

    /// Sets the arrival time of the next results.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn submit_due_batches(
        &mut self,
        generator: &mut PaymentGenerator,
        clients: &mut [SimulatedClient],
        environment: &mut Environment,
    ) {
        let (now, unix_micros) = (environment.get_time(), environment.get_unix_micros());
        for (index, client) in clients.iter_mut().enumerate() {
            while self.due_times.get(&index).is_some_and(|&due_time| due_time <= now)
                && client.count_pending_calls() < self.max_call_count
            {
                let payments =
                    (0..self.batch_size).map(|_| generator.draw_payment(self.mix, unix_micros));
                client.start_call(Call::Submit(payments.collect()), self, environment);
            }
        }
    }

    /// Reports on the step that ends at `now`, and starts the next.
    pub fn finish_step(&mut self, now: Duration, clients: &[SimulatedClient]) -> CallerReport {
        let sum_counts = |get_count: fn(ClientStatistics) -> u64| {
            self.due_times
                .keys()
                .map(|&index| get_count(clients[index].get_statistics()))
                .sum::<u64>()
        };
        let counts = [
            sum_counts(|statistics| statistics.sent_operation_count),
            sum_counts(|statistics| statistics.resent_operation_count),
        ];
        let [sent_count, resent_count] =
            [0, 1].map(|index| counts[index] - self.earlier_send_counts[index]);
        let sends_per_payment = sent_count as f64 / (sent_count - resent_count) as f64;
        let report = self.measurements.create_report(now, self.payment_scale, sends_per_payment);
        (self.measurements, self.earlier_send_counts) = (StepMeasurements::new(now), counts);
        report
    }
}

impl CallRecorder for Caller {
    fn begin_call(&mut self, client: usize, _: Call, _: bool, _: Duration) -> usize {
        let due_time = self.due_times.get_mut(&client).expect("the client belongs to this caller");
        self.call_times.push(*due_time);
        *due_time += self.batch_interval;
        self.call_times.len() - 1
    }

    fn record_results(
        &mut self,
        index: usize,
        results: Vec<(u32, SubmitResult)>,
        _: &mut ProbeCounts,
    ) {
        self.measurements.record_results(self.now, self.now - self.call_times[index], &results);
    }

    fn record_reply(&mut self, index: usize, _: Result<Reply, ClientError>, _: &mut ProbeCounts) {
        unreachable!("call {index} is a submission, which has results instead of a reply");
    }

    fn end_call(&mut self, _: usize, _: Duration) {}
}
