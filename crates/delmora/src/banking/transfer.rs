//! `delmora transfer submit` and `delmora transfer status`.

use std::io::{BufWriter, stdout};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use delmora_banking::error::UnknownMemberError;
use delmora_banking::error::{InvalidInput, OutcomeOpen};
use delmora_banking::input::{Column, InputOptions, Row, TransferFile};
use delmora_banking::network::Network;
use delmora_banking::receipt_file::anchor_receipts;
use delmora_banking::results::{ResultPaths, ResultWriter, RowStatus, Summary};
use delmora_banking::submit::SubmitOptions;
use delmora_banking::time::TimeMs;
use delmora_banking::{status, submit};
use delmora_client::{LookupKey, compute_horizon_ms};
use delmora_types::{Configuration, TransferKey, print_diagnostic, print_line};
use tokio::task::spawn_blocking;

use super::{InputArguments, NetworkArguments, run_until_interrupt, update_configuration};

const REPEAT_HINT: &str = "run the same command again";
const EMPTY_ID_MESSAGE: &str = "--id is empty; expected a UUID or a reference";
/// The options that have no effect without a file.
const FILE_OPTIONS: [&str; 6] = [
    "batch_id",
    "control_sum",
    "decimal_separator",
    "encoding",
    "expected_rows",
    "ignore_column",
];

#[derive(Subcommand)]
pub enum Command {
    /// Signs and submits one transfer or a file, and waits for verified receipts.
    #[command(
        after_help = "Examples:\n  delmora transfer submit --to 1 --amount 12.50 --currency EUR\n  delmora transfer submit payments.csv --date 2027-01-06 --output results.csv\n  delmora transfer submit payments.csv --date 2027-01-11 --previous-date 2027-01-06"
    )]
    Submit(Box<SubmitArguments>),
    /// Looks up one transfer or the rows of a file, and sends nothing.
    Status(Box<StatusArguments>),
}

#[derive(Args)]
pub struct SubmitArguments {
    /// A CSV or JSON Lines file. Submitting it again with the same date never pays a row twice.
    #[arg(required_unless_present = "to", conflicts_with = "SingleTransfer")]
    file: Option<PathBuf>,
    /// Validates the input, prints its rows with their ids as JSON Lines and sends nothing.
    #[arg(long, conflicts_with_all = ["output", "receipts"])]
    dry_run: bool,
    /// The date that the rows had before --date. Only those that provably expired under it are signed again.
    #[arg(long, value_name = "DATE")]
    previous_date: Option<TimeMs>,
    /// Pays a row whose id was used under another date, as a new payment. The ledger still skips it for one deduplication window.
    #[arg(long)]
    reuse_ids: bool,
    #[command(flatten)]
    common: CommonArguments,
    #[command(flatten)]
    single: SingleTransfer,
}

#[derive(Args)]
#[command(next_help_heading = "One transfer")]
struct SingleTransfer {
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
    id: Option<String>,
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
    fn build_file(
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
            "--id needs --date YYYY-MM-DD or --expires-at-ms; nothing was sent. Use the date on which the transfer is first submitted, and keep it in every repeat: with the same date, it is never paid twice"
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

#[derive(Args)]
pub struct StatusArguments {
    /// A file in the format of `submit`, or a receipts file.
    #[arg(required_unless_present = "id", conflicts_with = "id")]
    file: Option<PathBuf>,
    /// The UUID or reference of one transfer.
    #[arg(long, conflicts_with_all = FILE_OPTIONS)]
    id: Option<String>,
    /// The expiry of that transfer. Like --date, it finds a transfer of any age.
    #[arg(long, value_name = "MILLISECONDS", conflicts_with = "file")]
    expires_at_ms: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Args)]
struct CommonArguments {
    /// Writes each row's status and slot as CSV.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Writes the receipts as JSON Lines, for `delmora verify --receipts`, and waits up to 64 slots for their anchors.
    #[arg(long, value_name = "FILE")]
    receipts: Option<PathBuf>,
    #[command(flatten)]
    input: InputArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(command: Command) -> Result<()> {
    let receipts_path = match &command {
        Command::Submit(arguments) => arguments.common.receipts.clone(),
        Command::Status(arguments) => arguments.common.receipts.clone(),
    };
    // One listener covers the whole command, so its blocking steps run on another thread.
    let work = async {
        match command {
            Command::Submit(arguments) => run_submit(*arguments).await,
            Command::Status(arguments) => run_status(*arguments).await.map(Some),
        }
    };
    let summary = run_until_interrupt(work, OutcomeOpen("interrupted".into()))
        .map_err(|error| mark_open_outcome(error, OutcomeOpen("the command failed".into())))?;
    let Some((summary, network)) = summary else {
        return Ok(());
    };
    print_line!("{summary}");
    let message = format!("transfers not finalized: {}", summary.count_unfinalized());
    if let Some(path) = receipts_path.filter(|_| !summary.unanchored_slots.is_empty()) {
        // The exit status describes the rows, and their receipts are saved by now.
        let anchoring = anchor_receipts(&network, &path, &summary.unanchored_slots);
        if let Err(error) = run_until_interrupt(anchoring, "interrupted") {
            print_diagnostic!(
                "{} has no anchors: {error:#}; {REPEAT_HINT}",
                path.display()
            );
        }
    }
    ensure!(!summary.has_open_rows(), OutcomeOpen(message));
    ensure!(summary.count_unfinalized() == 0, message);
    Ok(())
}

/// Adds `context` to every `error` but [`InvalidInput`]: an earlier run may have sent the rows.
fn mark_open_outcome(error: anyhow::Error, context: OutcomeOpen) -> anyhow::Error {
    match error.is::<InvalidInput>() || error.is::<OutcomeOpen>() {
        true => error,
        false => error.context(context),
    }
}

/// Marks `error` as [`OutcomeOpen`] if it names a member that a later configuration may have added.
fn mark_unknown_member(network: &Network, error: anyhow::Error) -> anyhow::Error {
    if !error.is::<UnknownMemberError>() {
        return error;
    }
    let configuration = network.get_configuration();
    let check = async { anyhow::Ok(network.start_client()?.fetch_current_hash().await?.1) };
    let cause = match tokio::runtime::Handle::current().block_on(check) {
        Ok(hash) if hash == configuration.get_hash() => return error,
        Ok(_) => "a change follows it".into(),
        Err(cause) => format!("{cause:#}"),
    };
    error.context(OutcomeOpen(format!(
        "nothing was sent, because configuration {} lacks a member and may be outdated ({cause})",
        configuration.get_number()
    )))
}

/// A validated submission whose result files are open.
struct Submission {
    network: Network,
    rows: Vec<Row>,
    options: SubmitOptions,
    writer: ResultWriter,
}

async fn run_submit(arguments: SubmitArguments) -> Result<Option<(Summary, Network)>> {
    let has_file = arguments.file.is_some();
    let submission = (spawn_blocking(|| prepare_submission(arguments)).await?)
        .map_err(|error| mark_open_outcome(error, OutcomeOpen::before_sending()))?;
    let Some(submission) = submission else {
        return Ok(None);
    };
    let Submission {
        network,
        rows,
        options,
        writer,
    } = submission;
    let summary = submit::submit_rows(&network, &rows, &options, writer).await?;
    if has_file && summary.counts.contains_key(&RowStatus::AlreadyFinalized) {
        print_diagnostic!(
            "already_finalized rows were not paid again; to pay equal rows anew, give them new ids or a new --batch-id"
        );
    }
    let has_past_expiry =
        |row: &&Row| Some(row.unsigned.as_ref().get_expires_at_ms()) < row.date_ms;
    if options.previous_date_ms.is_some()
        && summary.counts.contains_key(&RowStatus::Expired)
        && let Some(row) = rows.iter().find(has_past_expiry)
    {
        print_diagnostic!(
            "a row whose expires_at_ms precedes --date, as on line {}, is not renewed; to pay one that is expired, empty that value and {REPEAT_HINT}",
            row.line
        );
    }
    Ok(Some((summary, network)))
}

/// Returns `None` after a dry run.
fn prepare_submission(arguments: SubmitArguments) -> Result<Option<Submission>> {
    let SubmitArguments {
        file: path,
        dry_run,
        previous_date,
        reuse_ids,
        common,
        single,
    } = arguments;
    let has_new_id = path.is_none() && single.id.is_none();
    ensure!(
        !has_new_id || dry_run || common.network.config.is_none(),
        InvalidInput(format!(
            "--config needs --id, because a repeated command would otherwise pay again; nothing was sent. Pass your own reference with --date, or --id {}",
            uuid::Uuid::now_v7()
        ))
    );
    let mut network = common.network.load_network()?;
    if dry_run {
        network.set_timeout(Duration::ZERO);
    }
    match update_configuration(&network) {
        Err(error) if dry_run => print_diagnostic!("using the stored configuration: {error}"),
        result => result?,
    }
    let options = InputOptions {
        is_lookup: false,
        previous_date_ms: previous_date.map(|date| date.0),
        ..common.input.into_options(&network)
    };
    let input = match &path {
        Some(path) => TransferFile::read(path, &network.get_configuration(), &options)
            .map(|file| (file, REPEAT_HINT.to_owned())),
        None => single
            .build_file(&network.get_configuration(), &options)
            .map_err(InvalidInput::mark_error),
    };
    let (file, retry_hint) = input.map_err(|error| match dry_run {
        true => error,
        false => mark_unknown_member(&network, error),
    })?;
    if !dry_run || network.get_default_member().is_some() {
        submit::collect_secret_keys(&network, &file.rows)?;
    }
    let description = format!(
        "transfers: {}, total: {}",
        file.rows.len(),
        submit::compute_totals(&file.rows)
    );
    if dry_run {
        submit::write_rows(&file.rows, BufWriter::new(stdout()))?;
        print_diagnostic!("{description}; nothing was sent");
        return Ok(None);
    }
    let writer = ResultWriter::create(
        &network,
        &ResultPaths {
            results: common.output,
            receipts: common.receipts,
        },
        file.rows.len(),
    )?;
    print_diagnostic!("{description}; to retry safely, {retry_hint}");
    let options = SubmitOptions {
        batch_id: options.batch_id,
        previous_date_ms: options.previous_date_ms,
        // An id that was just generated has no other use to search.
        reuses_ids: reuse_ids || has_new_id,
    };
    if !options.reuses_ids {
        print_horizon(&file.rows, &network.get_configuration());
    }
    Ok(Some(Submission {
        network,
        rows: file.rows,
        options,
        writer,
    }))
}

/// Prints from when on the ids of all `rows` are searched for other uses.
fn print_horizon(rows: &[Row], configuration: &Configuration) {
    let parameters = configuration.get_parameters();
    let get_deadline_ms = |row: &Row| {
        row.unsigned
            .as_ref()
            .get_deadline_ms(parameters.get_deduplication_window_ms())
    };
    if let Some(deadline_ms) = rows.iter().filter_map(get_deadline_ms).max() {
        let horizon = TimeMs(compute_horizon_ms(deadline_ms, parameters));
        print_diagnostic!("checking for earlier uses of each id back to the horizon {horizon}");
    }
}

/// What `status` looks up.
enum Query {
    Rows(Vec<Row>),
    Key {
        reference: String,
        key: LookupKey,
        date_ms: Option<u64>,
    },
}

async fn run_status(arguments: StatusArguments) -> Result<(Summary, Network)> {
    let (network, query, writer) = spawn_blocking(|| prepare_query(arguments)).await??;
    let summary = match query {
        Query::Rows(rows) => status::look_up_rows(&network, &rows, writer).await,
        Query::Key {
            reference,
            key,
            date_ms,
        } => status::look_up_key(&network, &reference, key, date_ms, writer).await,
    };
    Ok((summary?, network))
}

fn prepare_query(arguments: StatusArguments) -> Result<(Network, Query, ResultWriter)> {
    let StatusArguments {
        file: path,
        id,
        expires_at_ms,
        common,
    } = arguments;
    let network = common.network.load_network()?;
    update_configuration(&network)?;
    let options = common.input.into_options(&network);
    let result_paths = ResultPaths {
        results: common.output,
        receipts: common.receipts,
    };
    if let Some(path) = path {
        let rows = status::read_lookup_rows(&path, &network.get_configuration(), &options)
            .map_err(|error| mark_unknown_member(&network, error))?;
        let writer = ResultWriter::create(&network, &result_paths, rows.len())?;
        print_horizon(&rows, &network.get_configuration());
        return Ok((network, Query::Rows(rows), writer));
    }
    let reference = id.as_deref().unwrap_or_default().trim();
    ensure!(!reference.is_empty(), InvalidInput(EMPTY_ID_MESSAGE.into()));
    let key = TransferKey {
        debtor_member: options.member.context(InvalidInput(
            "--member is required, because the config file has no key_file".into(),
        ))?,
        id: delmora_banking::reference::parse_lookup_reference(
            reference,
            options.ignores_leading_zeros,
        )
        .map_err(|reason| anyhow!(InvalidInput(format!("--id: {reason}"))))?,
    };
    let member = key.debtor_member;
    if network.get_configuration().find_member(member).is_none() {
        let error = UnknownMemberError(format!("--member: member {member} does not exist"));
        return Err(mark_unknown_member(
            &network,
            InvalidInput::mark_error(error.into()),
        ));
    }
    let key = LookupKey { key, expires_at_ms };
    let writer = ResultWriter::create(&network, &result_paths, 1)?;
    let query = Query::Key {
        reference: reference.into(),
        key,
        date_ms: options.date_ms,
    };
    Ok((network, query, writer))
}
