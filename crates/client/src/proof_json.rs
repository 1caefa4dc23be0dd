//! The JSON form of receipts and other proofs.

use serde::de::DeserializeOwned;

/// Why a text is not a proof.
#[derive(Debug, thiserror::Error)]
pub enum ProofJsonError {
    #[error(transparent)]
    Malformed(#[from] serde_json::Error),
    #[error("the proof does not cover the field {0:?}")]
    UnknownField(String),
}

/// Parses a proof. An unknown field is an error, because the proof would seem to cover it.
pub fn parse_proof_json<T: DeserializeOwned>(text: &str) -> Result<T, ProofJsonError> {
    let mut deserializer = serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}'));
    let mut unknown_path = None;
    let proof = serde_ignored::deserialize(&mut deserializer, |path| {
        unknown_path = Some(path.to_string())
    })?;
    deserializer.end()?;
    unknown_path.map_or(Ok(proof), |path| Err(ProofJsonError::UnknownField(path)))
}
