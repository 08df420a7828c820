//! Lets concurrent queries share one integrity check of the store.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::store::StoreError;

type CheckResult = Result<(), Arc<StoreError>>;

pub(crate) struct SharedCheck {
    /// Between the starts of two checks.
    min_interval: Duration,
    /// With its start time. Locked during a check.
    last_result: Mutex<Option<(Instant, CheckResult)>>,
}

impl SharedCheck {
    pub fn new(min_interval: Duration) -> Self {
        Self { min_interval, last_result: Mutex::new(None) }
    }

    /// Returns the result of a check that started after this call. It runs `check` unless that of a
    /// concurrent call does.
    pub async fn run_check(
        &self,
        check: impl Future<Output = Result<(), StoreError>>,
    ) -> CheckResult {
        let call_time = Instant::now();
        let mut last_result = self.last_result.lock().await;
        match &*last_result {
            Some((start_time, result)) if *start_time > call_time => return result.clone(),
            Some((start_time, _)) if start_time.elapsed() < self.min_interval => {
                sleep(self.min_interval.saturating_sub(start_time.elapsed())).await
            }
            _ => {}
        }
        let start_time = Instant::now();
        last_result.insert((start_time, check.await.map_err(Arc::new))).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn call_shares_only_a_check_that_starts_after_it() {
        let (shared, check_count) = (SharedCheck::new(Duration::from_millis(50)), Cell::new(0));
        // The store changes after the first check has read it.
        let check_after = async |delay_millis| {
            sleep(Duration::from_millis(delay_millis)).await;
            let check = async {
                let is_first = check_count.replace(check_count.get() + 1) == 0;
                sleep(Duration::from_millis(10)).await;
                if is_first { Ok(()) } else { Err(StoreError::Changed("test".to_owned())) }
            };
            shared.run_check(check).await.is_ok()
        };
        let results = tokio::join!(check_after(0), check_after(5), check_after(30));
        assert_eq!((results, check_count.get()), ((true, false, false), 2));
    }
}
