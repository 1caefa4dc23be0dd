//! Why a read returned no data.

use std::io::{self, ErrorKind};

use wulan_types::Height;

/// Only `Pruned` is final. Another replica may have the data in all other cases.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("the history below height {watermark} is pruned")]
    Pruned { watermark: Height },
    #[error("the data of height {height} is not stored")]
    Missing { height: Height },
    #[error("the data of height {height} is damaged: {cause}")]
    Damaged { height: Height, cause: String },
    /// A transient failure, which implies nothing about the data.
    #[error("the history is unavailable: {cause}")]
    Unavailable { cause: String },
}

impl ReadError {
    /// Classifies the failure to read the data of `height`.
    pub fn from_io_error(height: Height, error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound => Self::Missing { height },
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof => {
                Self::Damaged { height, cause: error.to_string() }
            }
            _ => Self::Unavailable { cause: error.to_string() },
        }
    }
}

pub(crate) fn is_transient_error(error: &io::Error) -> bool {
    !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
}

/// Converts an I/O result with [`ReadError::from_io_error`].
pub(crate) trait HeightContext<T> {
    fn with_height(self, height: Height) -> Result<T, ReadError>;
}

impl<T> HeightContext<T> for io::Result<T> {
    fn with_height(self, height: Height) -> Result<T, ReadError> {
        self.map_err(|error| ReadError::from_io_error(height, error))
    }
}
