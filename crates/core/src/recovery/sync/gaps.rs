//! Assigns the stores' gaps to concurrent fills, and paces the restoration of blocks (R12).

use delmora_types::size_limits::get_max_finalized_block_bytes;
use delmora_types::{FinalizedBlock, Gap, GapContent, Slot};

use super::download::WindowLimits;
use super::gap_fill::{GapFill, get_gap_rules};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::{Action, Event, Restoration};

/// About a megabyte each: twice the bandwidth-delay product of 1 Gbit/s and 200 ms.
const KEY_LIST_WINDOW: WindowLimits = WindowLimits::from_piece_count(56);
const BLOCK_WINDOW: WindowLimits = WindowLimits::from_piece_count(5);
/// For records of the permanent log while the index is complete, and the validator serves clients.
const BACKGROUND_RECORD_WINDOW: WindowLimits = WindowLimits::from_piece_count(2);
/// Several gaps are filled at once, so that one which no peer can supply does not block the others.
const BLOCK_FILL_COUNT: usize = 4;
/// Old blocks take a quarter of a 1 Gbit/s link, and almost none of it while the validator catches up.
const BLOCK_BYTES_PER_MS: usize = 32_000;
const CATCH_UP_BLOCK_BYTES_PER_MS: usize = 2_000;
/// The least that a block is charged, which bounds the rate of certificate checks.
const MIN_CHARGED_BLOCK_BYTES: usize = 64_000;

/// Returns the most that downloaded key lists or permanent records take. A decoded update has 56
/// bytes for its 36 on the wire, and the list of one slot is at most 1.2 times its block.
pub fn get_max_key_list_bytes(max_block_bytes: usize) -> usize {
    (KEY_LIST_WINDOW.get_max_buffered_bytes()).max(max_block_bytes * 6 / 5) * 56 / 36
}

/// Returns the most that downloaded old blocks take.
pub fn get_max_block_restoration_bytes(max_block_bytes: usize) -> usize {
    let block_bytes = get_max_finalized_block_bytes(max_block_bytes);
    BLOCK_FILL_COUNT * BLOCK_WINDOW.get_max_buffered_bytes().max(block_bytes)
}

/// Returns the time after the restoration of `blocks` in which no further ones are restored.
pub fn get_restoration_pause_ms(blocks: &[FinalizedBlock], is_catching_up: bool) -> u64 {
    let charged_bytes: usize = (blocks.iter())
        .map(|finalized| finalized.block.get_byte_size().max(MIN_CHARGED_BLOCK_BYTES))
        .sum();
    let bytes_per_ms = match is_catching_up {
        true => CATCH_UP_BLOCK_BYTES_PER_MS,
        false => BLOCK_BYTES_PER_MS,
    };
    (charged_bytes / bytes_per_ms) as u64
}

pub(crate) struct Gaps {
    /// Fetches the key lists and then the permanent log, with one memory limit and one ranking of the peers.
    index_fill: GapFill,
    block_fills: Vec<GapFill>,
    /// An [`Action::Restore`] awaits its result.
    is_restoring: bool,
    next_block_restoration_ms: u64,
    pub missing_key_list_count: u64,
    /// The slot of the last installed state, whose gaps no earlier report has.
    pub installed_slot: Slot,
}

impl Gaps {
    pub(super) fn new(mut create_seed: impl FnMut() -> u64) -> Self {
        Self {
            index_fill: GapFill::new(create_seed(), KEY_LIST_WINDOW),
            block_fills: (0..BLOCK_FILL_COUNT)
                .map(|_| GapFill::new(create_seed(), BLOCK_WINDOW))
                .collect(),
            is_restoring: false,
            next_block_restoration_ms: 0,
            missing_key_list_count: 0,
            installed_slot: Slot(0),
        }
    }

    pub(super) fn iter_fills(&mut self) -> impl Iterator<Item = &mut GapFill> {
        std::iter::once(&mut self.index_fill).chain(&mut self.block_fills)
    }

    pub fn finish_restoration(&mut self) {
        self.is_restoring = false;
    }

    /// Takes the stores' current gaps. A list that may precede the running restoration is ignored.
    pub fn handle_gaps(&mut self, context: &Context, gaps: &[Gap]) {
        if self.is_restoring {
            return;
        }
        let select_gaps = |is_selected: fn(GapContent) -> bool| {
            Vec::from_iter(gaps.iter().copied().filter(|gap| is_selected(gap.content)))
        };
        let is_index_content = |content| {
            matches!(
                content,
                GapContent::KeyLists { .. } | GapContent::LoggedEntries
            )
        };
        self.missing_key_list_count = (select_gaps(is_index_content).iter())
            .map(|gap| gap.last.0 - gap.first.0 + 1)
            .sum();
        let index_gaps = get_gap_rules(context).select_index_gaps(gaps);
        let limits = match self.missing_key_list_count {
            0 => BACKGROUND_RECORD_WINDOW,
            _ => KEY_LIST_WINDOW,
        };
        if !index_gaps.is_empty() {
            self.index_fill.download.set_limits(limits);
        }
        assign_gaps(std::slice::from_mut(&mut self.index_fill), &index_gaps);
        assign_gaps(
            &mut self.block_fills,
            &select_gaps(|content| content == GapContent::Blocks),
        );
    }

    pub(super) fn fill_gaps(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        is_catching_up: bool,
    ) {
        if !self.is_restoring
            && let Some(restoration) = (self.take_blocks(context, outbox, is_catching_up))
                .or_else(|| self.index_fill.take_restoration(context, outbox))
        {
            self.is_restoring = true;
            outbox.emit_action(Action::Restore(restoration));
        }
        self.iter_fills()
            .for_each(|fill| fill.send_requests(context, outbox));
    }

    fn take_blocks(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        is_catching_up: bool,
    ) -> Option<Restoration> {
        let now_ms = context.now.monotonic_ms;
        if now_ms < self.next_block_restoration_ms {
            outbox
                .timers
                .advance_timer(Timer::Download, self.next_block_restoration_ms);
            return None;
        }
        let (index, restoration) = (self.block_fills.iter_mut().enumerate())
            .find_map(|(index, fill)| Some((index, fill.take_restoration(context, outbox)?)))?;
        self.block_fills.rotate_left(index + 1);
        if let Restoration::Blocks(blocks) = &restoration {
            (blocks.iter()).for_each(|_| outbox.count_event(Event::BlockRepaired));
            self.next_block_restoration_ms =
                now_ms + get_restoration_pause_ms(blocks, is_catching_up);
        }
        Some(restoration)
    }
}

/// Stops the fills whose gap has changed, and gives each idle fill the first gap that has none.
fn assign_gaps(fills: &mut [GapFill], gaps: &[Gap]) {
    for fill in fills
        .iter_mut()
        .filter(|fill| !gaps.iter().any(|gap| fill.is_filling(gap)))
    {
        fill.stop_filling();
    }
    for gap in gaps {
        if let Some(fill) = fills.iter_mut().find(|fill| fill.is_filling(gap)) {
            fill.adopt_chain_hash(gap);
        } else if let Some(fill) = fills.iter_mut().find(|fill| fill.remainder.is_none()) {
            fill.start_filling(*gap);
        }
    }
}
