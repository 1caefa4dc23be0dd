//! Sends the concurrent calls of many transactions in one request or query.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::sleep;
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

/// Returns once `batch` has `max_length` inputs whose callers still wait, or no more can arrive.
async fn fill_batch<Input, Output>(
    batch: &mut Vec<QueuedInput<Input, Output>>,
    receiver: &mut mpsc::UnboundedReceiver<QueuedInput<Input, Output>>,
    max_length: usize,
) {
    while batch.len() < max_length
        && let Some(input) = receiver.recv().await
    {
        batch.push(input);
        if batch.len() == max_length {
            batch.retain(|(_, waiter)| !waiter.is_closed());
        }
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
    loop {
        batch.retain(|(_, waiter)| !waiter.is_closed());
        if batch.is_empty() {
            return;
        }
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
    }
}

impl<Input: Clone + Send + 'static, Output: Send + 'static> Batcher<Input, Output> {
    /// `run_batch` gets up to `max_length` inputs and returns the outputs of the first ones. The next
    /// call gets the rest. At most `max_concurrency` calls run at a time, and `max_partial_batches` of them
    /// have fewer inputs: more would only divide the same load among more signatures.
    pub fn new<F: Future<Output = Result<Vec<Output>, ClientError>> + Send + 'static>(
        max_length: usize,
        [max_partial_batches, max_concurrency]: [usize; 2],
        run_batch: impl Fn(Vec<Input>) -> F + Send + Sync + 'static,
    ) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<QueuedInput<Input, Output>>();
        let [permits, partial_permits] =
            [max_concurrency, max_partial_batches].map(|count| Arc::new(Semaphore::new(count)));
        let run_batch = Arc::new(run_batch);
        tokio::spawn(async move {
            while let Some(first) = receiver.recv().await {
                let (mut batch, permit) = (vec![first], permits.clone().acquire_owned().await);
                let partial_permit = tokio::select! {
                    biased;
                    () = fill_batch(&mut batch, &mut receiver, max_length) => None,
                    permit = sleep(BATCH_DELAY).then(|()| partial_permits.clone().acquire_owned()) => {
                        Some(permit)
                    }
                };
                let run_batch = run_batch.clone();
                tokio::spawn(async move {
                    finish_batch(batch, &*run_batch).await;
                    drop((permit, partial_permit));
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
    let batcher = Batcher::new(100, [1, 1], |inputs: Vec<u32>| async move {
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
    let batcher = Batcher::new(100, [1, 1], |inputs: Vec<u32>| async move {
        if inputs[0] < 2 { Ok(vec![inputs[0]]) } else { Err(ClientError::Timeout) }
    });
    let results = futures_util::future::join_all((0..3).map(|own| batcher.submit_input(own))).await;
    assert_eq!(Vec::from_iter(results.into_iter().map(Result::ok)), [Some(0), Some(1), None]);
}

#[tokio::test]
async fn full_batches_do_not_wait_for_partial_ones() {
    // Each call ends only once three are running.
    let barrier = Arc::new(tokio::sync::Barrier::new(3));
    let batcher = Batcher::new(10, [1, 3], move |inputs: Vec<u32>| {
        let barrier = barrier.clone();
        async move { barrier.wait().map(|_| Ok(vec![inputs.len(); inputs.len()])).await }
    });
    let calls = futures_util::future::try_join_all((0..25).map(|own| batcher.submit_input(own)));
    let lengths = tokio::time::timeout(Duration::from_secs(60), calls).await.unwrap().unwrap();
    assert_eq!(lengths, [[10; 20].as_slice(), &[5; 5]].concat());
}
