//! A payment and its status in plain JSON. The payment becomes a pacs.008, and then takes the same path.

use delmora_iso20022::{Amount, Message, PlainPayment, Reason, Status};
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::http_error::HttpError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PaymentRequest {
    id: String,
    settlement_date: String,
    amount: Option<String>,
    amount_minor: Option<Count>,
    currency: String,
    creditor_agent: String,
    #[serde(default)]
    debtor_name: String,
    #[serde(default)]
    debtor_account: String,
    #[serde(default)]
    creditor_name: String,
    #[serde(default)]
    creditor_account: String,
    #[serde(default)]
    remittance: String,
}

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "an integer of minor units, as a number or a string"
)]
enum Count {
    Number(u64),
    Text(String),
}

/// Returns the pacs.008 of a JSON payment of `debtor_agent`.
pub(crate) fn parse_payment(bytes: &[u8], debtor_agent: &str) -> Result<Message, HttpError> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    let request: PaymentRequest =
        serde_json::from_slice(bytes).map_err(HttpError::reject_request)?;
    let format_minor = |amount_minor| {
        let currency = request.currency.clone();
        Amount {
            amount_minor,
            currency,
        }
        .format_decimal()
    };
    let amount = match (request.amount, request.amount_minor) {
        (Some(amount), None) => amount,
        (None, Some(Count::Number(count))) => format_minor(count),
        (None, Some(Count::Text(text))) => format_minor(text.parse().map_err(|error| {
            HttpError::reject_request(format!("amount_minor is {text:.40?}: {error}"))
        })?),
        _ => {
            return Err(HttpError::reject_request(
                "expected exactly one of amount and amount_minor",
            ));
        }
    };
    let creation_time = (request.settlement_date.parse::<jiff::civil::Date>())
        .and_then(|date| TimeZone::UTC.to_timestamp(date.into()))
        .map_err(|error| HttpError::reject_request(format!("settlement_date: {error}")))?;
    let payment = PlainPayment {
        reference: &request.id,
        creation_time,
        amount: &amount,
        currency: &request.currency,
        debtor_agent,
        creditor_agent: &request.creditor_agent,
        debtor_name: &request.debtor_name,
        creditor_name: &request.creditor_name,
        debtor_account: &request.debtor_account,
        creditor_account: &request.creditor_account,
        remittance: &request.remittance,
    };
    if let Some(character) = payment.find_invalid_character() {
        return Err(HttpError::reject_request(format!(
            "a field has the character {character:?}, which XML does not allow"
        )));
    }
    Message::from_document(payment.build_document()).map_err(HttpError::reject_request)
}

#[derive(Serialize)]
pub(crate) struct ReasonJson {
    code: &'static str,
    path: String,
    text: String,
}

impl From<Reason> for ReasonJson {
    fn from(Reason { code, path, text }: Reason) -> Self {
        let code = code.as_str();
        Self { code, path, text }
    }
}

#[derive(Default, Serialize)]
pub(crate) struct StatusJson {
    status: &'static str,
    id: Option<Uuid>,
    slot: Option<u64>,
    settlement_time: Option<String>,
    reason: Option<ReasonJson>,
}

impl StatusJson {
    pub fn new(id: Option<[u8; 16]>, status: Status) -> Self {
        let mut json = Self {
            status: status.get_code(),
            id: id.map(Uuid::from_bytes),
            ..Self::default()
        };
        match status {
            Status::Settled(settlement) => {
                (json.slot, json.settlement_time) =
                    (Some(settlement.slot), Some(settlement.time.to_string()))
            }
            Status::Rejected(reason) | Status::Pending(reason) => json.reason = Some(reason.into()),
        }
        json
    }
}
