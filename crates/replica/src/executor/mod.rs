//! The execution of blocks.

mod blocks;

pub(crate) use self::blocks::{BlockExecutor, ExecutedBlock};
