//! The protocols and modes among which an epoch chooses.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use strum::EnumCount;

use crate::DecodeError;

/// A protocol of the portfolio.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    EnumCount,
)]
#[serde(rename_all = "lowercase")]
pub enum ProtocolKind {
    Pbft,
    Zyzzyva,
    Sbft,
    CheapBft,
    Prime,
    HotStuff2,
    Leaderless,
}

/// Who proposes the cuts of a protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Leadership {
    /// One member, until it loses its view.
    Stable,
    /// Another member for each block.
    Rotating,
    /// Nobody in view 0. Later views have stable leaders, from the front of `leader_order`.
    Fallback,
}

impl ProtocolKind {
    pub const ALL: [Self; Self::COUNT] = [
        Self::Pbft,
        Self::Zyzzyva,
        Self::Sbft,
        Self::CheapBft,
        Self::Prime,
        Self::HotStuff2,
        Self::Leaderless,
    ];

    /// Returns whether every replica gets the votes that commit a slot, and so can get their tokens.
    pub fn supports_early_receipts(self) -> bool {
        match self {
            Self::Pbft | Self::Zyzzyva | Self::CheapBft | Self::Prime | Self::Leaderless => true,
            Self::Sbft | Self::HotStuff2 => false,
        }
    }

    /// Returns who proposes the cuts.
    pub fn get_leadership(self) -> Leadership {
        match self {
            Self::Pbft | Self::Zyzzyva | Self::Sbft | Self::CheapBft | Self::Prime => {
                Leadership::Stable
            }
            Self::HotStuff2 => Leadership::Rotating,
            Self::Leaderless => Leadership::Fallback,
        }
    }
}

impl fmt::Display for ProtocolKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for ProtocolKind {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        parse_variant("protocol", &Self::ALL, text)
    }
}

/// Returns the element of `variants` whose name is `text`, in any letter case.
fn parse_variant<T: Copy + fmt::Display>(
    kind: &str,
    variants: &[T],
    text: &str,
) -> Result<T, DecodeError> {
    let names: Vec<_> = variants.iter().map(T::to_string).collect();
    let index = names.iter().position(|name| name.eq_ignore_ascii_case(text));
    index.map(|index| variants[index]).ok_or_else(|| {
        DecodeError(format!("unknown {kind} {text:?}, expected one of {}", names.join(", ")))
    })
}

/// Which tips a correct leader proposes.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum TipMode {
    /// Tips that a quorum has acked.
    Certified,
    /// Tips that the leader has acked. This saves one delay, but voters may wait for data.
    Optimistic,
}

/// Which members receive and store a batch's payloads.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Replication {
    /// Every member gets every request in full.
    #[default]
    Full,
    /// Occurs in stored policies, proposals and decisions only. It runs as `Coded`.
    Partial,
    /// Every member gets every signature, and one shard of each remittance.
    Coded,
}

impl Replication {
    /// The modes that a cluster runs.
    pub const ALL: [Self; 2] = [Self::Full, Self::Coded];

    /// Returns the mode that runs when a policy or a pin names this one.
    pub fn get_effective_mode(self) -> Self {
        if self == Self::Partial { Self::Coded } else { self }
    }
}

impl fmt::Display for Replication {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Replication {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        parse_variant("replication", &Self::ALL, text)
    }
}
