//! The coin shares that result from key generations (G4).

mod signing;

use delmora_types::{CoinPublicKey, CoinSecretShare};

use crate::Committee;

/// The own share of each generated key in the window, or `None` if this validator has none.
#[derive(Default)]
pub(crate) struct CoinShares(Vec<(CoinPublicKey, Option<CoinSecretShare>)>);

impl CoinShares {
    fn find_share(&self, committee: &Committee) -> Option<&Option<CoinSecretShare>> {
        Some(
            &self
                .0
                .iter()
                .find(|(key, _)| *key == committee.get_coin_public_key())?
                .1,
        )
    }
}
