//! The JSON form of a transfer.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::openapi::{RefOr, Schema};
use uuid::Uuid;

use crate::error::ensure;
use crate::{
    EncodedBody, Error, Hash, MemberId, Result, Signature, Transfer, TransferBody, TransferRef,
};

/// `id` and `signature` are parsed from strings after deserialization, so that errors name them.
#[derive(Serialize, Deserialize, utoipa::ToSchema)]
#[schema(description = "A signed transfer.")]
struct TransferJson<'a, Id, SignatureText> {
    debtor_member: MemberId,
    #[schema(value_type = Uuid)]
    id: Id,
    creditor_member: MemberId,
    #[schema(pattern = "^[0-9]+$")]
    amount_minor: String,
    #[schema(pattern = "^[A-Z]{3}$")]
    currency: Cow<'a, str>,
    #[serde(default)]
    expires_at_ms: u64,
    debtor_account: Cow<'a, str>,
    creditor_account: Cow<'a, str>,
    #[serde(default)]
    remittance: Cow<'a, str>,
    #[schema(value_type = Signature, required = true)]
    #[serde(skip_serializing_if = "Option::is_none")]
    signature: Option<SignatureText>,
    #[schema(inline)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bundle: Option<BundleJson>,
}

/// The bundle that signs the transfer. The transfer's `signature` is then its bundle tag, which a
/// request may omit.
#[derive(Serialize, Deserialize, utoipa::ToSchema)]
struct BundleJson {
    signature: Signature,
    transfer_count: u8,
    index: u8,
    path: Vec<Hash>,
}

crate::schema::delegate_schema!("Transfer", Transfer, TransferJson<'_, String, String>);

impl utoipa::PartialSchema for EncodedBody {
    fn schema() -> RefOr<Schema> {
        let mut schema = <Transfer as utoipa::PartialSchema>::schema();
        if let RefOr::T(Schema::Object(object)) = &mut schema {
            object.description = Some("A transfer without its signature.".to_owned());
            object
                .properties
                .retain(|name, _| name != "signature" && name != "bundle");
            object.required.retain(|name| name != "signature");
        }
        schema
    }
}

impl utoipa::ToSchema for EncodedBody {}

fn parse_field<T: std::str::FromStr<Err: ToString>>(field: &'static str, text: &str) -> Result<T> {
    text.parse()
        .map_err(|error| Error::reject_field(field, error))
}

impl TransferJson<'_, String, String> {
    fn into_body(self) -> Result<TransferBody> {
        let is_decimal = self.amount_minor.bytes().all(|byte| byte.is_ascii_digit());
        ensure!(
            is_decimal,
            "amount_minor",
            "expected a string of decimal digits"
        );
        Ok(TransferBody {
            debtor_member: self.debtor_member,
            id: parse_field::<Uuid>("id", &self.id)?.into_bytes(),
            creditor_member: self.creditor_member,
            amount_minor: parse_field("amount_minor", &self.amount_minor)?,
            currency: self.currency.into_owned(),
            expires_at_ms: self.expires_at_ms,
            debtor_account: self.debtor_account.into_owned(),
            creditor_account: self.creditor_account.into_owned(),
            remittance: self.remittance.into_owned(),
        })
    }

    /// Returns `None` if there is neither a signature nor a bundle.
    fn into_transfer(mut self) -> Result<Option<Transfer>> {
        let signature = self.signature.take();
        let signature = (signature.map(|text| parse_field("signature", &text))).transpose()?;
        let Some(bundle) = self.bundle.take() else {
            return signature
                .map(|signature| self.into_body()?.with_signature(signature))
                .transpose();
        };
        let transfer = Transfer::from_bundle_path(
            &self.into_body()?.encode()?,
            bundle.index,
            bundle.transfer_count,
            &bundle.path,
            bundle.signature,
        )?;
        ensure!(
            signature.is_none_or(|tag| tag == transfer.as_ref().get_signature()),
            "signature",
            "it is not the bundle tag that the fields and `bundle` yield"
        );
        Ok(Some(transfer))
    }
}

impl TransferRef<'_> {
    fn to_json(self, signature: Option<Signature>) -> impl Serialize {
        let bundle = signature.and(self.membership).map(|membership| {
            let header = membership.head.get_header();
            BundleJson {
                signature: header.signature,
                transfer_count: header.transfer_count,
                index: membership.index,
                path: membership.build_path(),
            }
        });
        TransferJson {
            debtor_member: self.get_debtor_member(),
            id: Uuid::from_bytes(self.get_id()),
            creditor_member: self.get_creditor_member(),
            amount_minor: self.get_amount_minor().to_string(),
            currency: self.get_currency().into(),
            expires_at_ms: self.get_expires_at_ms(),
            debtor_account: self.get_debtor_account().into(),
            creditor_account: self.get_creditor_account().into(),
            remittance: self.get_remittance().into(),
            signature,
            bundle,
        }
    }
}

impl Serialize for TransferRef<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.to_json(Some(self.get_signature()))
            .serialize(serializer)
    }
}

impl Serialize for EncodedBody {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.to_unsigned_transfer()
            .as_ref()
            .to_json(None)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for EncodedBody {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let body = TransferJson::deserialize(deserializer)?.into_body();
        let transfer = body.and_then(|body| body.with_signature(Signature([0; 64])));
        Ok(transfer.map_err(serde::de::Error::custom)?.as_ref().into())
    }
}

impl Serialize for Transfer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.as_ref().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Transfer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let transfer = TransferJson::deserialize(deserializer)?.into_transfer();
        (transfer.map_err(serde::de::Error::custom)?)
            .ok_or_else(|| serde::de::Error::missing_field("signature"))
    }
}

/// The JSON form of an id that is held as bytes.
pub(super) mod uuid_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use uuid::Uuid;

    pub fn serialize<S: Serializer>(id: &[u8; 16], serializer: S) -> Result<S::Ok, S::Error> {
        Uuid::from_bytes(*id).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 16], D::Error> {
        Uuid::deserialize(deserializer).map(Uuid::into_bytes)
    }
}
