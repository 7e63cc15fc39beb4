//! The salts that keep a member from testing guesses about other members' transfers against a
//! slot's commitment. They exist from protocol version 3 on.

use std::io::{self, Read, Write};

use crate::governance::GovernanceRecord;
use crate::{Batch, Block, Hash, codec};

/// No list is this long.
const SALT_MARKER: [u8; 4] = [0xff; 4];

impl Block {
    /// Returns the hash of one signature for each run of transfers with one debtor. No statement or
    /// receipt holds another member's signature, so only the block's sole debtor can compute it.
    pub fn compute_salt(&self) -> Hash {
        let (mut signatures, mut previous_debtor) = (Vec::new(), None);
        for batch in self.get_batches() {
            for (debtor, range) in batch.iter_member_ranges() {
                if previous_debtor.replace(debtor) != Some(debtor) {
                    let transfer = batch.get_transfer(range.start);
                    signatures.push(transfer.expect("a range is not empty").get_signature().0);
                }
            }
        }
        Hash::compute_in_domain("delmora/v3/block-salt", &[signatures.as_flattened()])
    }

    /// Returns `salt` combined with each record of the settlement agent, valid or not. No member
    /// receives their signatures, so the seed is secret from the first slot that sets a cap.
    pub(crate) fn mix_agent_records(&self, salt: Hash) -> Hash {
        (self.get_batches().iter().filter_map(Batch::get_record))
            .filter(|record| GovernanceRecord::is_agent_record(record))
            .fold(salt, |salt, record| {
                Hash::compute_in_domain("delmora/v4/record-salt", &[&salt.0, record])
            })
    }
}

/// Writes `salt` ahead of a list. `None` takes no bytes, which yields the encoding of protocol version 2.
pub fn write_salt_prefix<W: Write>(salt: Option<Hash>, writer: &mut W) -> io::Result<()> {
    codec::write_marked(SALT_MARKER, salt.as_ref(), writer)
}

/// Reads what [`write_salt_prefix`] wrote. The returned reader continues with the list.
pub fn read_salt_prefix<R: Read>(reader: &mut R) -> io::Result<(Option<Hash>, impl Read)> {
    codec::read_marked(SALT_MARKER, reader)
}
