//! The TLS of a listener. A caller's certificate must stay valid for as long as its connection lasts.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::NoServerSessionStorage;
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::{Error, ServerConfig};
use tokio_rustls::server::TlsStream;

/// How often a certificate is verified again, and how often once it expires within that time.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
const FINAL_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct HttpAcceptor {
    acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl HttpAcceptor {
    /// `verifier` is that of `config`.
    pub(crate) fn new(mut config: ServerConfig, verifier: Arc<dyn ClientCertVerifier>) -> Self {
        // A resumed session verifies no certificate, and gets new tickets.
        if verifier.offer_client_auth() {
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
        }
        Self { acceptor: Arc::new(config).into(), verifier }
    }

    /// For a server with [`super::HttpServer::permits_http2`].
    pub fn offer_http2(self) -> Self {
        let mut config = ServerConfig::clone(self.acceptor.config());
        config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
        Self { acceptor: Arc::new(config).into(), ..self }
    }
}

/// Runs the handshake. The returned future ends once the caller's certificate has expired, or a later
/// one of `acceptors` refuses it.
pub(super) async fn accept_caller(
    acceptors: watch::Receiver<HttpAcceptor>,
    socket: TcpStream,
) -> io::Result<(TlsStream<TcpStream>, impl Future<Output = Error>)> {
    let acceptor = acceptors.borrow().acceptor.clone();
    let stream = acceptor.accept(socket).await?;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
    Ok((stream, wait_for_refusal(acceptors, chain)))
}

async fn wait_for_refusal(
    mut acceptors: watch::Receiver<HttpAcceptor>,
    chain: Vec<CertificateDer<'static>>,
) -> Error {
    let Some((leaf, intermediates)) = chain.split_first() else {
        return std::future::pending().await;
    };
    loop {
        let verifier = acceptors.borrow_and_update().verifier.clone();
        let verify_after = |delay| {
            let time = Duration::from_secs(UnixTime::now().as_secs()) + delay;
            verifier.verify_client_cert(leaf, intermediates, UnixTime::since_unix_epoch(time))
        };
        if let Err(error) = verify_after(Duration::ZERO) {
            return error;
        }
        let delay = verify_after(CHECK_INTERVAL).map_or(FINAL_CHECK_INTERVAL, |_| CHECK_INTERVAL);
        tokio::select! {
            Ok(()) = acceptors.changed() => {}
            () = tokio::time::sleep(delay) => {}
        }
    }
}
