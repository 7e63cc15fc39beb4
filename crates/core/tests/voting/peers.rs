//! The keys of all four validators, and the messages that a script sends in their names.

use std::sync::LazyLock;

use delmora_core::message::*;
use delmora_core::{Committee, Message};
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::{
    Batch, ChainState, Coin, Manifest, Parameters, SignatureSet, Signer, Slot, TransferBody,
    ValidatorIndex, ValidatorKeys, Verifier, View,
};

/// `start(1)`. Slots are so far apart that slot 2 never starts.
pub const START_MS: u64 = 10_000;
pub const SLOT_INTERVAL_MS: u64 = 60_000;
pub const WINDOW: u64 = 2;
/// The slot of every message, unless it is for a block of another slot.
pub const SLOT: Slot = Slot(1);
/// View 1 is the only backup view.
pub const COIN_VIEW: u32 = 2;

pub static NETWORK: LazyLock<DealtNetwork> = LazyLock::new(|| {
    let parameters = Parameters {
        slot_interval_ms: SLOT_INTERVAL_MS,
        window: WINDOW,
        backup_views: COIN_VIEW - 1,
        ..Parameters::new(START_MS)
    };
    let validators =
        [0, 1, 2, 3].map(|index| ("region".to_owned(), format!("validator-{index}:7000")));
    deal_network(1, parameters, &validators, 1).unwrap()
});

pub fn get_keys(validator: ValidatorIndex) -> &'static ValidatorKeys {
    &NETWORK.validator_keys[validator.to_usize()]
}

pub fn create_verifier() -> impl Verifier {
    delmora_types::GenesisVerifier::new(&NETWORK.genesis)
}

pub fn list_validators_except(excluded: &[ValidatorIndex]) -> Vec<ValidatorIndex> {
    (0..4)
        .map(ValidatorIndex)
        .filter(|validator| !excluded.contains(validator))
        .collect()
}

pub fn get_leader(view: u32) -> ValidatorIndex {
    ChainState::from_genesis(&NETWORK.genesis)
        .get_leaders()
        .get_leaders(SLOT)[view as usize]
}

/// Returns the coin of `view`, or `None` for a leader view.
pub fn compute_coin(view: u32) -> Option<Coin> {
    (view >= COIN_VIEW).then(|| {
        let message = build_coin_message(&NETWORK.genesis.get_network_id(), SLOT, View(view));
        let shares = [0, 1]
            .map(ValidatorIndex)
            .map(|signer| (signer, get_keys(signer).sign_coin_share(&message)));
        create_verifier().combine_coin(&message, &shares).unwrap()
    })
}

/// Returns the winner of the first coin view.
pub fn compute_winner() -> ValidatorIndex {
    Committee::new(&NETWORK.genesis, &create_verifier()).elect_winner(
        SLOT,
        View(COIN_VIEW),
        &compute_coin(COIN_VIEW).unwrap(),
    )
}

pub fn build_empty_block(proposer: ValidatorIndex) -> Manifest {
    Manifest::new(
        SLOT,
        proposer,
        START_MS,
        NETWORK.genesis.get_network_id(),
        Vec::new(),
    )
    .unwrap()
}

pub fn build_block_with_batch(proposer: ValidatorIndex) -> (Manifest, Batch) {
    let network_id = NETWORK.genesis.get_network_id();
    let body = TransferBody {
        currency: "EUR".to_owned(),
        expires_at_ms: 2 * START_MS,
        ..TransferBody::default()
    };
    let batch = Batch::from_transfers(&[body
        .sign(&network_id, &NETWORK.member_keys[0].secret_key)
        .unwrap()])
    .unwrap();
    (
        Manifest::new(
            SLOT,
            proposer,
            START_MS,
            network_id,
            vec![batch.get_digest()],
        )
        .unwrap(),
        batch,
    )
}

pub fn build_statement(view: u32, kind: VoteKind, block: &Manifest) -> Statement {
    Statement {
        slot: block.get_header().slot,
        view: View(view),
        kind,
        block_hash: block.get_block_hash(),
    }
}

/// Returns the statement of a prepare vote for `block` as the proposal of its builder.
pub fn build_prepare_statement(view: u32, block: &Manifest) -> Statement {
    build_statement(view, VoteKind::Prepare(block.get_header().proposer), block)
}

pub fn sign_proposal(
    proposer: ValidatorIndex,
    block: &Manifest,
    justification: Option<&TimeoutCertificate>,
) -> Message {
    let view = justification.map_or(View(0), |certificate| certificate.view.next());
    let signature = get_keys(proposer).sign(&build_proposal_message(
        &NETWORK.genesis.get_network_id(),
        view,
        block,
    ));
    Message::Proposal(Box::new(Proposal {
        manifest: block.clone(),
        justification: justification.cloned(),
        signature,
    }))
}

pub fn sign_vote(voter: ValidatorIndex, statement: Statement) -> Message {
    let signature =
        get_keys(voter).sign(&statement.build_message(&NETWORK.genesis.get_network_id()));
    Message::Vote(Vote {
        statement,
        signature,
    })
}

pub fn sign_timeout(signer: ValidatorIndex, slot: Slot, view: u32, lock: Option<&Lock>) -> Timeout {
    let message = build_timeout_message(
        &NETWORK.genesis.get_network_id(),
        slot,
        View(view),
        lock.map(Lock::get_view),
    );
    Timeout {
        slot,
        view: View(view),
        lock: lock.cloned(),
        coin: compute_coin(view),
        signature: get_keys(signer).sign(&message),
    }
}

pub fn sign_coin_share(signer: ValidatorIndex) -> Message {
    let (slot, view) = (SLOT, View(COIN_VIEW));
    let share = get_keys(signer).sign_coin_share(&build_coin_message(
        &NETWORK.genesis.get_network_id(),
        slot,
        view,
    ));
    Message::CoinShare { slot, view, share }
}

/// The three validators other than the one under test, which are a quorum.
#[derive(Clone, Copy)]
pub struct Quorum(pub [ValidatorIndex; 3]);

impl Quorum {
    fn sign_message(self, message: &[u8]) -> SignatureSet {
        self.0
            .into_iter()
            .map(|signer| (signer, get_keys(signer).sign(message)))
            .collect()
    }

    pub fn certify_statement(self, statement: Statement) -> Certificate {
        Certificate {
            statement,
            signatures: self
                .sign_message(&statement.build_message(&NETWORK.genesis.get_network_id())),
        }
    }

    pub fn build_lock(self, view: u32, block: &Manifest) -> Lock {
        Lock {
            certificate: self.certify_statement(build_prepare_statement(view, block)),
            coin: compute_coin(view),
        }
    }

    /// Returns the certificate of timeouts that all carry `lock`.
    pub fn certify_timeouts(self, view: u32, lock: Option<&Lock>) -> TimeoutCertificate {
        let lock_view = lock.map(Lock::get_view);
        let message = build_timeout_message(
            &NETWORK.genesis.get_network_id(),
            SLOT,
            View(view),
            lock_view,
        );
        TimeoutCertificate {
            slot: SLOT,
            view: View(view),
            groups: vec![(lock_view, self.sign_message(&message))],
            lock: lock.cloned(),
            coins: (0..=view).filter_map(compute_coin).collect(),
        }
    }
}
