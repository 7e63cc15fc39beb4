//! The gateway's TOML file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use delmora_types::directory::EncryptionKey;
use jiff::civil::Date;
use serde::Deserialize;

const PAYMENT_TIMEOUTS_MS: std::ops::RangeInclusive<u64> = 1_000..=3_600_000;

/// The settings of a gateway.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The bank's client config file, which has the genesis, the validators and the member's key.
    pub client_config_file: PathBuf,
    /// The address of the HTTP server. Without `tls` it must be a loopback address.
    pub listen: SocketAddr,
    /// Without `tls`, the users whose programs may use the gateway. The default is its own, who can read its keys.
    pub allowed_user_ids: Option<Vec<u32>>,
    /// The files of the member's keys in the directory, also the earlier ones.
    pub decryption_key_files: Vec<PathBuf>,
    /// The member's keys in the directory whose files no longer exist. Their payments are delivered without details.
    #[serde(default)]
    pub lost_encryption_keys: Vec<EncryptionKey>,
    /// The time after which an open payment is cancelled.
    #[serde(default = "get_default_payment_timeout_ms")]
    pub payment_timeout_ms: u64,
    /// The first settlement date whose payments get dated ids.
    #[serde(default, deserialize_with = "deserialize_date")]
    pub dated_ids_from: Option<Date>,
    /// The server's certificate, and in `ca_file` the authorities of the clients that may pay.
    pub tls: Option<TlsFiles>,
}

/// The PEM files of the listener. A running gateway applies changes to their content.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The authorities of the clients that may pay.
    pub ca_file: PathBuf,
    /// Their revocation lists.
    pub crl_file: Option<PathBuf>,
    /// The server's certificate chain, leaf first.
    pub certificate_file: PathBuf,
    /// The server's private key.
    pub key_file: PathBuf,
}

fn get_default_payment_timeout_ms() -> u64 {
    20_000
}

/// Accepts a TOML date, with or without quotes.
fn deserialize_date<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Date>, D::Error> {
    let text = match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => text,
        toml::Value::Datetime(date) => date.to_string(),
        value => value.to_string(),
    };
    text.parse().map(Some).map_err(serde::de::Error::custom)
}

impl GatewayConfig {
    /// Reads a file, whose relative paths are relative to it.
    pub fn load(path: &Path) -> Result<Self> {
        let parse_file = || {
            let config: Self = toml::from_str(&std::fs::read_to_string(path)?)?;
            config.validate_settings().map(|()| config)
        };
        let mut config = parse_file().with_context(|| path.display().to_string())?;
        let tls_files = (config.tls.iter_mut()).flat_map(|tls| {
            [
                &mut tls.ca_file,
                &mut tls.certificate_file,
                &mut tls.key_file,
            ]
            .into_iter()
            .chain(&mut tls.crl_file)
        });
        for file in (tls_files.chain(&mut config.decryption_key_files))
            .chain([&mut config.client_config_file])
        {
            *file = path.with_file_name(&*file);
        }
        Ok(config)
    }

    fn validate_settings(&self) -> Result<()> {
        ensure!(
            self.tls.is_some() || self.listen.ip().is_loopback(),
            "listen is {}, and whoever reaches the gateway can pay; listen on a loopback address, or set tls",
            self.listen
        );
        ensure!(
            self.tls.is_none() || self.allowed_user_ids.is_none(),
            "allowed_user_ids has no effect with tls, where the certificate admits a client; remove one of them"
        );
        ensure!(
            PAYMENT_TIMEOUTS_MS.contains(&self.payment_timeout_ms),
            "payment_timeout_ms is {}, expected {PAYMENT_TIMEOUTS_MS:?}",
            self.payment_timeout_ms
        );
        ensure!(
            !self.decryption_key_files.is_empty(),
            "decryption_key_files is empty; `delmora keygen encryption` creates a key"
        );
        Ok(())
    }

    /// Returns whether a program of `user_id` may use a gateway without `tls`.
    pub(crate) fn is_user_allowed(&self, user_id: u32) -> bool {
        match &self.allowed_user_ids {
            Some(user_ids) => user_ids.contains(&user_id),
            None => user_id == rustix::process::geteuid().as_raw(),
        }
    }

    /// Returns `payment_timeout_ms`.
    pub fn get_payment_timeout(&self) -> Duration {
        Duration::from_millis(self.payment_timeout_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// KB529.
    #[test]
    fn only_the_own_user_is_allowed_by_default() {
        let text = "client_config_file = 'b'\ndecryption_key_files = ['k']\nlisten = '127.0.0.1:0'";
        let config: GatewayConfig = toml::from_str(text).unwrap();
        let own_id = rustix::process::geteuid().as_raw();
        for user_id in [0, own_id, own_id + 1, 65_534] {
            assert_eq!(config.is_user_allowed(user_id), user_id == own_id);
        }
    }
}
