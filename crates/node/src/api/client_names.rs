//! Admits only the client certificates that have certain names, since an authority may certify many hosts.

use std::path::PathBuf;
use std::sync::Arc;

use tokio_rustls::rustls::client::danger::HandshakeSignatureValid;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
};

/// The callers that a listener admits.
pub struct TrustedClients {
    /// The PEM certificates of their authorities.
    pub authority_file: PathBuf,
    /// A certificate needs one of these DNS names in its `subjectAltName`. `None` admits any.
    pub names: Option<Vec<String>>,
}

#[derive(Debug)]
pub(super) struct NameVerifier {
    pub chain_verifier: Arc<dyn ClientCertVerifier>,
    pub names: Vec<String>,
}

impl ClientCertVerifier for NameVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.chain_verifier.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified = self.chain_verifier.verify_client_cert(leaf, intermediates, now)?;
        let leaf = webpki::EndEntityCert::try_from(leaf).or(Err(CertificateError::BadEncoding))?;
        // The texts are compared, so that the wildcard certificate of a web server matches no name.
        let is_listed = |name: &str| self.names.iter().any(|own| own.eq_ignore_ascii_case(name));
        let has_name = leaf.valid_dns_names().any(is_listed);
        has_name.then_some(verified).ok_or(CertificateError::NotValidForName.into())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chain_verifier.supported_verify_schemes()
    }
}
