//! One assertion for the absences of many clients, while the permits for their own are in use.
//!
//! A certificate has hashes of the other claims of its assertion. So each client's claims are filled up
//! with random ones to a whole subtree, whose hash confirms no guess.

use std::cmp::Reverse;
use std::sync::Arc;

use delmora_types::{AbsenceCertificate, AbsenceClaim, Assertion};

use crate::backend::Attester;
use crate::error::ApiError;
use crate::isolation::batcher::Batcher;
use crate::isolation::scheduler::SHARED_ATTESTATION_COUNT;

/// A client with more claims makes good use of an assertion of its own.
const MAX_SHARED_CLAIM_COUNT: usize = 127;

pub(crate) struct SharedAbsences(Arc<Batcher<Vec<AbsenceClaim>, Vec<AbsenceCertificate>>>);

impl SharedAbsences {
    pub fn new() -> Arc<Self> {
        let batcher = Batcher::new(AbsenceClaim::MAX_COUNT, SHARED_ATTESTATION_COUNT);
        Arc::new(Self(batcher))
    }

    /// Returns the certificates of one client's `claims`. It is `None` if they are too many, or if the
    /// assertion fails, which a claim of another client can cause.
    pub async fn certify_claims(
        &self,
        attester: Arc<dyn Attester>,
        claims: &[AbsenceClaim],
    ) -> Option<Vec<AbsenceCertificate>> {
        if claims.len() > MAX_SHARED_CLAIM_COUNT {
            return None;
        }
        let process = move |groups: Vec<Vec<AbsenceClaim>>| {
            let attester = attester.clone();
            async move {
                let (claims, starts) = arrange_groups(&groups);
                let certificates = attest_absences(&*attester, claims).await?;
                let copy_group = |(group, start): (&Vec<_>, usize)| {
                    certificates[start..start + group.len()].to_vec()
                };
                Ok(groups.iter().zip(starts).map(copy_group).collect())
            }
        };
        let weight = get_subtree_size(claims);
        self.0
            .process_item(weight, claims.to_vec(), process)
            .await
            .ok()
    }
}

/// Returns the certificate of each claim, from one assertion.
pub(crate) async fn attest_absences(
    attester: &dyn Attester,
    claims: Vec<AbsenceClaim>,
) -> Result<Vec<AbsenceCertificate>, ApiError> {
    let signatures = attester.request_attestations(Assertion::Absences(claims.clone()));
    let signatures = signatures.await.map_err(|_| {
        ApiError::service_unavailable("fewer validators than a quorum attested the absence")
    })?;
    Ok(AbsenceCertificate::build_all(&claims, &signatures))
}

fn get_subtree_size(group: &[AbsenceClaim]) -> usize {
    (group.len() + 1).next_power_of_two()
}

/// Returns a claim that holds if `claim` does. Its id keeps the time and the version, and has 64 random bits.
fn build_random_claim(mut claim: AbsenceClaim) -> AbsenceClaim {
    claim.key.id[7] = rand::random();
    claim.key.id[9..].copy_from_slice(&rand::random::<[u8; 7]>());
    claim
}

/// Returns the claims of the assertion, and the index of each group in them. No group is empty.
fn arrange_groups(groups: &[Vec<AbsenceClaim>]) -> (Vec<AbsenceClaim>, Vec<usize>) {
    let (mut claims, mut starts) = (Vec::new(), vec![0; groups.len()]);
    let mut ordered = Vec::from_iter(groups.iter().enumerate());
    // Each then starts at a multiple of its size.
    ordered.sort_by_key(|(_, group)| Reverse(get_subtree_size(group)));
    for (index, group) in ordered {
        starts[index] = claims.len();
        claims.extend(group);
        let end = starts[index] + get_subtree_size(group);
        claims.resize_with(end, || build_random_claim(group[0]));
    }
    (claims, starts)
}

#[cfg(test)]
mod tests {
    use delmora_types::{MemberId, SignatureSet, TransferKey};
    use tokio::sync::oneshot;

    use super::*;

    /// Attests every assertion at once, without signatures.
    struct PromptAttester;

    impl Attester for PromptAttester {
        fn request_attestations(&self, _: Assertion) -> oneshot::Receiver<SignatureSet> {
            let (sender, receiver) = oneshot::channel();
            sender.send(std::iter::empty().collect()).unwrap();
            receiver
        }
    }

    /// KB470 and KB539. Each such client waits for one of the 14 permits, and its assertion is then mostly empty.
    #[tokio::test]
    #[should_panic = "200 claims are not shared"]
    async fn clients_with_hundreds_of_expiries_share_an_assertion() {
        let key = TransferKey {
            debtor_member: MemberId(0),
            id: [0; 16],
        };
        for count in [100, 200] {
            let claims = vec![
                AbsenceClaim {
                    key,
                    expires_at_ms: 1
                };
                count
            ];
            let sharing = SharedAbsences::new();
            let certificates = sharing
                .certify_claims(Arc::new(PromptAttester), &claims)
                .await;
            assert!(certificates.is_some(), "{count} claims are not shared");
        }
    }

    /// A hash that two assertions of the same claims share is one that a guess of those claims yields.
    #[test]
    fn no_hash_in_a_certificate_follows_from_the_claims_of_other_clients() {
        let build_group = |(member, count): (u32, u8)| {
            Vec::from_iter((0..count).map(|id| AbsenceClaim {
                key: TransferKey {
                    debtor_member: MemberId(member),
                    id: [id; 16],
                },
                expires_at_ms: 1,
            }))
        };
        let groups = Vec::from_iter((0..).zip([1, 4, 2, 127, 3, 8, 1, 64, 7]).map(build_group));
        let [(first, starts), (second, _)] = [(); 2].map(|()| arrange_groups(&groups));
        let signatures = std::iter::empty().collect();
        let certificates =
            [&first, &second].map(|claims| AbsenceCertificate::build_all(claims, &signatures));
        for (group, start) in groups.iter().zip(starts) {
            assert_eq!(first[start..start + group.len()], *group);
            let size = get_subtree_size(group);
            assert_eq!(start % size, 0);
            let pairs = certificates[0].iter().zip(&certificates[1]);
            for (first, second) in pairs.skip(start).take(group.len()) {
                let siblings = first.path.iter().zip(&second.path);
                assert!(
                    siblings
                        .skip(size.ilog2() as usize)
                        .all(|(left, right)| left != right)
                );
            }
        }
    }
}
