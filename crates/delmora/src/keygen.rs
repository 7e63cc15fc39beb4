//! `delmora keygen`.

use std::path::PathBuf;

use delmora_ceremony::{Exchange, register_member, register_validator};
use delmora_types::directory::{DECRYPTION_KEY_FILE, DecryptionKey};
use delmora_types::settlement::{AGENT_KEY_FILE, create_agent_key};
use delmora_types::{MemberId, print_line};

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
    /// Creates a member bank's signing key.
    Member {
        /// The member's identifier in transfers.
        #[arg(long)]
        id: u32,
        /// The secret file to create. It must not exist.
        #[arg(long, default_value = "member-key.json")]
        key_file: PathBuf,
    },
    /// Creates the settlement agent's signing key. It has no entry: pass the printed key to --settlement-agent.
    Agent {
        /// The secret file to create. It must not exist.
        #[arg(long, default_value = AGENT_KEY_FILE)]
        key_file: PathBuf,
    },
    /// Creates a gateway's key for the details of payments. It has no entry: pass the printed key to --directory-entry.
    Encryption {
        /// The secret file to create. It must not exist.
        #[arg(long, default_value = DECRYPTION_KEY_FILE)]
        key_file: PathBuf,
    },
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let exchange = Exchange::new(arguments.exchange_dir);
    let public_key = match arguments.role {
        Role::Validator {
            region,
            address,
            key_file,
        } => register_validator(&exchange, &key_file, &region, &address)?,
        Role::Member { id, key_file } => register_member(&exchange, &key_file, MemberId(id))?,
        Role::Agent { key_file } => create_agent_key(&key_file)?.get_public_key(),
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
