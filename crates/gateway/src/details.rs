//! A payment's message, encrypted to its two members, in the transfer's `remittance`. This is a stored format.
//!
//! The members' X25519 keys give one AES-256-GCM-SIV key for each direction. That cipher is deterministic and
//! safe under a repeated nonce, so equal messages give equal bodies.

use std::collections::HashMap;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use delmora_iso20022::{Amount, Document, Message, decode_document, encode_document};
use delmora_types::directory::{DecryptionKey, EncryptionKey};
use delmora_types::{MemberId, Transfer, TransferBody};
use parking_lot::RwLock;
use uuid::Uuid;

use crate::directory::Directory;

const PREFIX: &str = "ISO1:";
const KEY_DOMAIN: &[u8] = b"delmora/v4/details";
const TAG_BYTES: usize = 16;
/// What base64, the two key indexes and the tag leave of `remittance`.
pub(crate) const MAX_PLAINTEXT_BYTES: usize =
    (Transfer::MAX_REMITTANCE_BYTES - PREFIX.len()) * 3 / 4 - 2 - TAG_BYTES;

/// The debtor and the creditor, each with its key.
type Parties = [(MemberId, EncryptionKey); 2];

/// Why details cannot be written or read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum DetailsError {
    /// The encoded message exceeds [`MAX_PLAINTEXT_BYTES`], or the limits of its reader.
    TooLarge,
    /// The transfer has no details, or its debtor wrote invalid ones.
    Absent,
    /// The directory lacks a key of this member, which a later configuration may have.
    UnknownKey(MemberId),
    /// The gateway has no file of this key of its member.
    MissingKey(EncryptionKey),
    /// The same, and the key is in `lost_encryption_keys`.
    LostKey(EncryptionKey),
}

impl std::fmt::Display for DetailsError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::TooLarge => write!(
                formatter,
                "the transaction's values exceed {MAX_PLAINTEXT_BYTES} bytes in compact form, or its SplmtryData has too many or too long namespaces or an invalid Document"
            ),
            Self::Absent => write!(formatter, "the transfer has no valid ISO 20022 details"),
            Self::UnknownKey(member) => write!(
                formatter,
                "the directory lacks an encryption key of member {member}; see `delmora configuration propose --directory-entry`"
            ),
            Self::MissingKey(key) | Self::LostKey(key) => {
                write!(
                    formatter,
                    "decryption_key_files lacks the secret of this member's encryption key {key}"
                )
            }
        }
    }
}

/// One member's decryption keys, and the ciphers that it shares with others.
pub(crate) struct KeyRing {
    member: MemberId,
    keys: HashMap<EncryptionKey, DecryptionKey>,
    lost_keys: Vec<EncryptionKey>,
    /// Bounded by the keys in the directory.
    ciphers: RwLock<HashMap<Parties, Arc<LessSafeKey>>>,
}

pub(crate) fn get_amount(body: &TransferBody) -> Amount {
    Amount {
        amount_minor: body.amount_minor,
        currency: body.currency.clone(),
    }
}

/// Returns the values that the body has, so that the details need not repeat them.
pub(crate) fn list_known_values(id: [u8; 16], amount: Amount) -> [String; 3] {
    [
        Uuid::from_bytes(id).into(),
        amount.format_decimal(),
        amount.currency,
    ]
}

fn build_nonce(body: &TransferBody) -> Nonce {
    Nonce::assume_unique_for_key(*body.id.last_chunk().expect("an id has 16 bytes"))
}

fn build_associated_data(body: &TransferBody) -> Aad<Vec<u8>> {
    Aad::from(
        [
            &body.id[..],
            &body.amount_minor.to_be_bytes(),
            body.currency.as_bytes(),
        ]
        .concat(),
    )
}

impl KeyRing {
    pub fn new(member: MemberId, keys: Vec<DecryptionKey>, lost_keys: Vec<EncryptionKey>) -> Self {
        Self {
            member,
            keys: keys
                .into_iter()
                .map(|key| (key.compute_encryption_key(), key))
                .collect(),
            lost_keys,
            ciphers: RwLock::default(),
        }
    }

    /// Requires the secret of each of the member's keys that is not lost.
    pub fn check_keys(&self, directory: &Directory) -> Result<(), DetailsError> {
        let entry = directory
            .find_entry(self.member)
            .ok_or(DetailsError::UnknownKey(self.member))?;
        (entry.keys.iter()).try_for_each(|key| match self.get_secret(key.encryption_key) {
            Err(error @ DetailsError::MissingKey(_)) => Err(error),
            _ => Ok(()),
        })
    }

    fn get_secret(&self, key: EncryptionKey) -> Result<&DecryptionKey, DetailsError> {
        self.keys
            .get(&key)
            .ok_or_else(|| match self.lost_keys.contains(&key) {
                true => DetailsError::LostKey(key),
                false => DetailsError::MissingKey(key),
            })
    }

    fn derive_cipher(
        &self,
        directory: &Directory,
        body: &TransferBody,
        key_indexes: [u8; 2],
    ) -> Result<Arc<LessSafeKey>, DetailsError> {
        let find_key = |member, index: u8| {
            let key = directory
                .find_entry(member)
                .and_then(|entry| entry.keys.get(usize::from(index)));
            Ok((
                member,
                key.ok_or(DetailsError::UnknownKey(member))?.encryption_key,
            ))
        };
        let parties @ [debtor, creditor] = [
            find_key(body.debtor_member, key_indexes[0])?,
            find_key(body.creditor_member, key_indexes[1])?,
        ];
        if let Some(cipher) = self.ciphers.read().get(&parties) {
            return Ok(cipher.clone());
        }
        let (own, peer) = if debtor.0 == self.member {
            (debtor, creditor)
        } else {
            (creditor, debtor)
        };
        let secret = self.get_secret(own.1)?.compute_shared_secret(&peer.1);
        let members = [debtor.0.0.to_be_bytes(), creditor.0.0.to_be_bytes()];
        let info = [
            KEY_DOMAIN,
            members.as_flattened(),
            &debtor.1.0,
            &creditor.1.0,
        ];
        let pseudorandom_key =
            Salt::new(HKDF_SHA256, &directory.configuration.get_network_id().0).extract(&secret);
        let key = (pseudorandom_key.expand(&info, &AES_256_GCM_SIV)).expect("HKDF yields 32 bytes");
        let cipher = Arc::new(LessSafeKey::new(UnboundKey::from(key)));
        self.ciphers.write().insert(parties, cipher.clone());
        Ok(cipher)
    }

    /// Returns the `remittance` of `body` for the valid `document`. It takes the keys that are in force at
    /// `key_time_ms`. A lost key of the debtor is replaced by its latest.
    pub fn encrypt_details(
        &self,
        directory: &Directory,
        body: &TransferBody,
        document: &Document,
        key_time_ms: u64,
    ) -> Result<String, DetailsError> {
        let select_index = |member, time_ms| {
            let entry = directory
                .find_entry(member)
                .ok_or(DetailsError::UnknownKey(member))?;
            Ok(entry.select_key_index(time_ms) as u8)
        };
        let mut key_indexes = [
            select_index(body.debtor_member, key_time_ms)?,
            select_index(body.creditor_member, key_time_ms)?,
        ];
        let cipher = match self.derive_cipher(directory, body, key_indexes) {
            Err(DetailsError::LostKey(_)) => {
                key_indexes[0] = select_index(body.debtor_member, u64::MAX)?;
                self.derive_cipher(directory, body, key_indexes)?
            }
            result => result?,
        };
        let known_values = list_known_values(body.id, get_amount(body));
        let mut bytes = encode_document(
            document,
            &known_values.each_ref().map(String::as_str),
            MAX_PLAINTEXT_BYTES,
        )
        .ok_or(DetailsError::TooLarge)?;
        (cipher.seal_in_place_append_tag(
            build_nonce(body),
            build_associated_data(body),
            &mut bytes,
        ))
        .expect("the plaintext is within the cipher's limit");
        let mut remittance = PREFIX.to_owned();
        BASE64_URL_SAFE_NO_PAD.encode_string([&key_indexes[..], &bytes].concat(), &mut remittance);
        Ok(remittance)
    }

    /// Returns whether the details of `body` name a key that `directory` lacks.
    pub fn has_unknown_key(&self, directory: &Directory, body: &TransferBody) -> bool {
        let read_indexes = || {
            let encoded = body.remittance.strip_prefix(PREFIX)?.get(..4)?;
            BASE64_URL_SAFE_NO_PAD
                .decode(encoded)
                .ok()?
                .first_chunk()
                .copied()
        };
        read_indexes().is_some_and(|indexes| {
            matches!(
                self.derive_cipher(directory, body, indexes),
                Err(DetailsError::UnknownKey(_))
            )
        })
    }

    /// Returns the valid message of `body`, which has one transaction with the body's amount.
    pub fn decrypt_details(
        &self,
        directory: &Directory,
        body: &TransferBody,
    ) -> Result<Message, DetailsError> {
        let encoded = body
            .remittance
            .strip_prefix(PREFIX)
            .ok_or(DetailsError::Absent)?;
        let mut bytes = BASE64_URL_SAFE_NO_PAD
            .decode(encoded)
            .or(Err(DetailsError::Absent))?;
        let (key_indexes, ciphertext) =
            bytes.split_first_chunk_mut().ok_or(DetailsError::Absent)?;
        let cipher = self.derive_cipher(directory, body, *key_indexes)?;
        let mut decode_message = || {
            let plaintext = cipher
                .open_in_place(build_nonce(body), build_associated_data(body), ciphertext)
                .ok()?;
            let document = decode_document(
                plaintext,
                &list_known_values(body.id, get_amount(body))
                    .each_ref()
                    .map(String::as_str),
            )?;
            let message = Message::from_document(document).ok()?;
            let has_amount = matches!(&message.transactions[..], [only] if only.amount == Some(get_amount(body)));
            (message.rejection.is_none() && has_amount).then_some(message)
        };
        decode_message().ok_or(DetailsError::Absent)
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::dealer::deal_network;
    use delmora_types::directory::DirectoryEntry;
    use delmora_types::{Configuration, Hash, Parameters};

    use super::*;

    const SAMPLE: &str = include_str!("../../../examples/gateway/pacs.008.xml");

    fn build_key(seed: u8) -> DecryptionKey {
        let json = serde_json::json!({"version": 1, "decryption_key": Hash([seed; 32])});
        serde_json::from_value(json).unwrap()
    }

    fn build_ring(member: u32) -> KeyRing {
        KeyRing::new(MemberId(member), vec![build_key(member as u8)], Vec::new())
    }

    fn build_directory() -> Directory {
        let entries = [0, 1, 2].map(|member| {
            let mut entry = DirectoryEntry::default();
            entry.update_contents(Vec::new(), build_key(member).compute_encryption_key(), 0);
            entry
        });
        let genesis = deal_network(1, Parameters::new(0), &[("region", "host:1")], 3)
            .unwrap()
            .genesis;
        Directory::new(Configuration::clone(
            &genesis.with_directory(&entries).unwrap(),
        ))
    }

    fn encrypt_sample(directory: &Directory, amount_minor: u64) -> TransferBody {
        let body = TransferBody {
            creditor_member: MemberId(1),
            amount_minor,
            currency: "EUR".into(),
            ..TransferBody::default()
        };
        let document = Document::parse_bytes(SAMPLE.as_bytes()).unwrap();
        let remittance = build_ring(0)
            .encrypt_details(directory, &body, &document, 0)
            .unwrap();
        TransferBody { remittance, ..body }
    }

    #[test]
    fn the_two_members_read_the_pinned_details() {
        let directory = build_directory();
        let body = encrypt_sample(&directory, 1_250);
        assert_eq!(
            Hash::compute(&[body.remittance.as_bytes()]).to_string(),
            "52c7db55bc7ef12e32d6ef8bc1853a97e9d177b9f478994b448d30783572dbf4"
        );
        for member in [0, 1] {
            let message = build_ring(member)
                .decrypt_details(&directory, &body)
                .unwrap();
            assert_eq!(message, Message::parse_bytes(SAMPLE.as_bytes()).unwrap());
        }
    }

    #[test]
    fn details_count_only_for_their_own_transfer() {
        let directory = build_directory();
        let body = encrypt_sample(&directory, 1_250);
        for other in [
            TransferBody {
                id: [1; 16],
                ..body.clone()
            },
            TransferBody {
                amount_minor: 1,
                ..body.clone()
            },
            TransferBody {
                creditor_member: MemberId(2),
                ..body
            },
            // The debtor's message states more than its transfer pays.
            encrypt_sample(&directory, 1),
        ] {
            let result = build_ring(other.creditor_member.0).decrypt_details(&directory, &other);
            assert_eq!(result, Err(DetailsError::Absent));
        }
    }
}
