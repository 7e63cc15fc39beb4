//! Valid configuration proofs without their blocks, for tests of a long history.

use super::DealtNetwork;
use crate::governance::{Amendment, ConfigurationProof};
use crate::{
    CommitCertificate, Configuration, ExecutionSummary, Hash, Manifest, MemberInfo, PublicKey,
    Result, SlotCommitment, ValidatorIndex, View, build_commit_message,
};

impl DealtNetwork {
    /// Returns the proofs of `count` configurations after the genesis, each of which gives the first
    /// member another key.
    pub fn prove_key_changes(&self, count: u64) -> Result<Vec<ConfigurationProof>> {
        let mut latest = Configuration::clone(&self.genesis);
        let prove_change = |number: u64| {
            let (parameters, zero) = (latest.get_parameters(), Hash([0; 32]));
            let public_key = PublicKey(Hash::compute(&[&number.to_be_bytes()]).0);
            let slot = latest.get_first_slot() + parameters.window;
            let amendment = Amendment {
                first_slot: slot.next(),
                protocol_version: latest.get_protocol_version(),
                max_block_bytes: parameters.max_block_bytes as u64,
                deduplication_window_ms: parameters.get_deduplication_window_ms(),
                members: vec![MemberInfo::new(self.member_keys[0].id, public_key)],
                validator_set: None,
            };
            latest = amendment.amend_configuration(&latest)?;
            let commitment = SlotCommitment {
                parent_chain_hash: zero,
                window_start_ms: 0,
                summary: ExecutionSummary {
                    outcomes_root: zero,
                    statements_root: zero,
                    index_hash: zero,
                    index_retain_until_ms: 0,
                    configuration_hash: latest.get_hash(),
                    schedule_hash: zero,
                    next_start_ms: 0,
                },
            };
            let anchor = commitment.compute_chain_hash(zero);
            let manifest = Manifest::new(slot, ValidatorIndex(0), 0, anchor, Vec::new())?;
            let (view, block_hash) = (View(0), manifest.get_block_hash());
            let message = build_commit_message(&latest.get_network_id(), slot, view, &block_hash);
            let signatures = self.sign_message(&message, latest.get_quorum());
            Ok(ConfigurationProof {
                amendment,
                block_hash: zero,
                commitment,
                header: *manifest.get_header(),
                certificate: CommitCertificate {
                    slot,
                    view,
                    block_hash,
                    signatures,
                },
            })
        };
        (1..=count).map(prove_change).collect()
    }
}
