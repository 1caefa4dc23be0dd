//! The process's tokio runtime, and waiting that releases the interpreter.

use std::time::Duration;

use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

const WORKER_COUNT: usize = 2;
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

static CURRENT: Mutex<Option<ProcessRuntime>> = Mutex::new(None);

/// A value that the child of a fork leaks. Dropping it there would wake tasks of the parent's
/// runtime, whose locks may be held.
pub struct ProcessOwned<T: Clone> {
    value: T,
    process_id: u32,
}

impl<T: Clone> ProcessOwned<T> {
    /// `value` is reference-counted.
    pub fn new(value: T) -> Self {
        Self { value, process_id: std::process::id() }
    }

    pub fn is_inherited(&self) -> bool {
        self.process_id != std::process::id()
    }
}

impl<T: Clone> std::ops::Deref for ProcessOwned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Clone> Drop for ProcessOwned<T> {
    fn drop(&mut self) {
        if self.is_inherited() {
            std::mem::forget(self.value.clone());
        }
    }
}

/// A runtime, and the process in which its threads exist.
#[derive(Clone, Copy)]
pub struct ProcessRuntime {
    runtime: &'static Runtime,
    process_id: u32,
}

impl ProcessRuntime {
    /// Returns this process's runtime. The child of a fork starts its own.
    pub fn get_current() -> PyResult<Self> {
        let process_id = std::process::id();
        let mut current = CURRENT.lock();
        if let Some(current) = current.filter(|current| current.process_id == process_id) {
            return Ok(current);
        }
        let runtime =
            Builder::new_multi_thread().worker_threads(WORKER_COUNT).enable_all().build()?;
        Ok(*current.insert(Self { runtime: Box::leak(Box::new(runtime)), process_id }))
    }

    pub fn check_process(&self) -> PyResult<()> {
        if self.process_id != std::process::id() {
            return Err(PyRuntimeError::new_err(
                "this Client was created before a fork; create one in each process",
            ));
        }
        Ok(())
    }

    /// Runs `future` while other Python threads and signal handlers keep running.
    pub fn run_future<T: Send>(
        &self,
        python: Python<'_>,
        future: impl Future<Output = T> + Send,
    ) -> PyResult<T> {
        self.check_process()?;
        let mut future = std::pin::pin!(future);
        loop {
            let step = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            if let Ok(output) = python.detach(|| self.runtime.block_on(step)) {
                return Ok(output);
            }
            python.check_signals()?;
        }
    }
}
