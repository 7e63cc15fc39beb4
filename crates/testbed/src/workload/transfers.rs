//! The contents of generated transfers.

use delmora_types::{MemberId, TransferBody, TransferRef};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::plan::{IdFormat, LoadPlan, MIN_TRANSFER_BYTES};

const TAG_PREFIX: &str = "LG";
const TAG_FIELD_DIGITS: usize = 13;
const CREDITOR_ACCOUNT_BYTES: usize = 22;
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
        let mut account = String::with_capacity(TAG_PREFIX.len() + 2 * TAG_FIELD_DIGITS);
        account.push_str(TAG_PREFIX);
        // `format!` would be the largest cost of a generated body.
        for field in [self.run_id, self.sequence] {
            let digits = (0..TAG_FIELD_DIGITS)
                .rev()
                .map(|index| field >> (4 * index) & 15);
            account.extend(digits.map(|digit| char::from(b"0123456789abcdef"[digit as usize])));
        }
        account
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

/// Returns `length` random characters, each one of the `count` from `first` on. `count` is a power of two.
fn generate_text(rng: &mut impl Rng, length: usize, first: u8, count: u8) -> String {
    let mut bytes = vec![0; length];
    rng.fill_bytes(&mut bytes);
    bytes
        .iter_mut()
        .for_each(|byte| *byte = first + (*byte & (count - 1)));
    String::from_utf8(bytes).expect("the characters are ASCII")
}

/// Builds the body of `arrival`, and for some arrivals another body with the same id. They depend
/// only on the arguments, so a bank builds them again instead of keeping them.
pub(crate) fn build_bodies(
    plan: &LoadPlan,
    arrival: Arrival,
) -> (TransferBody, Option<TransferBody>) {
    let Arrival {
        bank,
        sequence,
        offset_us,
    } = arrival;
    // Each arrival of a run has another seed.
    let run_seed =
        SmallRng::seed_from_u64(plan.seed.rotate_left(32) ^ plan.start_time_ms).random::<u64>();
    let mut rng = SmallRng::seed_from_u64(run_seed ^ (u64::from(bank) << 40 | sequence));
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
        creditor_account: generate_text(&mut rng, CREDITOR_ACCOUNT_BYTES, b'0', 8),
        remittance: generate_text(&mut rng, remittance_bytes, b'A', 16),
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
    (body, conflicting)
}

#[cfg(test)]
mod tests {
    use delmora_types::Transfer;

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
        build_bodies(&plan, arrival)
            .0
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
