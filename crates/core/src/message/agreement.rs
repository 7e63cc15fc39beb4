//! Messages of one slot's agreement, and the bytes that their signatures cover.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{
    Coin, CommitCertificate, Hash, Manifest, Signature, SignatureSet, Slot, ValidatorIndex, View,
    build_commit_message, build_signed_message,
};

/// The three vote rounds. Prepare and lock votes name the proposer of their view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum VoteKind {
    Prepare(ValidatorIndex),
    Lock(ValidatorIndex),
    Commit,
}

/// What a vote asserts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub slot: Slot,
    pub view: View,
    pub kind: VoteKind,
    pub block_hash: Hash,
}

/// A statement signed by the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub statement: Statement,
    pub signature: Signature,
}

/// A statement signed by a quorum.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub statement: Statement,
    pub signatures: SignatureSet,
}

/// A prepare certificate of a view's winner. In a coin view, `coin` proves the election.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    pub certificate: Certificate,
    pub coin: Option<Coin>,
}

/// A proposal (V2). Its view is 0 without a justification, else the justification's next view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub manifest: Manifest,
    pub justification: Option<TimeoutCertificate>,
    pub signature: Signature,
}

/// The sender will not vote in `view` (V5). `coin` is present exactly in coin views (C4).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    pub slot: Slot,
    pub view: View,
    pub lock: Option<Lock>,
    pub coin: Option<Coin>,
    pub signature: Signature,
}

/// A quorum of timeouts for one view (V6).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeoutCertificate {
    pub slot: Slot,
    pub view: View,
    /// The signers, grouped by the `lock_view` that each signed.
    pub groups: Vec<(Option<View>, SignatureSet)>,
    /// The lock of the highest `lock_view` in `groups`.
    pub lock: Option<Lock>,
    /// The coin of every coin view through `view`, in order (C5).
    pub coins: Vec<Coin>,
}

/// The lock certificate of the proposer that `coin` elects (C5).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub certificate: Certificate,
    pub coin: Coin,
}

fn build_view_message(
    domain: &str,
    network_id: &Hash,
    slot: Slot,
    view: View,
    content: &[&[u8]],
) -> Vec<u8> {
    let (slot, view) = (slot.0.to_be_bytes(), view.0.to_be_bytes());
    build_signed_message(domain, &[&network_id.0, &slot, &view, &content.concat()])
}

/// Returns the bytes that a proposer signs.
pub fn build_proposal_message(network_id: &Hash, view: View, manifest: &Manifest) -> Vec<u8> {
    let (slot, block_hash) = (manifest.get_header().slot, manifest.get_block_hash());
    build_view_message(
        "delmora/v1/proposal",
        network_id,
        slot,
        view,
        &[&block_hash.0],
    )
}

/// Returns the bytes that a timeout signs. "No lock" is 0 and a lock in view `v` is `v + 1`.
pub fn build_timeout_message(
    network_id: &Hash,
    slot: Slot,
    view: View,
    lock_view: Option<View>,
) -> Vec<u8> {
    let rank = lock_view.map_or(0, |lock_view| u64::from(lock_view.0) + 1);
    build_view_message(
        "delmora/v1/timeout",
        network_id,
        slot,
        view,
        &[&rank.to_be_bytes()],
    )
}

/// Returns the bytes that coin shares sign (C3).
pub fn build_coin_message(network_id: &Hash, slot: Slot, view: View) -> Vec<u8> {
    build_view_message("delmora/v1/coin", network_id, slot, view, &[])
}

impl VoteKind {
    pub fn get_proposer(self) -> Option<ValidatorIndex> {
        match self {
            Self::Prepare(proposer) | Self::Lock(proposer) => Some(proposer),
            Self::Commit => None,
        }
    }
}

impl Statement {
    /// Returns the bytes that a vote for this statement signs.
    pub fn build_message(&self, network_id: &Hash) -> Vec<u8> {
        let Self {
            slot,
            view,
            kind,
            block_hash,
        } = *self;
        let (domain, proposer) = match kind {
            VoteKind::Prepare(proposer) => ("delmora/v1/prepare", proposer),
            VoteKind::Lock(proposer) => ("delmora/v1/lock", proposer),
            VoteKind::Commit => return build_commit_message(network_id, slot, view, &block_hash),
        };
        let content: [&[u8]; 2] = [&block_hash.0, &proposer.0.to_be_bytes()];
        build_view_message(domain, network_id, slot, view, &content)
    }
}

impl Certificate {
    /// Returns the public form of a certificate of commit votes.
    pub fn to_commit_certificate(&self) -> Option<CommitCertificate> {
        let Statement {
            slot,
            view,
            kind,
            block_hash,
        } = self.statement;
        (kind == VoteKind::Commit).then(|| CommitCertificate {
            slot,
            view,
            block_hash,
            signatures: self.signatures.clone(),
        })
    }
}

impl From<CommitCertificate> for Certificate {
    fn from(certificate: CommitCertificate) -> Self {
        let CommitCertificate {
            slot,
            view,
            block_hash,
            signatures,
        } = certificate;
        Self {
            statement: Statement {
                slot,
                view,
                kind: VoteKind::Commit,
                block_hash,
            },
            signatures,
        }
    }
}

impl Lock {
    pub fn get_view(&self) -> View {
        self.certificate.statement.view
    }

    pub fn get_block_hash(&self) -> Hash {
        self.certificate.statement.block_hash
    }
}

impl Proposal {
    pub fn get_slot(&self) -> Slot {
        self.manifest.get_header().slot
    }

    pub fn get_view(&self) -> View {
        self.justification
            .as_ref()
            .map_or(View(0), |entry| View(entry.view.0.saturating_add(1)))
    }

    /// Returns the lock whose block this proposal must carry (V2).
    pub fn get_lock(&self) -> Option<&Lock> {
        self.justification.as_ref()?.lock.as_ref()
    }
}

impl Timeout {
    pub fn get_lock_view(&self) -> Option<View> {
        self.lock.as_ref().map(Lock::get_view)
    }
}
