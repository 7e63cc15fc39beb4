//! The kinds of Byzantine behavior that a scenario can name.

use rand::Rng;
use strum::VariantArray;

use crate::random::sample_choice;

/// One way in which a validator departs from the protocol.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, VariantArray, strum::IntoStaticStr, clap::ValueEnum,
)]
#[strum(serialize_all = "snake_case")]
pub enum Misbehavior {
    /// Two correct processes share one key, each connected to its own subset of the peers.
    Twin,
    /// Proposes two blocks in one view.
    Equivocator,
    /// Proposes empty blocks.
    EmptyBlock,
    /// Proposes blocks whose batch does not exist.
    UnavailableBlock,
    /// Proposes blocks of one replayed batch, which it sends 400 ms late.
    SlowLeader,
    /// Never proposes.
    SilentLeader,
    /// Withholds its proposals from just under a third of its peers.
    PartialLeader,
    /// Sends no vote, timeout or coin share, and as a collector nothing that it assembles.
    Abstainer,
    /// Times out every leader view before its slot starts.
    PrematureTimeouts,
    /// The same, and sends nothing else.
    SilentAfterTimeouts,
    /// Makes the round trips within its region seem long.
    EchoDelayer,
    /// Votes for every block that it sees, in every round.
    DoubleVoter,
    /// Reports no lock in its timeouts, and proposes against the lock of its justification.
    StaleLock,
    /// Passes off other certificates as locks and decisions.
    LockForger,
    /// As a collector or proposer, shows certificates, coins and decisions to only some.
    CertificateWithholder,
    /// As an origin, relay or server, gives batches and blocks to only some.
    BatchWithholder,
    /// Sends proposals, votes, timeouts and shares to only some.
    VoteWithholder,
    /// Alters the batches and envelopes that it forwards.
    BadRelay,
    /// Proposes blocks that break S2 or S3.
    InvalidBlock,
    BadCoinShare,
    FalseStatus,
    /// Votes for a false checkpoint of the previous configuration's last slot.
    CheckpointForger,
    FalseRejoinAnswer,
    /// Serves forged states, key lists and blocks.
    FalseHistory,
    /// Answers no sync request.
    SilentHistory,
    /// Drops, delays or shortens half of its sync replies.
    SlowHistory,
    /// Floods future slots, future views, batches and requests.
    Flooder,
    /// Changes random bytes of its encoded messages.
    Garbler,
    /// Withholds its proposals from the leaders of the next two slots.
    ProposalHider,
    /// Repeats honest offers with a lower target.
    TargetRewriter,
    /// Offers half of each honest batch as its own, a slot earlier.
    BatchCopier,
    /// Offers transfers that are already finalized.
    Replayer,
    /// Offers forged transfers.
    BatchForger,
    /// Asks one relay to forward the same batches many times.
    RelayRepeater,
    /// Forwards nothing as a relay or standby.
    SilentRelay,
    /// Sends its batches only to their target's leader.
    LeaderOnlyOrigin,
    /// Sends its batches up to 1.25 s late.
    SlowOrigin,
    /// Votes, but sends no certificate, checkpoint or execution vote.
    SilentCollector,
    /// Sends prepare votes, but no commit vote or timeout.
    CommitAbstainer,
    /// Proposes the usual batches and one more, which it sends 450 ms late.
    StallingLeader,
    /// Announces the largest demand, and seals nothing for it.
    FalseDemand,
    /// The same, but not to the busiest origins.
    SelectiveDemand,
    /// Shows other origins that it seals their members' transfers, and never does.
    FalseCoHolder,
    /// Offers a colluding member's new transfers, more than the chain holds.
    TransferFlooder,
    /// Offers such transfers one in a batch.
    TinyBatchFlooder,
    /// Asks every peer to relay large batches of the same few transfers.
    RepeatFlooder,
    /// Fills the pools with batches for the end of the window.
    PoolFlooder,
    /// Offers each honest batch that it should relay as its own, less one transfer, before it forwards it.
    FrontRunner,
    /// Sends its proposals 200 ms late.
    LateLeader,
    /// Proposes the transfers of [`crate::Scenario::attacks_window`], with late timestamps.
    WindowReplayer,
    /// Reveals the coin of a sampled view early, proposes outside the sample, and hides its lock certificate.
    SampleAttacker,
    /// Sends honest offers again, unchanged, up to 80 slots after their target.
    OfferReplayer,
    /// Raises alarms for honest validators, tells all that they are silent, and misses its own heartbeats.
    FalseAlarms,
    /// Sends nothing for a second whenever it should propose.
    FeignedCrash,
    /// Leaves the batches of the first honest origin out of its blocks.
    Censor,
    /// Serves false configuration proofs, and pads the true ones.
    ProofForger,
    /// Withholds its proofs, and cuts the certificates that it serves to a quorum of the genesis.
    CertificateTruncator,
    /// Serves a snapshot with a false amendment for each slot of the window.
    StateInflater,
    /// Asks one validator to relay undecodable records, again and again.
    RelayFlooder,
}

impl Misbehavior {
    /// The attacks on what a validator decodes, stores or queues before it is verified. The seed selects
    /// them, so they draw no random number from the other properties.
    pub(crate) const RESOURCE_ATTACKS: [Self; 4] = [
        Self::ProofForger,
        Self::CertificateTruncator,
        Self::StateInflater,
        Self::RelayFlooder,
    ];

    pub(crate) fn sample_variant(random: &mut impl Rng) -> Self {
        // These four need particular scenarios, which add them.
        let mut variants = Self::VARIANTS.to_vec();
        variants.retain(|variant| {
            !matches!(
                variant,
                Self::WindowReplayer | Self::SampleAttacker | Self::OfferReplayer | Self::Censor
            ) && !Self::RESOURCE_ATTACKS.contains(variant)
        });
        sample_choice(random, &variants)
    }
}
