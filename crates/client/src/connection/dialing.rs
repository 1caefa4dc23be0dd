//! Connects to a name that may have several addresses.

use std::io::{self, ErrorKind};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

/// The connection attempt delay of RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Connects to the first address of `name` that accepts, although earlier ones drop packets.
pub(super) async fn connect_name(name: &str) -> io::Result<TcpStream> {
    race_attempts(lookup_host(name).await?.map(TcpStream::connect)).await
}

/// Starts the next attempt after each failure and each [`ATTEMPT_DELAY`]. Returns the first success
/// or the last error.
async fn race_attempts<T>(
    mut attempts: impl Iterator<Item = impl Future<Output = io::Result<T>>>,
) -> io::Result<T> {
    let mut running = FuturesUnordered::new();
    let mut last_error = io::Error::new(ErrorKind::NotFound, "the name has no address");
    loop {
        running.extend(attempts.next());
        match timeout(ATTEMPT_DELAY, running.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_elapsed) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn address_after_an_unresponsive_and_a_refusing_one_is_reached() {
        let attempts = (0..3).map(|index| async move {
            match index {
                0 => std::future::pending().await,
                1 => Err(ErrorKind::ConnectionRefused.into()),
                _ => Ok(index),
            }
        });
        assert_eq!(race_attempts(attempts).await.ok(), Some(2));
    }
}
