//! One configuration with its verifier, and the roles that follow from it: coin winners and regions.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use delmora_types::{Batch, Coin, Configuration, Hash, ValidatorIndex, Verifier, View};

/// The validators of one configuration.
#[derive(Clone)]
pub struct Committee {
    configuration: Configuration,
    pub verifier: Arc<dyn Verifier>,
    regions: Vec<Vec<ValidatorIndex>>,
}

impl Deref for Committee {
    type Target = Configuration;

    fn deref(&self) -> &Configuration {
        &self.configuration
    }
}

impl fmt::Debug for Committee {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Committee({})", self.get_number())
    }
}

impl Committee {
    /// `verifier` may be that of any configuration.
    pub fn new(configuration: &Configuration, verifier: &dyn Verifier) -> Self {
        Self {
            configuration: configuration.clone(),
            verifier: verifier.bind_configuration(configuration),
            regions: configuration.list_regions(),
        }
    }

    /// S2: returns whether `batch` is valid here, given that it is valid under `verified`.
    pub(crate) fn accepts_batch(&self, batch: &Batch, verified: &Configuration) -> bool {
        self.get_number() == verified.get_number()
            || batch
                .iter()
                .all(|transfer| self.accepts_transfer(transfer, verified))
    }

    /// Returns whether this release implements the protocol version.
    pub fn is_supported(&self) -> bool {
        self.get_protocol_version() <= Configuration::MAX_PROTOCOL_VERSION
    }

    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.get_validators()
            .iter()
            .map(|validator| validator.index)
    }

    /// Returns whether `view` is view 0 or a backup view.
    pub fn is_leader_view(&self, view: View) -> bool {
        view.0 <= self.get_parameters().backup_views
    }

    /// Returns the proposer that `coin` elects (C3). The modulo bias is below 2^-112.
    pub fn elect_winner(&self, coin: &Coin) -> ValidatorIndex {
        let Hash(digest) = Hash::compute(&[b"delmora/v1/winner", &coin.0]);
        let value = digest[..16]
            .iter()
            .fold(0, |value, byte| value << 8 | u128::from(*byte));
        self.get_validators()[(value % self.get_validator_count() as u128) as usize].index
    }

    /// Returns the coin views from the first through `view`.
    pub fn iter_coin_views(&self, view: View) -> impl Iterator<Item = View> + use<> {
        (self.get_parameters().backup_views + 1..=view.0).map(View)
    }

    /// Returns the members of each region.
    pub fn get_regions(&self) -> &[Vec<ValidatorIndex>] {
        &self.regions
    }
}
