//! TLS 1.3 configurations that authenticate by pinned Ed25519 keys.
//!
//! Each side presents a self-signed X.509 certificate. Only its public key counts: names,
//! validity dates and the issuer are ignored.

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::kx_group::X25519MLKEM768;
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme, WantsVerifier,
};
use wulan_types::LinkVersion;

use crate::peer_keys::PeerKeys;
use crate::{NetworkConfig, NetworkError};

/// The DNS name in every certificate. Clients may send any name.
pub const SERVER_NAME: &str = "wulan";

/// DER that precedes the seed in an Ed25519 PKCS #8 document (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// DER that precedes the key in an Ed25519 SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Creates the configuration of the terminals' port, which asks for no client certificate.
pub fn create_server_config(transport_secret: &[u8; 32]) -> Result<ServerConfig, NetworkError> {
    let (certificate, key) = create_identity(transport_secret)?;
    let builder = create_server_builder()?.with_no_client_auth();
    Ok(builder.with_single_cert(vec![certificate], key)?)
}

/// Creates a terminal's configuration, which accepts only the holder of `server_key`.
pub fn create_client_config(server_key: &[u8; 32]) -> Result<ClientConfig, NetworkError> {
    Ok(create_client_builder(server_key)?.with_no_client_auth())
}

/// Returns the Ed25519 public key of the seed `transport_secret`.
pub fn derive_transport_key(transport_secret: &[u8; 32]) -> Result<[u8; 32], NetworkError> {
    let (certificate, _) = create_identity(transport_secret)?;
    Ok(parse_public_key(&certificate)?)
}

/// Creates the configuration that accepts any of `keys`. The caller checks whose it is.
pub(crate) fn create_link_server_config(
    config: &NetworkConfig,
    keys: &PeerKeys,
) -> Result<ServerConfig, NetworkError> {
    let (certificate, key) = create_identity(&config.transport_secret)?;
    let mut tls = create_server_builder()?
        .with_client_cert_verifier(Arc::new(PinnedKeyVerifier::new(keys.clone())))
        .with_single_cert(vec![certificate], key)?;
    tls.alpn_protocols = list_protocols(config);
    tls.send_tls13_tickets = 0;
    Ok(tls)
}

/// Creates the configuration that dials the replica holding `server_key`.
pub(crate) fn create_link_client_config(
    config: &NetworkConfig,
    server_key: &[u8; 32],
) -> Result<ClientConfig, NetworkError> {
    let (certificate, key) = create_identity(&config.transport_secret)?;
    let mut tls =
        create_client_builder(server_key)?.with_client_auth_cert(vec![certificate], key)?;
    tls.alpn_protocols = list_protocols(config);
    tls.resumption = Resumption::disabled();
    Ok(tls)
}

/// Returns the Ed25519 key of `certificate`.
pub(crate) fn parse_public_key(certificate: &CertificateDer<'_>) -> Result<[u8; 32], Error> {
    let key_info = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    let key = key_info.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.ok_or(Error::InvalidCertificate(CertificateError::BadEncoding))
}

/// Returns the ALPN identifiers `wulan/VERSION/CLUSTER_ID`. A server selects the first that it is offered.
fn list_protocols(config: &NetworkConfig) -> Vec<Vec<u8>> {
    let versions = config.link_versions.clone().rev();
    versions
        .map(|version| [format!("wulan/{version}/").as_bytes(), &config.cluster_id].concat())
        .collect()
}

/// Returns the version in one of those identifiers.
pub(crate) fn parse_link_version(protocol: &[u8]) -> Option<LinkVersion> {
    str::from_utf8(protocol.split(|&byte| byte == b'/').nth(1)?).ok()?.parse().ok()
}

fn create_identity(
    transport_secret: &[u8; 32],
) -> Result<(CertificateDer<'static>, PrivateKeyDer<'static>), NetworkError> {
    let key = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, transport_secret].concat());
    let key_pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
    let certificate =
        rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?.self_signed(&key_pair)?;
    Ok((certificate.into(), key.into()))
}

fn create_provider() -> CryptoProvider {
    let mut provider = aws_lc_rs::default_provider();
    // AES-128-GCM is the fastest suite, so it goes first.
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider
}

fn create_server_builder() -> Result<ConfigBuilder<ServerConfig, WantsVerifier>, Error> {
    ServerConfig::builder_with_provider(create_provider().into()).with_protocol_versions(&[&TLS13])
}

fn create_client_builder(
    server_key: &[u8; 32],
) -> Result<ConfigBuilder<ClientConfig, rustls::client::WantsClientCert>, Error> {
    let verifier = Arc::new(PinnedKeyVerifier::new(PeerKeys::new([(0, (*server_key, 0))].into())));
    // The server's default groups include this one. A client offers no weaker alternative.
    let provider = CryptoProvider { kx_groups: vec![X25519MLKEM768], ..create_provider() };
    let builder =
        ClientConfig::builder_with_provider(provider.into()).with_protocol_versions(&[&TLS13])?;
    Ok(builder.dangerous().with_custom_certificate_verifier(verifier))
}

/// Accepts a certificate if its key is listed, and a handshake if that key signed it.
#[derive(Debug)]
struct PinnedKeyVerifier {
    keys: PeerKeys,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PinnedKeyVerifier {
    fn new(keys: PeerKeys) -> Self {
        Self { keys, algorithms: aws_lc_rs::default_provider().signature_verification_algorithms }
    }

    fn check_key(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        if self.keys.find_peer(&parse_public_key(certificate)?).is_some() {
            Ok(())
        } else {
            Err(Error::InvalidCertificate(CertificateError::UnknownIssuer))
        }
    }
}

/// The methods that rustls declares identically in its client and server verifier traits.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            rustls::crypto::verify_tls13_signature(
                message,
                certificate,
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for PinnedKeyVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(certificate).map(|()| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for PinnedKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(certificate).map(|()| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}
