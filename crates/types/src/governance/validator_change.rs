//! An approved change of the validator set, while its coin key is generated over the chain (G4).
//!
//! Each participant deals, and reviews the others' dealings. An accused dealer reveals the accuser's
//! share. Only faulty participants accuse an honest dealer, so that reveals nothing new to them. The
//! key is the sum of the first `f + 1` dealings without an open accusation, once a quorum has
//! reviewed them: one dealer is then honest, and `f + 1` honest participants hold valid shares.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::num::NonZeroU32;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Participant;
use super::dealing::{DealerSecrets, EncryptedShare, PadContext};
use super::{Change, Dealing, EncryptedShares, ValidatorAction, ValidatorSet};
use crate::coin::PublicPolynomial;
use crate::error::ensure;
use crate::{
    CoinSecretShare, Configuration, Error, Hash, Result, SecretKey, ValidatorIndex, ValidatorInfo,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PostedDealing {
    pad: PadContext,
    dealing: Arc<Dealing>,
    /// The accusers whose shares are not revealed yet.
    accusers: BTreeSet<ValidatorIndex>,
    revealed_shares: BTreeMap<ValidatorIndex, CoinSecretShare>,
    /// The dealer revealed an invalid share.
    is_disqualified: bool,
}

/// The state of one key generation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidatorChange {
    change_number: u64,
    participants: Vec<Participant>,
    dealings: Vec<PostedDealing>,
    /// How many of `dealings` each participant has reviewed.
    review_counts: BTreeMap<ValidatorIndex, u32>,
    /// The reviewers that it needs beyond a quorum. [`Self::write_optional`] encodes it.
    #[borsh(skip)]
    fault_margin: u32,
}

/// Follows the two tags of an `Option`, which are those of protocol version 3.
const FAULT_MARGIN_TAG: u8 = 2;

impl ValidatorChange {
    pub(super) fn new(change: &Change, participants: Vec<Participant>) -> Self {
        Self {
            change_number: change.number,
            fault_margin: change.get_fault_margin().unwrap_or(0),
            participants,
            dealings: Vec::new(),
            review_counts: BTreeMap::new(),
        }
    }

    pub(super) fn write_optional(value: Option<&Self>, writer: &mut impl Write) -> io::Result<()> {
        match value {
            Some(change) if change.fault_margin > 0 => {
                (FAULT_MARGIN_TAG, change, change.fault_margin).serialize(writer)
            }
            _ => value.serialize(writer),
        }
    }

    pub(super) fn read_optional(reader: &mut impl Read) -> io::Result<Option<Self>> {
        let tag = u8::deserialize_reader(reader)?;
        if tag != FAULT_MARGIN_TAG {
            return Option::deserialize_reader(&mut [tag].as_slice().chain(reader));
        }
        let (change, fault_margin) = <(Self, NonZeroU32)>::deserialize_reader(reader)?;
        Ok(Some(Self {
            fault_margin: fault_margin.get(),
            ..change
        }))
    }

    /// The participants that must run beyond a quorum.
    pub fn get_fault_margin(&self) -> u32 {
        self.fault_margin
    }

    /// The participants that may be absent when the key is determined.
    pub fn get_max_absent_count(&self) -> usize {
        (self.get_threshold() - 1).saturating_sub(self.fault_margin as usize)
    }

    /// The number of the [`Change`] that started it.
    pub fn get_change_number(&self) -> u64 {
        self.change_number
    }

    /// The next validator set, in index order.
    pub fn get_participants(&self) -> &[Participant] {
        &self.participants
    }

    /// Iterates over the participants that have dealt, and so have caught up.
    pub fn iter_dealers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.dealings.iter().map(|posted| posted.pad.dealer)
    }

    fn get_threshold(&self) -> usize {
        Configuration::compute_max_faults(self.participants.len()) + 1
    }

    fn get_review_count(&self, participant: ValidatorIndex) -> usize {
        self.review_counts
            .get(&participant)
            .map_or(0, |count| *count as usize)
    }

    /// Returns what the owner of `secret_key` must still have executed. The result is deterministic,
    /// and a review takes about 6 ms a dealing at 100 validators.
    pub fn list_due_actions(
        &self,
        network_id: &Hash,
        secret_key: &SecretKey,
    ) -> Vec<ValidatorAction> {
        let public_key = secret_key.get_public_key();
        let Some(position) = self
            .participants
            .iter()
            .position(|participant| participant.public_key == public_key)
        else {
            return Vec::new();
        };
        let (own_index, change_number) = (self.participants[position].index, self.change_number);
        let derive_secrets = || {
            DealerSecrets::derive(
                network_id,
                change_number,
                own_index,
                secret_key,
                self.get_threshold(),
            )
        };
        let mut actions = Vec::new();
        match self
            .dealings
            .iter()
            .find(|posted| posted.pad.dealer == own_index)
        {
            None => actions.push(ValidatorAction::Deal {
                change_number,
                dealing: Arc::new(derive_secrets().build_dealing(&self.participants)),
            }),
            Some(posted) if !posted.accusers.is_empty() && !posted.is_disqualified => {
                let polynomial = derive_secrets().polynomial;
                let shares = posted
                    .accusers
                    .iter()
                    .map(|&accuser| (accuser, polynomial.compute_share(accuser)));
                actions.push(ValidatorAction::Reveal {
                    change_number,
                    shares: shares.collect(),
                });
            }
            Some(_) => {}
        }
        let unreviewed = &self.dealings[self.get_review_count(own_index)..];
        if !unreviewed.is_empty() && self.dealings.len() >= self.get_threshold() {
            let is_invalid = |posted: &&PostedDealing| {
                let share = posted
                    .pad
                    .decrypt_share(&posted.dealing.ciphertexts[position], secret_key);
                !(posted.dealing.decode_polynomial()).is_ok_and(|polynomial| {
                    polynomial.compute_public_share(own_index) == share.get_public_share()
                })
            };
            actions.push(ValidatorAction::Review {
                change_number,
                dealing_count: self.dealings.len() as u32,
                accused: unreviewed
                    .iter()
                    .filter(is_invalid)
                    .map(|posted| posted.pad.dealer)
                    .collect(),
            });
        }
        actions
    }

    /// Executes an action that the participant `sender` signed. A failure changes nothing.
    pub(super) fn execute_action(
        &mut self,
        sender: ValidatorIndex,
        action: ValidatorAction,
    ) -> Result<()> {
        match action {
            ValidatorAction::Deal {
                change_number,
                dealing,
            } if change_number == self.change_number => self.add_dealing(sender, dealing),
            ValidatorAction::Review {
                change_number,
                dealing_count,
                accused,
            } if change_number == self.change_number => {
                self.add_review(sender, dealing_count, &accused.into_iter().collect())
            }
            ValidatorAction::Reveal {
                change_number,
                shares,
            } if change_number == self.change_number => self.add_revealed_shares(sender, shares),
            _ => Err(Error::reject_field(
                "change_number",
                format_args!("expected {}", self.change_number),
            )),
        }
    }

    /// The reviewers decode the commitments, so execution need not.
    fn add_dealing(&mut self, dealer: ValidatorIndex, dealing: Arc<Dealing>) -> Result<()> {
        ensure!(
            self.iter_dealers().all(|other| other != dealer),
            "dealing",
            "validator {dealer} has already dealt"
        );
        let (threshold, participant_count) = (self.get_threshold(), self.participants.len());
        ensure!(
            dealing.commitments.len() == threshold
                && dealing.ciphertexts.len() == participant_count,
            "dealing",
            "expected {threshold} commitments and {participant_count} ciphertexts"
        );
        self.dealings.push(PostedDealing {
            pad: PadContext {
                change_number: self.change_number,
                dealer,
                ephemeral_key: dealing.ephemeral_key,
            },
            dealing,
            accusers: BTreeSet::new(),
            revealed_shares: BTreeMap::new(),
            is_disqualified: false,
        });
        Ok(())
    }

    fn add_review(
        &mut self,
        reviewer: ValidatorIndex,
        dealing_count: u32,
        accused: &BTreeSet<ValidatorIndex>,
    ) -> Result<()> {
        let range = self.get_review_count(reviewer)..dealing_count as usize;
        ensure!(
            !range.is_empty() && range.end <= self.dealings.len(),
            "dealing_count",
            "expected {}..={}, found {dealing_count}",
            range.start + 1,
            self.dealings.len()
        );
        for posted in self.dealings[range]
            .iter_mut()
            .filter(|posted| accused.contains(&posted.pad.dealer))
        {
            posted.accusers.insert(reviewer);
        }
        self.review_counts.insert(reviewer, dealing_count);
        Ok(())
    }

    fn add_revealed_shares(
        &mut self,
        dealer: ValidatorIndex,
        mut shares: Vec<(ValidatorIndex, CoinSecretShare)>,
    ) -> Result<()> {
        let posted = (self.dealings.iter_mut())
            .find(|posted| posted.pad.dealer == dealer && !posted.is_disqualified)
            .ok_or_else(|| {
                Error::reject_field("shares", format_args!("validator {dealer} has no dealing"))
            })?;
        shares.retain(|(recipient, _)| posted.accusers.contains(recipient));
        ensure!(
            (1..=posted.accusers.len()).contains(&shares.len()),
            "shares",
            "they do not answer open accusations"
        );
        posted.is_disqualified = !(posted.dealing.decode_polynomial())
            .is_ok_and(|polynomial| polynomial.verify_shares(&shares));
        if !posted.is_disqualified {
            posted.revealed_shares.extend(shares);
            posted
                .accusers
                .retain(|accuser| !posted.revealed_shares.contains_key(accuser));
        }
        Ok(())
    }

    /// Returns the next validator set and its shares, if the key is determined. `current` has the
    /// locations of the validators that stay.
    pub(super) fn compute_result(
        &self,
        current: &[ValidatorInfo],
    ) -> Option<(ValidatorSet, EncryptedShares)> {
        let threshold = self.get_threshold();
        let qualified =
            (self.dealings.iter().zip(1..)).filter(|(posted, _)| posted.accusers.is_empty());
        let (chosen, positions): (Vec<_>, Vec<u32>) = qualified.take(threshold).unzip();
        let required_count = positions.get(threshold - 1)?;
        let reviewer_count = self
            .review_counts
            .values()
            .filter(|count| *count >= required_count)
            .count();
        if reviewer_count + self.get_max_absent_count() < self.participants.len() {
            return None;
        }
        let commitments = chosen.iter().map(|posted| &posted.dealing.commitments[..]);
        let polynomial = PublicPolynomial::sum_reviewed_commitments(commitments, threshold)?;
        let build_validator = |(position, participant): (usize, &Participant)| {
            let staying = current
                .iter()
                .find(|validator| validator.index == participant.index);
            let Participant {
                index,
                public_key,
                region,
                address,
            } = staying.map_or_else(|| participant.clone(), Participant::from);
            let get_term = |posted: &&PostedDealing| {
                posted
                    .revealed_shares
                    .get(&index)
                    .unwrap_or(&posted.dealing.ciphertexts[position])
                    .clone()
            };
            let unpadded = chosen
                .iter()
                .filter(|posted| posted.revealed_shares.contains_key(&index));
            let share = EncryptedShare {
                validator: index,
                sum: chosen.iter().map(get_term).sum(),
                unpadded_dealers: unpadded.map(|posted| posted.pad.dealer).collect(),
            };
            let coin_public_share = polynomial.compute_public_share(index);
            (
                ValidatorInfo {
                    index,
                    public_key,
                    governance_key: staying.and_then(|validator| validator.governance_key),
                    region,
                    address,
                    coin_public_share,
                },
                share,
            )
        };
        let (validators, shares) = self
            .participants
            .iter()
            .enumerate()
            .map(build_validator)
            .unzip();
        let (coin_public_key, pads) = (
            polynomial.get_public_key(),
            chosen.iter().map(|posted| posted.pad).collect(),
        );
        Some((
            ValidatorSet {
                coin_public_key,
                validators,
            },
            EncryptedShares {
                coin_public_key,
                pads,
                shares,
            },
        ))
    }
}
