//! The protocol between the generators of one run: generator 0 leads, and the others follow.
//!
//! The leader opens the next unused run number. Each follower joins the newest run, then executes
//! each step that the leader publishes and publishes its results. Followers keep watching for a newer
//! run until the first step, so the messages of an aborted run cannot capture them.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;

use crate::mailbox::{POLL_INTERVAL, find_keys, publish_message, read_message, wait_for_message};
use crate::plan::StepPlan;
use crate::session::Session;
use crate::{BenchError, WorkloadOptions};

/// How long a generator waits for another one that is creating accounts, scanning or draining.
const PEER_TIMEOUT: Duration = Duration::from_secs(600);
const RUN_SEARCH_COUNT: u64 = 64;

pub struct GeneratorGroup {
    session: Session,
    generator_count: usize,
    generator_index: usize,
    run_number: u64,
}

impl GeneratorGroup {
    /// Returns once all followers have created their share of the wallets and joined.
    pub async fn open_run(
        session: Session,
        generator_count: usize,
        workload: WorkloadOptions,
    ) -> Result<Self, BenchError> {
        let mut group = Self { session, generator_count, generator_index: 0, run_number: 0 };
        if generator_count == 1 {
            return Ok(group);
        }
        group.find_newest_run().await?;
        group.run_number += 1;
        group.publish_once("open", &rand::random::<u64>()).await?;
        for (index, (options, _nonce)) in
            (1..).zip(group.collect_messages::<(WorkloadOptions, u64)>("join").await?)
        {
            if options != workload {
                group.publish_step(0, None).await?;
                return Err(BenchError::Usage(format!(
                    "generator {index} has {options:?}; expected {workload:?}"
                )));
            }
        }
        Ok(group)
    }

    /// Returns once the leader has published the first step.
    pub async fn join_run(
        session: Session,
        generator_count: usize,
        generator_index: usize,
        workload: WorkloadOptions,
    ) -> Result<Self, BenchError> {
        let mut group = Self { session, generator_count, generator_index, run_number: 0 };
        let (deadline, mut has_joined) = (Instant::now() + PEER_TIMEOUT, false);
        while Instant::now() < deadline {
            if group.find_newest_run().await? {
                // The nonce makes this conflict with an earlier process that joined the same run.
                let (key, message) = (
                    group.get_key(&format!("join/{generator_index}")),
                    (workload, rand::random::<u64>()),
                );
                has_joined = publish_message(&group.session, &key, &message).await?;
            }
            if has_joined
                && read_message::<Option<StepPlan>>(&group.session, &group.get_key("step/0"))
                    .await?
                    .is_some()
            {
                return Ok(group);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Err(BenchError::Coordination(format!("generator 0 started no run within {PEER_TIMEOUT:?}")))
    }

    /// A `plan` of `None` ends the run.
    pub async fn publish_step(
        &self,
        step_index: usize,
        plan: Option<&StepPlan>,
    ) -> Result<(), BenchError> {
        self.publish_once(&format!("step/{step_index}"), &plan).await
    }

    pub async fn wait_for_step(&self, step_index: usize) -> Result<Option<StepPlan>, BenchError> {
        wait_for_message(&self.session, &self.get_key(&format!("step/{step_index}")), PEER_TIMEOUT)
            .await
    }

    /// Returns once every generator has called it with `phase`, which is unique within the run.
    pub async fn wait_for_generators(&self, phase: &str) -> Result<(), BenchError> {
        if self.generator_index == 0 {
            self.collect_messages::<()>(phase).await?;
        }
        self.publish_once(&format!("{phase}/{}", self.generator_index), &()).await?;
        if self.generator_index != 0 {
            wait_for_message::<()>(
                &self.session,
                &self.get_key(&format!("{phase}/0")),
                PEER_TIMEOUT,
            )
            .await?;
        }
        Ok(())
    }

    /// A follower publishes its `value`, and gets nothing. The leader gets the followers' values.
    /// `topic` is unique within the run.
    pub async fn gather_values<T: serde::Serialize + serde::de::DeserializeOwned>(
        &self,
        topic: &str,
        value: &T,
    ) -> Result<Vec<T>, BenchError> {
        if self.generator_index == 0 {
            return self.collect_messages(topic).await;
        }
        self.publish_once(&format!("{topic}/{}", self.generator_index), value).await?;
        Ok(Vec::new())
    }

    async fn collect_messages<T: serde::de::DeserializeOwned>(
        &self,
        topic: &str,
    ) -> Result<Vec<T>, BenchError> {
        let keys: Vec<_> = (1..self.generator_count)
            .map(|index| self.get_key(&format!("{topic}/{index}")))
            .collect();
        try_join_all(keys.iter().map(|key| wait_for_message(&self.session, key, PEER_TIMEOUT)))
            .await
    }

    async fn publish_once(
        &self,
        topic: &str,
        message: &impl serde::Serialize,
    ) -> Result<(), BenchError> {
        let key = self.get_key(topic);
        if self.generator_count == 1 || publish_message(&self.session, &key, message).await? {
            return Ok(());
        }
        Err(BenchError::Coordination(format!(
            "another process with this --generator-index published {key:?}"
        )))
    }

    /// Advances to the newest opened run, and returns whether that is a new one.
    async fn find_newest_run(&mut self) -> Result<bool, BenchError> {
        let previous_number = self.run_number;
        loop {
            let numbers = (1..=RUN_SEARCH_COUNT).map(|offset| self.run_number + offset);
            let keys: Vec<_> =
                numbers.map(|number| format_key(self.generator_count, number, "open")).collect();
            let is_open = find_keys(&self.session, keys.into_iter()).await?;
            let open_count = is_open.iter().take_while(|is_open| **is_open).count() as u64;
            self.run_number += open_count;
            if open_count < RUN_SEARCH_COUNT {
                return Ok(self.run_number > previous_number);
            }
        }
    }

    fn get_key(&self, topic: &str) -> String {
        format_key(self.generator_count, self.run_number, topic)
    }
}

fn format_key(generator_count: usize, run_number: u64, topic: &str) -> String {
    format!("generators/{generator_count}/run/{run_number}/{topic}")
}
