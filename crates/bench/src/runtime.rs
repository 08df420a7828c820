//! A generator thread with its own tokio runtime.

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use crate::BenchError;

/// A runtime that can be dropped inside another one.
pub struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    pub fn new() -> Result<Self, BenchError> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("generator")
            .enable_all()
            .build();
        Ok(Self(Some(runtime.map_err(BenchError::Thread)?)))
    }

    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        self.spawn_task(task).await.expect("a generator task neither panics nor is aborted")
    }

    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.0.as_ref().expect("only drop takes the runtime").spawn(task)
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
