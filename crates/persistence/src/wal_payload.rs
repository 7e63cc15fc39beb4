//! WAL payloads: a record of the core, or the location of a batch in the archive.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_core::{LogEntry, Record};
use delmora_storage::{BatchStager, StagedBatch};
use delmora_types::Slot;

/// Stands for [`Record::Batch`]. The core's tags count up from 0.
const STAGED_BATCH_TAG: u8 = 128;

#[expect(clippy::large_enum_variant, reason = "one value exists at a time")]
pub(crate) enum Payload {
    Record(Record),
    StagedBatch(StagedBatch, Slot),
}

impl Payload {
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Record(record) => record.serialize(bytes),
            Self::StagedBatch(staged, slot) => (STAGED_BATCH_TAG, staged, slot).serialize(bytes),
        }
        .expect("records are encodable");
    }

    pub fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        match bytes {
            [STAGED_BATCH_TAG, content @ ..] => {
                let (staged, slot) = BorshDeserialize::try_from_slice(content)?;
                Ok(Self::StagedBatch(staged, slot))
            }
            _ => borsh::from_slice(bytes).map(Self::Record),
        }
    }
}

/// Returns each entry's `retain_through` and payload. A batch becomes its location only after the
/// archive has fsynced it, so a durable payload never refers to a torn write.
pub(crate) fn build_payloads(
    entries: Vec<LogEntry>,
    stager: Option<&mut BatchStager>,
) -> impl Iterator<Item = (Slot, Payload)> + use<> {
    let (batches, slots): (Vec<_>, Vec<Slot>) = (entries.iter())
        .filter_map(|entry| match &entry.record {
            Record::Batch(batch, slot) => Some((batch, *slot)),
            _ => None,
        })
        .unzip();
    let locations =
        stager.and_then(|stager| stager.stage_batches(&batches, slots.into_iter().max()?));
    let mut locations = locations.into_iter().flatten();
    entries.into_iter().map(move |entry| {
        let payload = match entry.record {
            Record::Batch(_, slot) if let Some(staged) = locations.next() => {
                Payload::StagedBatch(staged, slot)
            }
            record => Payload::Record(record),
        };
        (entry.retain_through, payload)
    })
}

#[cfg(test)]
mod tests {
    use delmora_core::message::*;
    use delmora_core::{FloorOverride, OverrideStatus, RejoinState};
    use delmora_types::*;

    use super::*;

    /// Returns a record of each kind, in tag order. Adjacent fields have different values.
    fn build_records() -> Vec<Record> {
        let (slot, view, validator) = (Slot(1), View(2), ValidatorIndex(3));
        let (signature, coin) = (Signature([4; 64]), Coin([5; 48]));
        let body = TransferBody {
            creditor_member: MemberId(6),
            amount_minor: 7,
            currency: "EUR".into(),
            ..TransferBody::default()
        };
        let transfers = vec![body.with_signature(signature).unwrap()];
        let batch = Batch::from_transfers(&transfers).unwrap();
        let manifest =
            Manifest::new(slot, validator, 8, Hash([9; 32]), vec![batch.get_digest()]).unwrap();
        let signatures = SignatureSet::from_iter([(validator, signature)]);
        let certify = |kind| Certificate {
            statement: Statement {
                slot,
                view,
                kind,
                block_hash: manifest.get_block_hash(),
            },
            signatures: signatures.clone(),
        };
        let prepared = certify(VoteKind::Prepare(validator));
        let lock = Some(Lock {
            certificate: prepared.clone(),
            coin: Some(coin),
        });
        let entry = TimeoutCertificate {
            slot,
            view,
            groups: vec![(Some(View(1)), signatures.clone())],
            lock: lock.clone(),
            coins: vec![coin],
        };
        let committed = certify(VoteKind::Commit);
        let position = Position {
            signing_floor: Slot(10),
            wal_sequence: 11,
        };
        vec![
            Record::Submitted(delmora_mempool::Run::from_transfers(&transfers)),
            Record::Batch(batch, slot),
            Record::Manifest(manifest.clone()),
            Record::Proposal(Box::new(Proposal {
                manifest: manifest.clone(),
                justification: Some(entry.clone()),
                signature,
            })),
            Record::Vote(Vote {
                statement: committed.statement,
                signature,
            }),
            Record::Timeout(Timeout {
                slot,
                view,
                lock,
                coin: None,
                signature,
            }),
            Record::PrepareCertificate(prepared),
            Record::Entry(entry),
            Record::Decision(Decision {
                certificate: certify(VoteKind::Lock(validator)),
                coin,
            }),
            Record::Commit(committed.to_commit_certificate().unwrap()),
            Record::Rejoin(RejoinState {
                position,
                is_state_lost: true,
                is_floor_overridden: false,
                pruned_through: Slot(12),
            }),
            Record::PeerWatermarks(vec![(
                validator,
                Watermark {
                    position,
                    signature,
                },
            )]),
        ]
    }

    #[test]
    fn the_encoding_of_an_override_is_unchanged() {
        let record = Record::Override(FloorOverride {
            slot: Slot(1),
            time_ms: 2,
            status: OverrideStatus::Disputed,
        });
        let mut encoding = Vec::new();
        Payload::Record(record).encode(&mut encoding);
        assert_eq!(
            encoding,
            [12, 0, 0, 0, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 0, 0, 0, 1]
        );
    }

    #[test]
    fn the_encoding_of_a_reservation_is_unchanged() {
        let (slot, view) = (Slot(1), View(2));
        let mut encoding = Vec::new();
        Payload::Record(Record::Reservation { slot, view }).encode(&mut encoding);
        assert_eq!(encoding, [13, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 2]);
    }

    /// The sample data directories lack the records of a fallback, so every kind is pinned here.
    #[test]
    fn version_1_encodings_are_unchanged() {
        let mut encodings = Vec::new();
        for (tag, record) in build_records().into_iter().enumerate() {
            let start = encodings.len();
            Payload::Record(record.clone()).encode(&mut encodings);
            assert_eq!(usize::from(encodings[start]), tag);
            let decoded = Payload::decode(&encodings[start..]);
            assert!(matches!(decoded, Ok(Payload::Record(decoded)) if decoded == record));
        }
        assert_eq!(
            Hash::compute(&[&encodings]).to_string(),
            "3c581c6cd62ce91236c84584c70d6e7cab29819fc088419ed28444db116413ec"
        );
    }
}
