//! The terminals' HTTP and JSON API. `openapi.yaml` is its contract.
//!
//! It holds no terminal key: it passes signed messages to the gateway, as the client port does.

mod listener;
mod results;
mod routes;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{RootCertStore, ServerConfig, version};

pub(crate) use self::listener::{accept_socket, serve_listener};
use crate::terminals::bind_listener;
use crate::{ApiConfig, Gateway, Home, read_private_file};

fn create_acceptor(config: &ApiConfig, address: SocketAddr) -> Result<Option<TlsAcceptor>> {
    let (certificate_path, key_path) = match (&config.tls_certificate_file, &config.tls_key_file) {
        (Some(certificate_path), Some(key_path)) => (certificate_path, key_path),
        (None, None) if address.ip().is_loopback() => return Ok(None),
        (None, None) => bail!(
            "api.listen_address {address} is not on loopback, so it needs api.tls_certificate_file and api.tls_key_file"
        ),
        _ => bail!("api.tls_certificate_file and api.tls_key_file must be set together"),
    };
    let describe_failure =
        || format!("cannot read certificates from {}", certificate_path.display());
    let pem = std::fs::read(certificate_path).with_context(describe_failure)?;
    let certificates = CertificateDer::pem_slice_iter(&pem)
        .collect::<Result<Vec<_>, _>>()
        .with_context(describe_failure)?;
    // The parser skips a certificate whose BEGIN line it does not recognize.
    let end_count = memchr::memmem::find_iter(&pem, b"\n-----END CERTIFICATE-----").count();
    if end_count > certificates.len() {
        bail!(
            "a BEGIN line of {} is missing or has a prefix, such as a byte order mark",
            certificate_path.display()
        );
    }
    // `with_single_cert` parses only the leaf, and its parser would refuse an X.509 v1 root.
    for (number, certificate) in (1..).zip(&certificates) {
        RootCertStore::empty().add(certificate.clone()).with_context(|| {
            format!("certificate {number} of {} is malformed", certificate_path.display())
        })?;
    }
    let key = PrivateKeyDer::from_pem_slice(read_private_file(key_path)?.as_bytes())
        .ok()
        .with_context(|| format!("{} holds no PEM private key", key_path.display()))?;
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_protocol_versions(&[&version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(certificates, key)
        .context("api.tls_key_file and api.tls_certificate_file are not a valid pair")?;
    Ok(Some(Arc::new(config).into()))
}

/// Returns `acceptor`, and after each SIGHUP one with the certificate that is then in the files.
fn watch_certificate(
    acceptor: TlsAcceptor,
    config: ApiConfig,
    address: SocketAddr,
) -> Result<watch::Receiver<TlsAcceptor>> {
    let (sender, receiver) = watch::channel(acceptor);
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            match create_acceptor(&config, address) {
                Ok(acceptor) => {
                    acceptor.map(|acceptor| sender.send_replace(acceptor));
                    tracing::info!("reloaded the API's certificate");
                }
                Err(error) => tracing::warn!("keeping the API's certificate: {error:#}"),
            }
        }
    });
    Ok(receiver)
}

/// Starts the API on the current runtime, if the config enables it.
pub(crate) fn start_api(home: &Home, gateway: Arc<Gateway>, max_connections: usize) -> Result<()> {
    let config = &home.config.api;
    let Some(address) = config.listen_address else { return Ok(()) };
    let acceptor = create_acceptor(config, address)?
        .map(|acceptor| watch_certificate(acceptor, config.clone(), address))
        .transpose()?;
    let listener = bind_listener(address)
        .with_context(|| format!("cannot listen on api.listen_address {address}"))?;
    tracing::info!(%address, has_tls = acceptor.is_some(), "serving the HTTP API");
    tokio::spawn(serve_listener(
        listener,
        max_connections,
        acceptor,
        routes::create_router(home, gateway),
    ));
    Ok(())
}

#[test]
fn plain_http_is_limited_to_loopback() {
    let create_acceptor = |address: &str| create_acceptor(&ApiConfig::default(), address.parse()?);
    assert!(create_acceptor("127.0.0.1:7403").is_ok_and(|acceptor| acceptor.is_none()));
    assert!(create_acceptor("0.0.0.0:7403").is_err_and(|error| error.to_string().contains("tls")));
}
