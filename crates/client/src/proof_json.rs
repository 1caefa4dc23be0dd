//! The JSON form of receipts and other proofs.

use serde::de::{Deserialize, DeserializeOwned, Deserializer, Error};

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
    let proof = deserialize_proof(&mut deserializer)?;
    deserializer.end()?;
    proof
}

/// A part of a streamed proof, which refuses unknown fields as [`parse_proof_json`] does.
pub struct ProofPart<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for ProofPart<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_proof(deserializer)?.map(Self).map_err(Error::custom)
    }
}

fn deserialize_proof<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Result<T, ProofJsonError>, D::Error> {
    let mut unknown_path = None;
    let proof =
        serde_ignored::deserialize(deserializer, |path| unknown_path = Some(path.to_string()))?;
    Ok(unknown_path.map_or(Ok(proof), |path| Err(ProofJsonError::UnknownField(path))))
}
