//! The back-pressure on one caller.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, TryAcquireError};

use crate::{ClientError, Rejection};

/// One permit per pending operation or read key. Clones share the permits.
#[derive(Clone)]
pub(super) struct CallerCapacity {
    semaphore: Arc<Semaphore>,
    max_permit_count: usize,
}

impl CallerCapacity {
    pub fn new(max_pending_count: usize) -> Self {
        let max_permit_count = max_pending_count.clamp(1, u32::MAX as usize);
        Self { semaphore: Arc::new(Semaphore::new(max_permit_count)), max_permit_count }
    }

    pub fn try_acquire_permit(
        &self,
        item_count: usize,
    ) -> Result<OwnedSemaphorePermit, ClientError> {
        let permit_count = self.get_permit_count(item_count);
        Arc::clone(&self.semaphore).try_acquire_many_owned(permit_count).map_err(
            |error| match error {
                TryAcquireError::Closed => ClientError::Closed,
                TryAcquireError::NoPermits => Rejection::Overloaded.into(),
            },
        )
    }

    pub async fn acquire_permit(
        &self,
        item_count: usize,
        timeout: Duration,
    ) -> Result<OwnedSemaphorePermit, ClientError> {
        if let Ok(permit) = self.try_acquire_permit(item_count) {
            return Ok(permit);
        }
        // The box keeps this rare wait out of the future of every call.
        let acquire =
            Arc::clone(&self.semaphore).acquire_many_owned(self.get_permit_count(item_count));
        let result = Box::pin(tokio::time::timeout(timeout, acquire)).await;
        result.map_err(|_| ClientError::Timeout)?.map_err(|_| ClientError::Closed)
    }

    pub fn close(&self) {
        self.semaphore.close();
    }

    pub fn is_closed(&self) -> bool {
        self.semaphore.is_closed()
    }

    /// A call above the limit takes every permit, and so runs alone.
    fn get_permit_count(&self, item_count: usize) -> u32 {
        item_count.min(self.max_permit_count) as u32
    }
}
