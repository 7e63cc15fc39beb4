//! `delmora keygen`.

use std::path::{Path, PathBuf};

use delmora_ceremony::{
    Exchange, register_governance_key, register_member, register_member_key, register_validator,
};
use delmora_client::{Pkcs11Config, create_pkcs11_key_file};
use delmora_types::directory::{DECRYPTION_KEY_FILE, DecryptionKey};
use delmora_types::settlement::{AGENT_KEY_FILE, create_agent_key};
use delmora_types::{MemberId, SigningKey, ValidatorKeys, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of public ceremony files, which receives the entry.
    #[arg(long, global = true, default_value = "exchange")]
    exchange_dir: PathBuf,
    #[command(subcommand)]
    role: Role,
}

#[derive(clap::Subcommand)]
enum Role {
    /// Creates an operator's ceremony key.
    Validator {
        /// The validator's region, spelled as the other operators in it spell it.
        #[arg(long)]
        region: String,
        /// The host:port at which peers reach the validator.
        #[arg(long)]
        address: String,
        /// The secret file to create. It must not exist.
        #[arg(long, default_value = crate::genesis::DEFAULT_KEY_FILE)]
        key_file: PathBuf,
    },
    /// Creates the key with which an operator approves changes. Pass its entry to --set-governance-key.
    Governance {
        /// The validator's key file, which signs the entry.
        #[arg(long, value_name = "FILE")]
        validator_key_file: PathBuf,
        /// The secret file to create. It must not exist.
        #[arg(long, default_value = "governance-key.json")]
        key_file: PathBuf,
        #[command(flatten)]
        token: Option<TokenArguments>,
    },
    /// Creates a member bank's signing key.
    Member {
        /// The member's identifier in transfers.
        #[arg(long)]
        id: u32,
        /// The secret file to create. It must not exist.
        #[arg(long, default_value = "member-key.json")]
        key_file: PathBuf,
        #[command(flatten)]
        token: Option<TokenArguments>,
    },
    /// Creates the settlement agent's signing key. It has no entry: pass the printed key to --settlement-agent.
    Agent {
        /// The secret file to create. It must not exist.
        #[arg(long, default_value = AGENT_KEY_FILE)]
        key_file: PathBuf,
        #[command(flatten)]
        token: Option<TokenArguments>,
    },
    /// Creates a gateway's key for the details of payments. It has no entry: pass the printed key to --directory-entry.
    Encryption {
        /// The secret file to create. It must not exist.
        #[arg(long, default_value = DECRYPTION_KEY_FILE)]
        key_file: PathBuf,
    },
}

// With these options the key is in a hardware security module, and the key file only names it.
#[derive(clap::Args)]
#[command(next_help_heading = "Hardware security module")]
#[group(requires_all = ["pkcs11_module", "token_label", "key_label", "pin_file"])]
struct TokenArguments {
    /// The PKCS#11 library of the device.
    #[arg(long, value_name = "FILE", required = false)]
    pkcs11_module: PathBuf,
    /// The token that holds the key.
    #[arg(long, value_name = "LABEL", required = false)]
    token_label: String,
    /// The Ed25519 key pair. It is generated in the token unless it exists.
    #[arg(long, value_name = "LABEL", required = false)]
    key_label: String,
    /// A file with the user's PIN, with mode 600. It is read at every login.
    #[arg(long, value_name = "FILE", required = false)]
    pin_file: PathBuf,
}

impl From<TokenArguments> for Pkcs11Config {
    fn from(arguments: TokenArguments) -> Self {
        Self {
            module: arguments.pkcs11_module,
            token_label: arguments.token_label,
            key_label: arguments.key_label,
            pin_file: arguments.pin_file,
        }
    }
}

/// Creates the file of a key that belongs to no member.
fn create_key_file(
    path: &Path,
    token: Option<TokenArguments>,
) -> delmora_types::Result<SigningKey> {
    match token {
        None => create_agent_key(path).map(SigningKey::Local),
        Some(token) => create_pkcs11_key_file(path, None, token.into()),
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let exchange = Exchange::new(arguments.exchange_dir);
    let public_key = match arguments.role {
        Role::Validator {
            region,
            address,
            key_file,
        } => register_validator(&exchange, &key_file, &region, &address)?,
        Role::Member {
            id,
            key_file,
            token,
        } => match token {
            None => register_member(&exchange, &key_file, MemberId(id))?,
            Some(token) => register_member_key(&exchange, &key_file, MemberId(id), || {
                create_pkcs11_key_file(&key_file, Some(MemberId(id)), token.into())
            })?,
        },
        Role::Governance {
            validator_key_file,
            key_file,
            token,
        } => {
            let validator_keys = ValidatorKeys::load(validator_key_file)?;
            register_governance_key(
                &exchange,
                &key_file,
                validator_keys.get_secret_key(),
                || create_key_file(&key_file, token),
            )?
        }
        Role::Agent { key_file, token } => create_key_file(&key_file, token)?.get_public_key(),
        Role::Encryption { key_file } => {
            let key = DecryptionKey::generate();
            key.save(&key_file)?;
            print_line!("encryption_key {}", key.compute_encryption_key());
            return Ok(());
        }
    };
    print_line!("public_key {public_key}");
    Ok(())
}
