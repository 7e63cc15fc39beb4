//! The contents of generated transfers.

use anyhow::Result;
use delmora_types::{Hash, MemberId, SecretKey, Transfer, TransferBody, TransferRef};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::plan::{IdFormat, LoadPlan, MIN_TRANSFER_BYTES, Signing};

const TAG_PREFIX: &str = "LG";
const TAG_FIELD_DIGITS: usize = 13;
/// Set in the `run_id` of a body that reuses the id of the transfer with its sequence number.
pub(crate) const CONFLICTING_RUN_BIT: u64 = 1 << 48;

/// Identifies a generated transfer of a bank. It is stored as the debtor account, so that an
/// auditor recognizes the transfer from the block alone, whatever its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TransferTag {
    /// [`LoadPlan::start_time_ms`].
    pub run_id: u64,
    /// The index among the bank's arrivals.
    pub sequence: u64,
}

impl TransferTag {
    fn format_account(self) -> String {
        format!(
            "{TAG_PREFIX}{:0width$x}{:0width$x}",
            self.run_id,
            self.sequence,
            width = TAG_FIELD_DIGITS
        )
    }

    /// Returns the tag of a generated transfer, or `None` for any other transfer.
    pub fn from_transfer(transfer: TransferRef<'_>) -> Option<Self> {
        let (run_id, sequence) = transfer
            .get_debtor_account()
            .strip_prefix(TAG_PREFIX)?
            .split_at_checked(TAG_FIELD_DIGITS)?;
        let parse_field = |text: &str| {
            u64::from_str_radix(text, 16)
                .ok()
                .filter(|_| text.len() == TAG_FIELD_DIGITS)
        };
        Some(Self {
            run_id: parse_field(run_id)?,
            sequence: parse_field(sequence)?,
        })
    }
}

/// One scheduled transfer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub bank: u32,
    pub sequence: u64,
    /// Time since the start of the load.
    pub offset_us: u64,
}

/// What a bank passes to its client.
pub(crate) enum Submission {
    Signed(Transfer),
    /// The client signs it, in a bundle.
    Unsigned(TransferBody, SecretKey),
}

impl Submission {
    pub fn to_body(&self) -> TransferBody {
        match self {
            Self::Signed(transfer) => transfer.as_ref().to_body(),
            Self::Unsigned(body, _) => body.clone(),
        }
    }
}

/// The bodies of one arrival.
pub(crate) struct GeneratedTransfer {
    pub arrival: Arrival,
    pub transfer: Submission,
    /// Another body with the same id.
    pub conflicting: Option<Submission>,
}

/// Builds the transfer of `arrival`. It depends only on its arguments.
pub(crate) fn build_transfer(
    plan: &LoadPlan,
    network_id: &Hash,
    secret_key: &SecretKey,
    arrival: Arrival,
) -> Result<GeneratedTransfer> {
    let Arrival {
        bank,
        sequence,
        offset_us,
    } = arrival;
    let seed_words = [plan.seed, plan.start_time_ms, bank.into(), sequence].map(u64::to_le_bytes);
    let mut rng = ChaCha8Rng::from_seed(std::array::from_fn(|index| {
        seed_words[index / 8][index % 8]
    }));
    let arrival_ms = plan.start_time_ms + offset_us / 1000;
    let id = match plan.workload.id_format {
        IdFormat::UuidV7 => uuid::Builder::from_unix_timestamp_millis(arrival_ms, &rng.random()),
        IdFormat::Random => uuid::Builder::from_random_bytes(rng.random()),
    };
    let bank_count = plan.workload.banks;
    let remittance_bytes = plan.workload.transfer_bytes.sample_size(&mut rng) - MIN_TRANSFER_BYTES;
    let body = TransferBody {
        debtor_member: MemberId(bank),
        id: id.into_uuid().into_bytes(),
        creditor_member: MemberId((bank + rng.random_range(1..bank_count)) % bank_count),
        amount_minor: rng.random_range(1..10_000_000),
        currency: "EUR".into(),
        expires_at_ms: arrival_ms + plan.validity_ms,
        debtor_account: TransferTag {
            run_id: plan.start_time_ms,
            sequence,
        }
        .format_account(),
        creditor_account: format!("DE{:020}", rng.random::<u64>()),
        remittance: (&mut rng)
            .sample_iter(rand::distr::Alphanumeric)
            .take(remittance_bytes)
            .map(char::from)
            .collect(),
    };
    let conflicting = rng
        .random_bool(plan.workload.conflict_percent / 100.0)
        .then(|| TransferBody {
            amount_minor: body.amount_minor + 1,
            debtor_account: TransferTag {
                run_id: plan.start_time_ms | CONFLICTING_RUN_BIT,
                sequence,
            }
            .format_account(),
            ..body.clone()
        });
    let build_submission = |body: TransferBody| match plan.workload.signing {
        Signing::Single => body.sign(network_id, secret_key).map(Submission::Signed),
        Signing::Bundle => Ok(Submission::Unsigned(body, secret_key.clone())),
    };
    Ok(GeneratedTransfer {
        arrival,
        transfer: build_submission(body)?,
        conflicting: conflicting.map(build_submission).transpose()?,
    })
}

#[cfg(test)]
mod tests {
    use super::super::plan::{MAX_TRANSFER_BYTES, TransferSizes, Workload};
    use super::*;

    const START_TIME_MS: u64 = 1_800_000_000_000;

    fn build_sample(workload: Workload) -> Transfer {
        let plan = LoadPlan {
            workload,
            seed: 1,
            start_time_ms: START_TIME_MS,
            warmup_ms: 0,
            duration_ms: 1,
            validity_ms: 1000,
            surges: Vec::new(),
            banks: vec![3],
        };
        let arrival = Arrival {
            bank: 3,
            sequence: 77,
            offset_us: 5000,
        };
        build_transfer(
            &plan,
            &Hash([1; 32]),
            &SecretKey::from_seed([2; 32]),
            arrival,
        )
        .unwrap()
        .transfer
        .to_body()
        .with_signature(delmora_types::Signature([0; 64]))
        .unwrap()
    }

    #[test]
    fn transfers_have_exactly_the_stated_size_and_their_tag() {
        for byte_size in [MIN_TRANSFER_BYTES, 200, MAX_TRANSFER_BYTES] {
            let transfer = build_sample(Workload {
                transfer_bytes: TransferSizes::from_constant(byte_size),
                ..Workload::default()
            });
            assert_eq!(transfer.as_bytes().len(), byte_size);
            assert_eq!(transfer.as_ref().get_expires_at_ms(), START_TIME_MS + 1005);
            assert_eq!(
                TransferTag::from_transfer(transfer.as_ref()),
                Some(TransferTag {
                    run_id: START_TIME_MS,
                    sequence: 77
                })
            );
        }
    }

    #[test]
    fn ids_are_uuid_v7_of_the_arrival_time_or_uuid_v4() {
        let build_id = |id_format| {
            uuid::Uuid::from_bytes(
                build_sample(Workload {
                    id_format,
                    ..Workload::default()
                })
                .as_ref()
                .get_id(),
            )
        };
        let timestamp = build_id(IdFormat::UuidV7).get_timestamp().unwrap();
        assert_eq!(timestamp.to_unix(), (START_TIME_MS / 1000, 5_000_000));
        assert_eq!(build_id(IdFormat::Random).get_version_num(), 4);
    }
}
