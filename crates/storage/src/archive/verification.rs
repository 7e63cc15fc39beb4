//! Reads every block once after a change of the validator set, so that no validator retires while a
//! successor has damage that it has not found (G5).

use delmora_types::{CoinPublicKey, Slot};

use super::segment::Segment;
use super::{Archive, Verification};
use crate::checksum::{decode_seeded, encode_seeded};
use crate::{OpenMode, Result};

const FILE_NAME: &str = "v1.verification";
/// They bound a step, and so the delay of a shutdown.
const MAX_STEP_SLOT_COUNT: usize = 256;
const MAX_STEP_BYTES: u64 = 64 << 20;

impl Archive {
    /// Returns how many slots the pass for the set with `coin_public_key` has yet to read, or `None`
    /// before its first step in this process.
    pub fn count_unverified_slots(&self, coin_public_key: CoinPublicKey) -> Option<u64> {
        let pass = self.state.lock().verification?;
        (pass.coin_public_key == coin_public_key).then_some(pass.next_slot.0)
    }

    /// Starts or continues the pass for the set with `coin_public_key`. It waits at a damaged or
    /// missing slot until that is restored. Returns whether the next step is due at once.
    pub fn verify_blocks(&self, coin_public_key: CoinPublicKey) -> Result<bool> {
        let current = self.state.lock().verification;
        let previous = current.map_or_else(|| self.load_verification(), |pass| Ok(Some(pass)))?;
        let mut pass = previous
            .filter(|pass| pass.coin_public_key == coin_public_key)
            .unwrap_or(Verification {
                coin_public_key,
                next_slot: Slot(u64::MAX),
            });
        // A new pass starts at the last slot. So does one whose file is newer than the catalog.
        pass.next_slot = pass.next_slot.min(self.get_last_slot());
        let result = self.read_next_blocks(&mut pass.next_slot);
        self.state.lock().verification = Some(pass);
        if previous != Some(pass) {
            let content = encode_seeded(&pass, self.reader.layout.compute_seed(FILE_NAME));
            self.reader.directory.replace_file(FILE_NAME, &content)?;
        }
        result
    }

    /// Returns whether a limit of the step ended the reads.
    fn read_next_blocks(&self, next_slot: &mut Slot) -> Result<bool> {
        let mut read_bytes = 0;
        for _ in 0..MAX_STEP_SLOT_COUNT {
            if *next_slot == Slot(0) {
                return Ok(false);
            }
            let Some(record) = self.find_slot(*next_slot, Segment::read_record)? else {
                return Ok(false);
            };
            *next_slot = next_slot.saturating_sub(1);
            read_bytes += record.get_batch_bytes();
            if read_bytes >= MAX_STEP_BYTES {
                break;
            }
        }
        Ok(true)
    }

    fn load_verification(&self) -> Result<Option<Verification>> {
        let Some(file) = self.reader.directory.find_file(FILE_NAME, OpenMode::Read)? else {
            return Ok(None);
        };
        let seed = self.reader.layout.compute_seed(FILE_NAME);
        Ok(decode_seeded(&file.read_all()?, seed))
    }
}
