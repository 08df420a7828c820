//! Work that runs outside the task of its connection.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};

use axum::response::Response;
use futures_util::future::{BoxFuture, FutureExt};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

tokio::task_local! {
    static DETACHED_WRITE: ();
    static EARLY_RESPONSE: Cell<Option<Response>>;
}

/// Runs the handler of a write to its end, even if the connection closes. The client cannot withdraw
/// a submitted operation, so the handler must keep its permits until the operation has a result.
///
/// It becomes a task of its own only if it is dropped before the handler's end, as it is after
/// [`send_early_response`].
pub(crate) struct DetachableWrite<P: Send + 'static>(Option<(BoxFuture<'static, Response>, P)>);

impl<P: Send> DetachableWrite<P> {
    /// Holds `permit` until the end of `handler`.
    pub fn new(handler: BoxFuture<'static, Response>, permit: P) -> Self {
        Self(Some((handler, permit)))
    }
}

impl<P: Send + Unpin> Future for DetachableWrite<P> {
    type Output = Response;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Response> {
        EARLY_RESPONSE.sync_scope(Cell::new(None), || {
            match self.0.as_mut().expect("it is pending").0.poll_unpin(context) {
                Poll::Pending => EARLY_RESPONSE.with(Cell::take).map_or(Poll::Pending, Poll::Ready),
                Poll::Ready(response) => {
                    self.0 = None;
                    Poll::Ready(response)
                }
            }
        })
    }
}

impl<P: Send> Drop for DetachableWrite<P> {
    fn drop(&mut self) {
        if let Some((handler, permit)) = self.0.take().filter(|_| !std::thread::panicking())
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(DETACHED_WRITE.scope((), handler.map(move |_| drop(permit))));
        }
    }
}

/// Ends within a [`DetachableWrite`] whose caller has left. It needs no waker, because the new task
/// polls the handler at once.
pub(crate) async fn wait_until_abandoned() {
    poll_fn(|_| DETACHED_WRITE.try_with(|()| Poll::Ready(())).unwrap_or(Poll::Pending)).await
}

/// Answers the caller of a [`DetachableWrite`]. The handler continues as an abandoned one, with its permits.
pub(crate) async fn send_early_response(response: Response) {
    _ = EARLY_RESPONSE.try_with(|slot| slot.set(Some(response)));
    wait_until_abandoned().await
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

    use axum::http::StatusCode;
    use axum::response::IntoResponse;
    use tokio::sync::{Notify, Semaphore, oneshot};

    use super::*;

    #[tokio::test]
    async fn abandoned_write_keeps_its_permit_until_it_has_a_result() {
        let (budget, result) = (Arc::new(Semaphore::new(2)), Arc::new(Notify::new()));
        let state = (Arc::clone(&budget), Arc::clone(&result));
        let handler = async move {
            let _permit = state.0.acquire().await.unwrap();
            state.1.notified().await;
            Response::default()
        };
        let permit = Arc::clone(&budget).try_acquire_owned().unwrap();
        let connection = tokio::spawn(DetachableWrite::new(handler.boxed(), permit));
        while budget.available_permits() > 0 {
            tokio::task::yield_now().await;
        }
        connection.abort();
        assert!(connection.await.unwrap_err().is_cancelled());
        assert_eq!(budget.available_permits(), 0);
        result.notify_one();
        assert!(budget.acquire_many(2).await.is_ok());
    }

    #[tokio::test]
    async fn write_keeps_its_permit_after_an_early_response() {
        let (budget, (sender, result)) = (Arc::new(Semaphore::new(1)), oneshot::channel());
        let handler = async move {
            send_early_response(StatusCode::ACCEPTED.into_response()).await;
            result.await.unwrap()
        };
        let permit = Arc::clone(&budget).try_acquire_owned().unwrap();
        let response = DetachableWrite::new(handler.boxed(), permit).await;
        tokio::task::yield_now().await;
        assert_eq!((response.status(), budget.available_permits()), (StatusCode::ACCEPTED, 0));
        sender.send(Response::default()).unwrap();
        assert!(budget.acquire().await.is_ok());
    }
}
