//! Which transfers stay valid from one configuration to another (S2).

use crate::{
    Configuration, GenesisVerifier, MemberId, MemberInfo, PublicKey, TransferRef, Verifier,
};

impl Configuration {
    /// Returns whether every signature of `member` that is valid under `verified` is valid here.
    pub fn keeps_signer(&self, member: MemberId, verified: &Self) -> bool {
        self.infer_signature_validity(member, verified) == Some(true)
    }

    /// Returns whether `key` can sign a transfer of `member`.
    pub fn accepts_key(&self, member: MemberId, key: PublicKey) -> bool {
        (self.find_member(member)).is_some_and(|info| !info.is_suspended && info.has_key(key))
    }

    /// Returns whether `transfer` is valid here, apart from its debtor's signature.
    pub fn accepts_fields(&self, transfer: TransferRef<'_>) -> bool {
        self.can_decode(transfer) && self.find_member(transfer.get_creditor_member()).is_some()
    }

    /// Returns `None` if it depends on which of the member's two keys under `verified` has signed.
    fn infer_signature_validity(&self, member: MemberId, verified: &Self) -> Option<bool> {
        let (info, signer) = match (self.find_member(member), verified.find_member(member)) {
            (Some(info), Some(signer)) if info.is_suspended == signer.is_suspended => {
                (info, signer)
            }
            (info, signer) => return Some(info.is_none() && signer.is_none()),
        };
        let MemberInfo {
            public_key,
            previous_key,
            ..
        } = *signer;
        let has_key = info.has_key(public_key);
        (previous_key.is_none_or(|key| info.has_key(key) == has_key)).then_some(has_key)
    }

    /// Returns whether `transfer` is valid here, given that it is valid under `verified`.
    pub fn accepts_transfer(&self, transfer: TransferRef<'_>, verified: &Self) -> bool {
        (self.iter_invalid_transfers([transfer], verified).next()).is_none()
    }

    /// Iterates, in any order, over the indexes of the `transfers` that are invalid here, given that all are
    /// valid under `verified`. It verifies signatures only of a member that has just lost one of two keys.
    pub fn iter_invalid_transfers<'a, T: IntoIterator<Item = TransferRef<'a>>>(
        &self,
        transfers: T,
        verified: &Self,
    ) -> impl Iterator<Item = usize> + use<'a, T> {
        let mut invalid_indexes = Vec::new();
        // The first transfer and the indexes of each run with one signature.
        let mut runs: Vec<(TransferRef<'a>, Vec<usize>)> = Vec::new();
        let mut previous: Option<TransferRef<'a>> = None;
        let transfers = (self.get_number() != verified.get_number()).then_some(transfers);
        for (index, transfer) in transfers.into_iter().flatten().enumerate() {
            let debtor = transfer.get_debtor_member();
            match (
                self.accepts_fields(transfer),
                self.infer_signature_validity(debtor, verified),
            ) {
                (true, Some(true)) => {}
                (true, None) => {
                    let is_continuation = previous.replace(transfer).is_some_and(|previous| {
                        previous.get_debtor_member() == debtor
                            && transfer.is_continuation_of(previous)
                    });
                    match runs.last_mut().filter(|_| is_continuation) {
                        Some((_, indexes)) => indexes.push(index),
                        None => runs.push((transfer, vec![index])),
                    }
                }
                _ => invalid_indexes.push(index),
            }
        }
        let signed = Vec::from_iter(runs.iter().map(|(transfer, _)| *transfer));
        let verifier = (!runs.is_empty()).then(|| GenesisVerifier::new(self));
        let verifier = verifier.filter(|verifier| !verifier.verify_batch(&[], &signed));
        let invalid_runs = runs.into_iter().filter(move |(transfer, _)| {
            (verifier.as_ref()).is_some_and(|verifier| !verifier.verify_batch(&[], &[*transfer]))
        });
        (invalid_indexes.into_iter()).chain(invalid_runs.flat_map(|(_, indexes)| indexes))
    }
}
