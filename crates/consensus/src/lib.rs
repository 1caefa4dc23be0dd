//! The seven ordering protocols. An instance orders the cuts of one epoch and performs no I/O.
//!
//! All but HotStuff-2 share the slot log and the view change in `stable`.
//! All seven share the vote counter, the pacemaker and the timeouts. `docs/protocols.md` compares them.

mod cheapbft;
mod context;
mod hotstuff2;
mod interface;
mod leaderless;
mod logged_votes;
mod message;
mod pacemaker;
mod pbft;
mod prime;
mod sbft;
mod stable;
mod timeouts;
mod view_failure;
mod vote_conflicts;
mod votes;
mod zyzzyva;

pub use interface::*;
pub use logged_votes::list_logged_votes;
pub use message::*;
pub use stable::{compute_plan, decode_voted_proposal};

use stable::StableLeader;
use wulan_types::{DecodeError, ProtocolKind, decode};

/// Returns whether the prepare votes of all members decide a slot under `protocol`.
pub fn has_fast_path(protocol: ProtocolKind) -> bool {
    match protocol {
        ProtocolKind::Zyzzyva | ProtocolKind::Leaderless | ProtocolKind::Sbft => true,
        ProtocolKind::Pbft
        | ProtocolKind::CheapBft
        | ProtocolKind::Prime
        | ProtocolKind::HotStuff2 => false,
    }
}

/// Fails if an instance of `protocol` cannot restore the record `bytes`.
pub fn check_record(protocol: ProtocolKind, bytes: &[u8]) -> Result<(), DecodeError> {
    match protocol {
        ProtocolKind::HotStuff2 => decode::<ChainBlock>(bytes).map(drop),
        _ => decode::<stable::Record>(bytes).map(drop),
    }
}

/// Creates the instance that `setup.configuration` names, and restores it from `setup.records`.
///
/// # Panics
///
/// If a record fails [`check_record`].
pub fn create_protocol(setup: Setup) -> Box<dyn Protocol> {
    let rules: Box<dyn stable::Rules> = match setup.configuration.protocol {
        ProtocolKind::Pbft => Box::new(pbft::Pbft),
        ProtocolKind::Zyzzyva | ProtocolKind::Leaderless => Box::new(zyzzyva::Zyzzyva),
        ProtocolKind::Sbft => Box::new(sbft::Sbft::default()),
        ProtocolKind::CheapBft => Box::new(cheapbft::CheapBft::default()),
        ProtocolKind::Prime => Box::new(prime::Prime::new(&setup)),
        ProtocolKind::HotStuff2 => return Box::new(hotstuff2::HotStuff2::new(setup)),
    };
    Box::new(StableLeader::new(setup, rules))
}
