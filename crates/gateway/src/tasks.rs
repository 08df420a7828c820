//! Work that runs outside the task of its connection.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::lookups::is_read_request;

/// An extension of each write request.
#[derive(Clone)]
pub(crate) struct DisconnectSignal(watch::Sender<()>);

impl DisconnectSignal {
    /// Returns once the response can no longer be delivered.
    pub async fn wait_for_disconnect(&self) {
        self.0.closed().await;
    }
}

/// Runs the handler of a write to its end, even if the connection closes. The client cannot withdraw
/// a submitted operation, so the handler must keep its memory permit until the operation has a result.
pub(crate) async fn detach_write(mut request: Request, next: Next) -> Response {
    if is_read_request(&request) {
        next.run(request).await
    } else {
        let (sender, _receiver) = watch::channel(());
        request.extensions_mut().insert(DisconnectSignal(sender));
        join_task(tokio::spawn(next.run(request))).await
    }
}

pub(crate) async fn join_task<T>(task: JoinHandle<T>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops this task too.
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use axum::{Router, body::Body, middleware, routing::post};
    use tokio::sync::{Notify, Semaphore};
    use tower::ServiceExt;

    use super::*;

    #[tokio::test]
    async fn abandoned_write_keeps_its_permit_until_it_has_a_result() {
        let (budget, result) = (Arc::new(Semaphore::new(1)), Arc::new(Notify::new()));
        let state = (Arc::clone(&budget), Arc::clone(&result));
        let handler = async move || {
            let _permit = state.0.acquire().await.unwrap();
            state.1.notified().await;
        };
        let router =
            Router::new().route("/", post(handler)).layer(middleware::from_fn(detach_write));
        let connection =
            tokio::spawn(router.oneshot(Request::post("/").body(Body::empty()).unwrap()));
        while budget.available_permits() > 0 {
            tokio::task::yield_now().await;
        }
        connection.abort();
        assert!(connection.await.unwrap_err().is_cancelled());
        assert_eq!(budget.available_permits(), 0);
        result.notify_one();
        assert!(budget.acquire().await.is_ok());
    }
}
