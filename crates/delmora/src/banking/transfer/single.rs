//! One transfer that is given as arguments.

use anyhow::{Result, ensure};
use clap::Args;
use delmora_banking::input::{Column, InputOptions, TransferFile};
use delmora_types::Configuration;

pub const REPEAT_HINT: &str = "run the same command again";
pub const EMPTY_ID_MESSAGE: &str = "--id is empty; expected a UUID or a reference";

#[derive(Args)]
#[command(next_help_heading = "One transfer")]
pub struct SingleTransfer {
    /// The receiving member.
    #[arg(long, value_name = "MEMBER", requires = "currency")]
    to: Option<String>,
    /// The amount in major units, such as 12.50.
    #[arg(long, allow_negative_numbers = true)]
    amount: Option<String>,
    /// The amount in minor units, such as 1250.
    #[arg(long, value_name = "INTEGER", conflicts_with = "amount")]
    amount_minor: Option<String>,
    /// The ISO 4217 code, such as EUR.
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// A UUID or a reference of your own. Unless it is a UUIDv7, it needs --date or --expires-at-ms. Required with --config [default on a devnet: a new UUIDv7].
    #[arg(long)]
    pub id: Option<String>,
    /// The account at the paying member.
    #[arg(long, value_name = "TEXT")]
    debtor_account: Option<String>,
    /// The account at the receiving member.
    #[arg(long, value_name = "TEXT")]
    creditor_account: Option<String>,
    /// A message to the receiver.
    #[arg(long, value_name = "TEXT")]
    remittance: Option<String>,
    /// The Unix time after which the transfer cannot take effect [default: from --date or the UUIDv7].
    #[arg(long, value_name = "MILLISECONDS")]
    expires_at_ms: Option<String>,
}

impl SingleTransfer {
    /// Returns the transfer as a file of one row, and how to repeat exactly that transfer.
    pub fn build_file(
        mut self,
        configuration: &Configuration,
        options: &InputOptions,
    ) -> Result<(TransferFile, String)> {
        let retry_hint = match &self.id {
            Some(_) => REPEAT_HINT.to_owned(),
            None => {
                ensure!(
                    options.previous_date_ms.is_none(),
                    "--previous-date needs the --id of the expired transfer"
                );
                format!(
                    "pass --id {}",
                    self.id.insert(uuid::Uuid::now_v7().to_string())
                )
            }
        };
        ensure!(
            self.id.as_deref().is_some_and(|id| !id.trim().is_empty()),
            EMPTY_ID_MESSAGE
        );
        let file = self.parse_fields(configuration, options)?;
        let window_ms = configuration.get_parameters().get_deduplication_window_ms();
        ensure!(
            file.rows[0]
                .unsigned
                .as_ref()
                .get_deadline_ms(window_ms)
                .is_some(),
            "--id needs --date YYYY-MM-DD or --expires-at-ms; nothing was sent. Use the date on which the transfer is first submitted, and keep it in every repeat"
        );
        Ok((file, retry_hint))
    }

    fn parse_fields(
        &self,
        configuration: &Configuration,
        options: &InputOptions,
    ) -> Result<TransferFile> {
        let fields = [
            (Column::Id, &self.id),
            (Column::CreditorMember, &self.to),
            (Column::Amount, &self.amount),
            (Column::AmountMinor, &self.amount_minor),
            (Column::Currency, &self.currency),
            (Column::DebtorAccount, &self.debtor_account),
            (Column::CreditorAccount, &self.creditor_account),
            (Column::Remittance, &self.remittance),
            (Column::ExpiresAtMs, &self.expires_at_ms),
        ];
        let fields = fields.map(|(column, value)| (column, value.as_deref().unwrap_or_default()));
        TransferFile::from_fields(&fields, configuration, options)
    }
}
