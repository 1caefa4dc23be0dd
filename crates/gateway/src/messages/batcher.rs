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

/// Calls `run_batch` until each of `batch` has its output, or no longer waits for it.
async fn finish_batch<
    Input: Clone,
    Output,
    F: Future<Output = Result<Vec<Output>, ClientError>>,
>(
    mut batch: Vec<QueuedInput<Input, Output>>,
    run_batch: &impl Fn(Vec<Input>) -> F,
) {
    while !batch.is_empty() {
        let inputs = Vec::from_iter(batch.iter().map(|(input, _)| input.clone()));
        match run_batch(inputs).await {
            Ok(outputs) => {
                let finished = batch.drain(..outputs.len().min(batch.len()));
                finished.zip(outputs).for_each(|((_, waiter), output)| _ = waiter.send(Ok(output)));
            }
            Err(error) => {
                batch.drain(..).for_each(|(_, waiter)| _ = waiter.send(Err(copy_error(&error))));
            }
        }
        batch.retain(|(_, waiter)| !waiter.is_closed());
    }
}

impl<Input: Clone + Send + 'static, Output: Send + 'static> Batcher<Input, Output> {
    /// `run_batch` gets up to `max_length` inputs and returns the outputs of the first ones, in up to
    /// `max_concurrency` calls at a time. The next call gets the rest.
    pub fn new<F: Future<Output = Result<Vec<Output>, ClientError>> + Send + 'static>(
        max_length: usize,
        max_concurrency: usize,
        run_batch: impl Fn(Vec<Input>) -> F + Send + Sync + 'static,
    ) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<QueuedInput<Input, Output>>();
        let (permits, run_batch) = (Arc::new(Semaphore::new(max_concurrency)), Arc::new(run_batch));
        tokio::spawn(async move {
            while let Some(first) = receiver.recv().await {
                let permit = permits.clone().acquire_owned().await;
                if receiver.len() < max_length {
                    tokio::time::sleep(BATCH_DELAY).await;
                }
                let queued =
                    [first].into_iter().chain(std::iter::from_fn(|| receiver.try_recv().ok()));
                let waiting = queued.filter(|(_, waiter)| !waiter.is_closed());
                let (batch, run_batch) = (waiting.take(max_length).collect(), run_batch.clone());
                tokio::spawn(async move {
                    finish_batch(batch, &*run_batch).await;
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

#[tokio::test]
async fn an_output_does_not_wait_for_the_rest_of_its_batch() {
    let batcher = Batcher::new(100, 1, |inputs: Vec<u32>| async move {
        if inputs[0] < 2 { Ok(vec![inputs[0]]) } else { Err(ClientError::Timeout) }
    });
    let results = futures_util::future::join_all((0..3).map(|own| batcher.submit_input(own))).await;
    assert_eq!(Vec::from_iter(results.into_iter().map(Result::ok)), [Some(0), Some(1), None]);
}
