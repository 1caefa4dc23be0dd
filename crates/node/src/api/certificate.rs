//! The TLS certificate of the API or a gateway, which SIGHUP reloads.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, Der, PrivateKeyDer, TrustAnchor};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{RootCertStore, ServerConfig, version};

use super::client_names::{NameVerifier, TrustedClients};
use crate::home::{ApiConfig, read_private_file};
use crate::http::HttpAcceptor;
use crate::process::spawn_thread;

/// PEM encoders write at least this many characters on a line.
const BASE64_LINE_LENGTH: usize = 64;

/// Returns every certificate of `pem`. The parser alone skips what it does not recognize, which
/// would shorten the chain, so only keys, their parameters and comments may stand between them.
fn parse_chain(pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let (mut section, mut section_count) = (None, 0);
    for (number, line) in (1..).zip(pem.lines().map(str::trim_end)) {
        let parse_label = |prefix| line.strip_prefix(prefix)?.strip_suffix("-----");
        let is_base64 = |byte: u8| byte.is_ascii_alphanumeric() || b"+/".contains(&byte);
        let is_payload =
            line.trim().len() >= BASE64_LINE_LENGTH && line.trim().bytes().all(is_base64);
        let has_boundary =
            ["--BEGIN ", "--END "].iter().any(|word| line.to_uppercase().contains(word));
        match (section, parse_label("-----BEGIN ")) {
            (None, Some(label)) => {
                ensure!(
                    label == "CERTIFICATE"
                        || label.ends_with("PRIVATE KEY")
                        || label.ends_with("PARAMETERS"),
                    "line {number} has the label {label:?}, expected CERTIFICATE; convert it with `openssl x509`"
                );
                section = Some(label);
                section_count += usize::from(label == "CERTIFICATE");
            }
            (None, None) => ensure!(
                line.starts_with('#') || !(has_boundary || is_payload),
                "a BEGIN line of the chain is missing or has a prefix, such as a byte order mark, at line {number}"
            ),
            (Some(_), _) if parse_label("-----END ") == section => section = None,
            (Some(label), _) => {
                ensure!(!has_boundary, "line {number} is not -----END {label}-----")
            }
        }
    }
    let certificates =
        CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>()?;
    ensure!(!certificates.is_empty(), "found no PEM certificate");
    ensure!(
        certificates.len() >= section_count,
        "only {} of {section_count} certificates are readable",
        certificates.len()
    );
    Ok(certificates)
}

fn read_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let pem = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read certificates from {}", path.display()))?;
    parse_chain(&pem).map_err(|error| anyhow!("{error} ({})", path.display()))
}

fn create_root_store(
    certificates: &[CertificateDer<'static>],
    path: &Path,
) -> Result<RootCertStore> {
    let mut store = RootCertStore::empty();
    for (number, certificate) in (1..).zip(certificates) {
        (store.add(certificate.clone()))
            .with_context(|| format!("certificate {number} of {} is malformed", path.display()))?;
    }
    Ok(store)
}

/// With `is_reload`, a file of only blank lines and comments revokes every authority.
fn read_client_roots(path: &Path, is_reload: bool) -> Result<RootCertStore> {
    let is_blank = |line: &str| line.trim().is_empty() || line.starts_with('#');
    if !(is_reload && std::fs::read_to_string(path).is_ok_and(|pem| pem.lines().all(is_blank))) {
        return create_root_store(&read_chain(path)?, path);
    }
    tracing::warn!("{} has no certificate, so every client is refused", path.display());
    // The verifier requires a trust anchor. One without a public key verifies no signature.
    let [subject, subject_public_key_info] = [Der::from_slice(&[]), Der::from_slice(&[])];
    let anchor = TrustAnchor { subject, subject_public_key_info, name_constraints: None };
    Ok(RootCertStore { roots: vec![anchor] })
}

/// Serves TLS 1.3. With `clients`, a client needs a certificate from an authority in that file.
pub fn create_tls_acceptor(
    certificate_path: &Path,
    key_path: &Path,
    clients: Option<&TrustedClients>,
    is_reload: bool,
) -> Result<HttpAcceptor> {
    let certificates = read_chain(certificate_path)?;
    // `with_single_cert` parses only the leaf, and its parser would refuse an X.509 v1 root.
    create_root_store(&certificates, certificate_path)?;
    let key = PrivateKeyDer::from_pem_slice(read_private_file(key_path)?.as_bytes())
        .ok()
        .with_context(|| format!("{} holds no PEM private key", key_path.display()))?;
    let provider = Arc::new(aws_lc_rs::default_provider());
    let verifier = match clients {
        Some(TrustedClients { authority_file, names }) => {
            let roots = read_client_roots(authority_file, is_reload)?.into();
            let chain_verifier =
                WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
            match names.clone() {
                Some(names) => Arc::new(NameVerifier { chain_verifier, names }),
                None => chain_verifier,
            }
        }
        None => WebPkiClientVerifier::no_client_auth(),
    };
    let config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&version::TLS13])?
        .with_client_cert_verifier(verifier.clone())
        .with_single_cert(certificates, key)
        .with_context(|| {
            format!(
                "{} and {} are not a valid pair",
                key_path.display(),
                certificate_path.display()
            )
        })?;
    Ok(HttpAcceptor::new(config, verifier))
}

/// After each SIGHUP, the receiver has the next result of `create_acceptor`, unless that fails.
/// Its argument is `is_reload`.
pub fn watch_acceptor(
    create_acceptor: impl Fn(bool) -> Result<HttpAcceptor> + Send + 'static,
) -> Result<watch::Receiver<HttpAcceptor>> {
    let (sender, receiver) = watch::channel(create_acceptor(false)?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let mut hangups = {
        let _guard = runtime.enter();
        signal(SignalKind::hangup())?
    };
    spawn_thread("certificate", move || {
        while runtime.block_on(hangups.recv()).is_some() {
            match create_acceptor(true) {
                Ok(acceptor) => {
                    sender.send_replace(acceptor);
                    tracing::info!("reloaded the API's certificate");
                }
                Err(error) => tracing::warn!("keeping the API's certificate: {error:#}"),
            }
        }
    })?;
    Ok(receiver)
}

/// Returns `None` unless the API serves TLS.
pub(crate) fn watch_certificate(
    config: &ApiConfig,
) -> Result<Option<watch::Receiver<HttpAcceptor>>> {
    let Some(address) = config.listen_address else { return Ok(None) };
    match (config.tls_certificate_file.clone(), config.tls_key_file.clone()) {
        (Some(certificate_path), Some(key_path)) => watch_acceptor(move |is_reload| {
            create_tls_acceptor(&certificate_path, &key_path, None, is_reload)
        })
        .map(Some),
        (None, None) if address.ip().is_loopback() => Ok(None),
        (None, None) => bail!(
            "api.listen_address {address} is not on loopback, so it needs api.tls_certificate_file and api.tls_key_file"
        ),
        _ => bail!("api.tls_certificate_file and api.tls_key_file must be set together"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_is_limited_to_loopback() {
        let create_acceptor = |address: &str| {
            watch_certificate(&ApiConfig {
                listen_address: address.parse().ok(),
                ..ApiConfig::default()
            })
        };
        assert!(create_acceptor("127.0.0.1:7403").is_ok_and(|acceptor| acceptor.is_none()));
        assert!(
            create_acceptor("0.0.0.0:7403").is_err_and(|error| error.to_string().contains("tls"))
        );
    }

    #[test]
    fn chain_is_read_whole_or_refused() {
        let payload = "A".repeat(BASE64_LINE_LENGTH);
        let create_section =
            |label| format!("-----BEGIN {label}-----\n{payload}\n-----END {label}-----\n");
        let [leaf, key] = ["CERTIFICATE", "EC PRIVATE KEY"].map(create_section);
        let chain = format!("subject=CN = leaf\n{leaf}\n{key}# intermediate\n{leaf}");
        assert_eq!(parse_chain(&chain).unwrap().len(), 2);
        assert_eq!(parse_chain(&chain.replace('\n', "\r\n")).unwrap().len(), 2);
        let other_labels = ["TRUSTED CERTIFICATE", "X509 CERTIFICATE", "PKCS7", "certificate"];
        let damaged_sections = [
            format!("\u{feff}{leaf}"),
            leaf.lines().map(|line| format!("  {line}\n")).collect(),
            leaf.to_lowercase(),
            leaf.replace("-----END CERTIFICATE-----\n", ""),
            format!("{}{leaf}", leaf.trim_end()),
            payload.clone(),
        ];
        for section in other_labels.map(create_section).into_iter().chain(damaged_sections) {
            assert!(parse_chain(&format!("{leaf}{section}")).is_err(), "{section}");
            assert!(parse_chain(&format!("{leaf}{section}\n{leaf}")).is_err(), "{section}");
        }
    }
}
