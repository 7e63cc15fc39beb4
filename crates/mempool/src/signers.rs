//! Which of its member's keys has signed each transfer of a run. A retirement then drops exactly the
//! transfers of the retired key, without another verification.

use delmora_types::{Configuration, MemberId, PublicKey, TransferRef};

use crate::Selection;

/// A member has at most two keys. A transfer in neither selection is not verified yet.
#[derive(Clone)]
pub(crate) struct Signers {
    current: (PublicKey, Selection),
    previous: Option<Box<(PublicKey, Selection)>>,
}

impl Signers {
    /// The transfers of `member` in `valid` are valid under `configuration`. It verifies signatures only
    /// while their member has two keys.
    pub fn new<'a>(
        member: MemberId,
        get_transfer: impl Fn(usize) -> TransferRef<'a>,
        valid: Selection,
        configuration: &Configuration,
    ) -> Option<Self> {
        let member = configuration.find_member(member)?;
        let (mut current, mut previous) = (valid, None);
        if let Some(previous_key) = member.previous_key {
            let indexes = Vec::from_iter(valid.iter());
            let transfers = Vec::from_iter(indexes.iter().map(|index| get_transfer(*index)));
            for position in configuration.list_previous_key_transfers(&transfers) {
                current.remove(indexes[position]);
            }
            previous = Some(Box::new((previous_key, valid - current)));
        }
        Some(Self {
            current: (member.public_key, current),
            previous,
        })
    }

    pub fn find_key(&self, index: usize) -> Option<PublicKey> {
        let mut groups = std::iter::once(&self.current).chain(self.previous.as_deref());
        groups.find_map(|(key, selection)| selection.contains(index).then_some(*key))
    }

    pub fn select_previous_key(&self) -> Selection {
        (self.previous.as_deref()).map_or_else(Selection::default, |(_, selection)| *selection)
    }

    /// Returns the signers of a run that has only the transfers in `kept`.
    pub fn extract_selection(&self, kept: Selection) -> Self {
        let renumber = |&(key, selection): &(PublicKey, Selection)| {
            let mut renumbered = Selection::default();
            (kept.iter().enumerate())
                .filter(|(_, index)| selection.contains(*index))
                .for_each(|(position, _)| renumbered.insert(position));
            (key, renumbered)
        };
        Self {
            current: renumber(&self.current),
            previous: self.previous.as_deref().map(renumber).map(Box::new),
        }
    }
}
