//! Work that runs outside the task of its connection.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use futures_util::future::{BoxFuture, FutureExt};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::task::JoinHandle;

/// An extension of each write request.
#[derive(Clone, Default)]
pub(crate) struct DisconnectSignal(Arc<SetOnce<()>>);

impl DisconnectSignal {
    /// Returns once the response can no longer be delivered.
    pub async fn wait_for_disconnect(&self) {
        self.0.wait().await;
    }
}

/// Runs the handler of a write to its end, even if the connection closes. The client cannot withdraw
/// a submitted operation, so the handler must keep its memory permit until the operation has a result.
pub(crate) fn detach_write(mut request: Request, next: Next) -> impl Future<Output = Response> {
    let signal = DisconnectSignal::default();
    request.extensions_mut().insert(signal.clone());
    DetachableWrite { handler: Some(next.run(request).boxed()), signal }
}

/// Becomes a task of its own only if it is dropped before its end.
struct DetachableWrite {
    handler: Option<BoxFuture<'static, Response>>,
    signal: DisconnectSignal,
}

impl Future for DetachableWrite {
    type Output = Response;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Response> {
        let response = ready!(self.handler.as_mut().expect("it is pending").poll_unpin(context));
        self.handler = None;
        Poll::Ready(response)
    }
}

impl Drop for DetachableWrite {
    fn drop(&mut self) {
        if let Some(handler) = self.handler.take().filter(|_| !std::thread::panicking())
            && let Ok(runtime) = Handle::try_current()
        {
            self.signal.0.set(()).expect("only this sets the signal");
            runtime.spawn(handler);
        }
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
