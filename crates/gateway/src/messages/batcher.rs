//! Sends the concurrent calls of many transactions in one request or query.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc, oneshot};
use wulan_client::ClientError;

/// How long an input waits for others, with which it shares a signature.
const BATCH_DELAY: Duration = Duration::from_millis(1);

type QueuedInput<Input, Output> = (Input, oneshot::Sender<Result<Output, ClientError>>);

/// The limit on transactions in flight bounds its queue.
pub(super) struct Batcher<Input, Output>(mpsc::UnboundedSender<QueuedInput<Input, Output>>);

fn copy_error(error: &ClientError) -> ClientError {
    if let ClientError::Refused(reason) = error {
        ClientError::Refused(*reason)
    } else {
        ClientError::Timeout
    }
}

impl<Input: Send + 'static, Output: Send + 'static> Batcher<Input, Output> {
    /// `run_batch` gets up to `max_length` inputs and returns an output for each, in up to
    /// `max_concurrency` calls at a time.
    pub fn new<F: Future<Output = Result<Vec<Output>, ClientError>> + Send + 'static>(
        max_length: usize,
        max_concurrency: usize,
        run_batch: impl Fn(Vec<Input>) -> F + Send + 'static,
    ) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<QueuedInput<Input, Output>>();
        let permits = Arc::new(Semaphore::new(max_concurrency));
        tokio::spawn(async move {
            while let Some(first) = receiver.recv().await {
                let permit = permits.clone().acquire_owned().await;
                if receiver.len() < max_length {
                    tokio::time::sleep(BATCH_DELAY).await;
                }
                let queued =
                    [first].into_iter().chain(std::iter::from_fn(|| receiver.try_recv().ok()));
                let (inputs, waiters): (Vec<_>, Vec<_>) =
                    queued.filter(|(_, waiter)| !waiter.is_closed()).take(max_length).unzip();
                if inputs.is_empty() {
                    continue;
                }
                let batch = run_batch(inputs);
                tokio::spawn(async move {
                    let waiters = waiters.into_iter();
                    match batch.await {
                        Ok(outputs) => {
                            waiters.zip(outputs).for_each(|(own, output)| _ = own.send(Ok(output)))
                        }
                        Err(error) => waiters.for_each(|own| _ = own.send(Err(copy_error(&error)))),
                    }
                    drop(permit);
                });
            }
        });
        Self(sender)
    }

    pub async fn submit_input(&self, input: Input) -> Result<Output, ClientError> {
        let (sender, receiver) = oneshot::channel();
        _ = self.0.send((input, sender));
        receiver.await.unwrap_or(Err(ClientError::Timeout))
    }
}

#[tokio::test]
async fn a_batch_has_the_inputs_that_still_wait() -> Result<(), ClientError> {
    use futures_util::FutureExt;

    let batcher = Batcher::new(100, 1, |inputs: Vec<u32>| async move {
        Ok(inputs.iter().map(|&input| (input, inputs.len())).collect())
    });
    assert!(batcher.submit_input(999).now_or_never().is_none());
    let calls = (0..250).map(|input| batcher.submit_input(input));
    let expected = (0..250).map(|input| (input, if input < 200 { 100 } else { 50 }));
    let calls = tokio::task::unconstrained(futures_util::future::try_join_all(calls));
    assert_eq!(calls.await?, Vec::from_iter(expected));
    Ok(())
}
