//! The JSON of a block in parts, since the whole takes up to twenty times the block's size.

use super::{BlockJson, SkippedJson};
use crate::{FinalizedBlock, Outcome};

/// The two lists in the JSON of a block without transfers. No other field can contain this text.
const EMPTY_LISTS: &str = r#""transfers":[],"skipped":[]"#;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Section {
    #[default]
    Head,
    Applied,
    Skipped,
    Tail,
    End,
}

/// A position in the JSON line of a block. The default is its start. It borrows nothing, so a slow
/// reader need not keep the block in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockJsonCursor {
    section: Section,
    /// The block index at which the section continues.
    transfer_index: usize,
    needs_comma: bool,
}

impl BlockJsonCursor {
    /// Returns whether the whole line was encoded.
    pub fn is_at_end(&self) -> bool {
        self.section == Section::End
    }

    /// Advances by appending to `output`, until that has `min_bytes` or the line ends.
    pub fn append_part(&mut self, block: &FinalizedBlock, min_bytes: usize, output: &mut Vec<u8>) {
        while output.len() < min_bytes {
            let current_section = self.section;
            let (text, section) = match current_section {
                Section::Head => {
                    output.extend(encode_other_fields(block).0.as_bytes());
                    (r#""transfers":["#, Section::Applied)
                }
                Section::Applied | Section::Skipped
                    if !self.append_list(block, min_bytes, output) =>
                {
                    return;
                }
                Section::Applied => (r#"],"skipped":["#, Section::Skipped),
                Section::Skipped => ("]", Section::Tail),
                Section::Tail => {
                    output.extend(encode_other_fields(block).1.as_bytes());
                    ("\n", Section::End)
                }
                Section::End => return,
            };
            output.extend(text.as_bytes());
            *self = Self {
                section,
                ..Self::default()
            };
        }
    }

    /// Returns whether it has reached the end of the section's list.
    fn append_list(
        &mut self,
        block: &FinalizedBlock,
        min_bytes: usize,
        output: &mut Vec<u8>,
    ) -> bool {
        let mut end_index = 0;
        for batch in block.block.get_batches() {
            let first_index = end_index;
            end_index += batch.get_transfer_count();
            for index in self.transfer_index..end_index {
                if output.len() >= min_bytes {
                    return false;
                }
                self.transfer_index = index + 1;
                let reason = block.outcomes[index];
                if (reason == Outcome::Applied) != (self.section == Section::Applied) {
                    continue;
                }
                if std::mem::replace(&mut self.needs_comma, true) {
                    output.push(b',');
                }
                let transfer = batch.get_transfer(index - first_index);
                let transfer = transfer.expect("the index is below the batch's count");
                let skipped = SkippedJson {
                    index,
                    reason,
                    transfer,
                };
                match reason {
                    Outcome::Applied => serde_json::to_writer(&mut *output, &transfer),
                    _ => serde_json::to_writer(&mut *output, &skipped),
                }
                .expect("transfers serialize to JSON");
            }
        }
        true
    }
}

/// Returns the JSON before and after the two lists of transfers.
fn encode_other_fields(block: &FinalizedBlock) -> (String, String) {
    let json = BlockJson::from_block_without_transfers(block);
    let text = serde_json::to_string(&json).expect("blocks serialize to JSON");
    let (head, tail) = text.split_once(EMPTY_LISTS).expect("both lists are empty");
    (head.to_owned(), tail.to_owned())
}
