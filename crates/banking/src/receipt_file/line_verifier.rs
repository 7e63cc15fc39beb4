//! Verifies the lines of a receipts file offline, for the commands and the Python client.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use delmora_client::ProofVerifier;
use delmora_types::{Genesis, Hash, MemberId, MemberInfo, PublicKey, Receipt, Slot, Transfer};

use super::line::{ABSENT_SIGNATURE, StoredLine, StoredReceipt, replace_unproved_signature};
use crate::anchors::{Anchor, verify_anchors};
use crate::carried_proofs::add_carried_proofs;

/// The verified content of one line.
#[derive(Default)]
pub struct VerifiedLine {
    /// The transfers that took effect. A false `transfer.signature` is replaced by the proved one.
    pub receipts: Vec<(Transfer, Receipt)>,
    /// The transfers whose version 1 receipts prove only their inclusion.
    pub included: Vec<Transfer>,
    /// The proofs that confirm the `f + 1` signatures of the file's receipts.
    pub anchors: Vec<Anchor>,
}

/// The state that the lines of one file share.
pub struct LineVerifier {
    anchored_hashes: BTreeSet<(Slot, Hash)>,
    /// Each member's keys in the genesis and in the first `proof_count` configurations after it.
    member_keys: BTreeMap<MemberId, Vec<PublicKey>>,
    proof_count: u64,
    false_signature_line: Option<u64>,
}

impl LineVerifier {
    /// Returns the state before the first line.
    pub fn new(genesis: &Genesis) -> Self {
        let mut verifier = Self {
            anchored_hashes: BTreeSet::new(),
            member_keys: BTreeMap::new(),
            proof_count: 0,
            false_signature_line: None,
        };
        verifier.add_keys(genesis.get_members());
        verifier
    }

    /// Verifies the complete line `text`, and adds its configuration proofs to `verifier`.
    pub fn verify_line(
        &mut self,
        number: u64,
        text: &[u8],
        verifier: &ProofVerifier,
    ) -> Result<VerifiedLine> {
        let mut stored = StoredLine::parse_line(text)?;
        add_carried_proofs(&stored.configuration_proofs, verifier)?;
        (self.anchored_hashes).extend(verify_anchors(&stored.anchors, verifier)?);
        let mut line = VerifiedLine {
            anchors: std::mem::take(&mut stored.anchors),
            ..VerifiedLine::default()
        };
        for (mut transfer, receipt) in stored.into_receipts()? {
            let signature = transfer.as_ref().get_signature();
            let is_false = ![receipt.get_signature(), ABSENT_SIGNATURE].contains(&signature)
                && !self.is_signed_by_debtor(&transfer, verifier);
            if is_false {
                self.false_signature_line.get_or_insert(number);
            }
            match receipt {
                StoredReceipt::Effect(receipt) => {
                    verifier.verify_receipt(&transfer, &receipt)?;
                    if is_false {
                        transfer = replace_unproved_signature(transfer, &receipt)?;
                    }
                    line.receipts.push((transfer, receipt));
                }
                StoredReceipt::Inclusion {
                    proof,
                    header,
                    certificate,
                } => {
                    proof.verify(transfer.as_ref(), &header)?;
                    certificate.check_header(&header)?;
                    let history = verifier.get_history();
                    let (configuration, signatures) = history.get_signers(header.slot);
                    certificate.verify(configuration, signatures)?;
                    line.included.push(transfer);
                }
            }
        }
        Ok(line)
    }

    /// Returns whether a line so far has an anchor of `slot`.
    pub(crate) fn has_anchor(&self, slot: Slot) -> bool {
        let mut hashes = self.anchored_hashes.range((slot, Hash([0; 32]))..);
        hashes.next().is_some_and(|(first, _)| *first == slot)
    }

    /// Confirms the anchored chain hashes in `verifier`, and fails if a line had a false signature.
    pub fn finish_file(&self, verifier: &ProofVerifier) -> Result<()> {
        verifier.confirm_hashes(&self.anchored_hashes);
        if let Some(number) = self.false_signature_line {
            bail!(
                "line {number}: transfer.signature is neither receipt.signature nor a signature of the debtor; `delmora transfer status FILE --receipts NEW_FILE` fetches the receipts again"
            );
        }
        Ok(())
    }

    /// Returns whether the signature is valid under a key that the debtor has in any known configuration.
    fn is_signed_by_debtor(&mut self, transfer: &Transfer, verifier: &ProofVerifier) -> bool {
        for proof in verifier.list_proofs(self.proof_count) {
            self.add_keys(&proof.amendment.members);
            self.proof_count += 1;
        }
        let (transfer, network_id) = (transfer.as_ref(), verifier.get_genesis().get_network_id());
        let (message, signature) = match transfer.get_bundle() {
            Some(bundle) => (bundle.build_signed_message(&network_id), bundle.signature),
            None => (
                transfer.build_signed_message(&network_id),
                transfer.get_signature(),
            ),
        };
        let keys = self.member_keys.get(&transfer.get_debtor_member());
        (keys.into_iter().flatten()).any(|key| key.verify_signature(&message, &signature))
    }

    fn add_keys(&mut self, members: &[MemberInfo]) {
        for member in members {
            let keys = self.member_keys.entry(member.id).or_default();
            if !keys.contains(&member.public_key) {
                keys.push(member.public_key);
            }
            keys.extend(member.previous_key.filter(|key| !keys.contains(key)));
        }
    }
}
