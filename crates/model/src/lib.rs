//! Stateright models of replication and consensus under a faulty set that moves, and of payment references.
//!
//! Each model has the product's rules, and takes at most one [`Defect`], which the search must find.
//! `docs/model-checking.md` lists the abstractions and the bounds.

pub mod announcements;
pub mod lane;
mod membership;
pub mod references;
mod safe_value;
pub mod shards;
pub mod slot;

/// A deliberate departure from the product's rules.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Defect {
    /// Version 2: f + 1 unsigned claims decide a slot, and they stay buffered across a repair.
    BufferedDecisionClaims,
    /// Version 2: until its link closes, any key's ack counts if it claims a high enough incarnation.
    UntaggedAcks,
    /// An ack's tag has no key, so an owner can give two forks the same tag.
    UnkeyedTags,
    /// A link keeps its tag key, which the attacker has learned while the receiver was faulty.
    StaticTagKeys,
    /// A replica never asks for the digest behind tags that it cannot resolve.
    NoDigestRequest,

    /// A quorum of acks certifies a batch, although only one replica may have it.
    CertifiedByAcks,
    /// f + 1 announcements do not make a replica announce.
    NoAmplification,
    /// An announcement counts although it rests on acks that are void at its receiver.
    AnnouncementWithoutGenerations,
    /// A batch stays available after a repair has voided an ack.
    AvailabilityOutlivesRepair,
    /// A replica never decodes its shard of an available batch.
    AvailableBatchNeverDecoded,

    /// A rejoin also repairs a member that has sent acks for its next incarnation.
    PredictableIncarnation,
    /// A member stops counting as faulty before every correct replica has executed its repair.
    RepairEndsBeforeExecution,
    /// A member stops counting as faulty while an epoch that accepts its old votes is open.
    RepairEndsInOldEpoch,

    /// The safe-value rule ignores votes, as if there were no fast path.
    IgnoredVotes,
    /// The safe-value rule ignores locks.
    IgnoredLocks,
    /// The safe-value rule counts votes together only if their views are equal.
    VotesMatchedByView,
    /// The safe-value rule gives a fast candidate the highest view of any of its votes.
    HighestVoteView,
    /// The safe-value rule prefers a fast candidate to a lock of the same view.
    VotesWinTie,

    /// A restart loses the latest prepare vote.
    VolatileVote,
    /// A restart loses the lock.
    VolatileLock,
    /// A restart returns to the view of the latest prepare vote.
    VolatileView,

    /// Coded: f + 1 acks let a replica vote without its shard.
    WeakAvailability,
    /// Coded: a leader proposes a forced cut that is not certified, without its own shard.
    UncheckedForcedProposal,
    /// Coded: a leader starts its view on the first quorum of reports, whatever they force.
    FirstQuorumOfReports,
    /// Coded: a leader that has its own shard of a forced cut waits for no further report.
    OwnShardEndsWait,
    /// Coded: a member stops counting as faulty before it has rebuilt its shards.
    RepairEndsBeforeRebuild,
    /// Coded: f + 1 attestations of archiving raise the watermark.
    WeakArchival,
    /// Coded: a member that finds an encoding inconsistent acknowledges it without the proof.
    DiscardedProof,

    /// Early receipts: a prepare token leaves before its vote is synced.
    PrepareTokenBeforeSync,
    /// Early receipts: a commit token leaves before its lock is synced.
    CommitTokenBeforeSync,
    /// Early receipts: a token is the same for every cut of a slot.
    TokenIgnoresCut,
    /// Early receipts: the prepare token equals the commit token.
    TokenIgnoresKind,
    /// Early receipts: one commit token less than a quorum unmasks a signature.
    ExtraParityToken,
    /// Early receipts: the prepare tokens of all members but one unmask a signature.
    WeakFastMask,
    /// Early receipts: prepare tokens unmask a signature although reports have no votes.
    FastMaskWithoutFastPath,
    /// Early receipts: a mask omits an earlier slot for which the signer has only voted.
    UnmaskedAncestor,
    /// Early receipts: a signer keeps the token key of a member whose replica keys were replaced.
    TokenKeyOutlivesReplacement,

    /// References: the ledger accepts a payment of any age.
    PaymentNeverExpires,
    /// References: a record's lifetime counts from its execution, even before the end of its date.
    RecordDatedByExecution,
    /// References: a repeat with a later date does not renew the record.
    NoRenewal,
    /// References: only equal content renews the record.
    NoRenewalAfterConflict,
    /// References: a longer lifetime also applies to payments that have expired.
    DecreasingHorizon,
    /// References: a payment is looked up only in the table of its own lifetime.
    LookupInOwnTable,
    /// References: a record of the other lifetime makes a renewal unnecessary.
    CoveredByOtherLifetime,
    /// References: a repeat gets its verdict although the table has no capacity for the renewal.
    AnswerInFullTable,
    /// References: a repeat gets its verdict although its key may not renew the record.
    AnswerToRestrictedKey,
    /// References: a rejection counts as final although it could not be recorded.
    UnrecordedFinalRejection,

    /// Reservations: only the resolution gets a record.
    UnrecordedReservation,
    /// Reservations: only the reservation gets a record.
    UnrecordedResolution,
    /// Reservations: a repeat renews the record of an open one.
    RenewedReservation,
    /// Reservations: only the deadline ends the acceptance, even if the lifetime has been shortened.
    AcceptanceAfterExpiry,
    /// Reservations: a late timeout is recorded although the record of its reservation has expired.
    ResolutionOfExpiredRecord,
}
