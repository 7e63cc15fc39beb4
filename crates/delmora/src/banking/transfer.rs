//! `delmora transfer submit`, `status`, `cancel` and `migrate`.

mod single;

use std::io::{BufWriter, stdout};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use delmora_banking::error::{InvalidInput, OutcomeOpen, UnknownMemberError};
use delmora_banking::input::{InputOptions, Row, Rows, SpooledFile, compute_expiry_ms};
use delmora_banking::network::Network;
use delmora_banking::receipt_file::anchor_receipts;
use delmora_banking::reference::{parse_lookup_reference, parse_reference};
use delmora_banking::results::{ResultPaths, ResultWriter, Summary};
use delmora_banking::row_result::{IdQuery, RowStatus};
use delmora_banking::spool::Spool;
use delmora_banking::time::TimeMs;
use delmora_banking::{status, submit};
use delmora_client::LookupKey;
use delmora_types::{MemberId, TransferKey, print_diagnostic, print_line};
use tokio::task::spawn_blocking;

use self::single::{EMPTY_ID_MESSAGE, REPEAT_HINT, SingleTransfer};
use super::{InputArguments, NetworkArguments, run_until_interrupt, update_configuration};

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
    /// Cancels one transfer or the rows of a file for ever, unless they are paid.
    #[command(
        after_help = "The exit status is 0 if every row is cancelled, 3 if any is open, and otherwise 1.\nPay a row in another way only after it is `cancelled`."
    )]
    Cancel(Box<StatusArguments>),
    /// Imports the ids that a member used before protocol version 4. `submit` and `cancel` do this when they need to.
    Migrate(MigrateArguments),
}

#[derive(Args)]
pub struct MigrateArguments {
    /// The member [default: the configured key's member, or a devnet's first].
    #[arg(long, value_name = "ID")]
    member: Option<u32>,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Args)]
pub struct SubmitArguments {
    /// A CSV or JSON Lines file. Submitting it again never pays a row twice.
    #[arg(required_unless_present = "to", conflicts_with = "SingleTransfer")]
    file: Option<PathBuf>,
    /// Validates the input, prints its rows with their ids as JSON Lines and sends nothing.
    #[arg(long, conflicts_with_all = ["output", "receipts"])]
    dry_run: bool,
    /// The date of the first submission. The rows that are unpaid get the deadline of --date.
    #[arg(long, value_name = "DATE")]
    previous_date: Option<TimeMs>,
    /// Tries each row that is `limit_exceeded` once more, under an id that follows from its refusal. No row is paid twice.
    #[arg(long, conflicts_with = "dry_run")]
    retry_refused: bool,
    #[command(flatten)]
    common: CommonArguments,
    #[command(flatten)]
    single: SingleTransfer,
}

#[derive(Args)]
pub struct StatusArguments {
    /// A file in the format of `submit`, or a receipts file.
    #[arg(required_unless_present = "id", conflicts_with = "id")]
    file: Option<PathBuf>,
    /// The UUID or reference of one transfer.
    #[arg(long, conflicts_with_all = FILE_OPTIONS)]
    id: Option<String>,
    /// The deadline of that transfer, which --date otherwise gives.
    #[arg(long, value_name = "MILLISECONDS", conflicts_with = "file")]
    expires_at_ms: Option<u64>,
    /// States that the ids are those that were signed, as `gateway check --config` prints them, and no
    /// UETRs or other references of a gateway's messages. `cancel` needs it for a member with a gateway.
    #[arg(long)]
    ledger_ids: bool,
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
        Command::Status(arguments) | Command::Cancel(arguments) => {
            arguments.common.receipts.clone()
        }
        Command::Migrate(_) => None,
    };
    let is_cancellation = matches!(command, Command::Cancel(_));
    // One listener covers the whole command, so its blocking steps run on another thread.
    let work = async {
        match command {
            Command::Submit(arguments) => run_submit(*arguments).await,
            Command::Status(arguments) | Command::Cancel(arguments) => {
                run_query(*arguments, is_cancellation).await.map(Some)
            }
            Command::Migrate(arguments) => run_migrate(arguments).await.map(|()| None),
        }
    };
    let summary = run_until_interrupt(work, "interrupted")
        .map_err(|error| OutcomeOpen("the command failed".into()).mark_error(error))?;
    let Some((summary, network)) = summary else {
        return Ok(());
    };
    print_line!("{summary}");
    let (expected_status, other_count) = match is_cancellation {
        true => ("cancelled", summary.count_uncancelled()),
        false => ("finalized", summary.count_unfinalized()),
    };
    let message = format!("transfers not {expected_status}: {other_count}");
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
    ensure!(other_count == 0, message);
    Ok(())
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
    rows: Spool<Row>,
    batch_id: Option<String>,
    writer: ResultWriter,
}

async fn run_submit(arguments: SubmitArguments) -> Result<Option<(Summary, Network)>> {
    let (has_file, is_retry) = (arguments.file.is_some(), arguments.retry_refused);
    let submission = (spawn_blocking(|| prepare_submission(arguments)).await?)
        .map_err(|error| OutcomeOpen::before_sending().mark_error(error))?;
    let Some(submission) = submission else {
        return Ok(None);
    };
    let Submission {
        network,
        rows,
        batch_id,
        writer,
    } = submission;
    let summary = match is_retry {
        true => submit::retry_rows(&network, &rows, batch_id.as_deref(), writer).await,
        false => submit::submit_rows(&network, &rows, batch_id.as_deref(), writer).await,
    }?;
    if has_file && summary.counts.contains_key(&RowStatus::AlreadyFinalized) {
        print_diagnostic!("already_finalized rows were not paid again");
    }
    let has_past_expiry = |row: &Row| {
        row.previous_date_ms.is_some()
            && Some(row.unsigned.as_ref().get_expires_at_ms()) < row.date_ms
    };
    if summary
        .counts
        .contains_key(&RowStatus::Expired { is_final: false })
        && let Some(row) = rows.iter_rows().find(|row| has_past_expiry(row))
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
        retry_refused,
        common,
        single,
    } = arguments;
    let has_new_id = path.is_none() && single.id.is_none();
    ensure!(
        !(has_new_id && retry_refused),
        InvalidInput(
            "--retry-refused needs the --id of the refused transfer, because a new id is a new payment; nothing was sent".into()
        )
    );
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
        is_submission: true,
        previous_date_ms: previous_date.map(|date| date.0),
        ..common.input.into_options(&network)
    };
    network.client_config.has_unique_ids = options.has_unique_ids;
    let input = match &path {
        Some(path) => SpooledFile::read_spooled(path, &network.get_configuration(), &options)
            .and_then(SpooledFile::require_dates)
            .map(|file| (file, REPEAT_HINT.to_owned())),
        None => single
            .build_file(&network.get_configuration(), &options)
            .map(|(file, retry_hint)| (file.into(), retry_hint))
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
        file.rows.count_rows(),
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
        file.rows.count_rows(),
    )?;
    print_diagnostic!("{description}; to retry safely, {retry_hint}");
    Ok(Some(Submission {
        network,
        rows: file.rows,
        batch_id: options.batch_id,
        writer,
    }))
}

/// What `status` looks up, or `cancel` cancels.
enum Query {
    Rows {
        rows: Vec<Row>,
        batch_id: Option<String>,
    },
    Id(IdQuery),
}

async fn run_query(
    arguments: StatusArguments,
    is_cancellation: bool,
) -> Result<(Summary, Network)> {
    let (network, query, writer) =
        spawn_blocking(move || prepare_query(arguments, is_cancellation)).await??;
    let summary = match (query, is_cancellation) {
        (Query::Rows { rows, .. }, false) => status::look_up_rows(&network, &rows, writer).await,
        (Query::Rows { rows, batch_id }, true) => {
            submit::cancel_rows(&network, &rows, batch_id.as_deref(), writer).await
        }
        (Query::Id(query), false) => status::look_up_id(&network, &query, writer).await,
        (Query::Id(query), true) => submit::cancel_id(&network, &query, writer).await,
    };
    Ok((summary?, network))
}

fn prepare_query(
    arguments: StatusArguments,
    is_cancellation: bool,
) -> Result<(Network, Query, ResultWriter)> {
    let StatusArguments {
        file: path,
        id,
        expires_at_ms,
        ledger_ids,
        common,
    } = arguments;
    let mut network = common.network.load_current_network()?;
    let configuration = network.get_configuration();
    // The cancellation of an altered reference would leave its original payable.
    let options = InputOptions {
        is_lookup: !is_cancellation,
        ..common.input.into_options(&network)
    };
    // No gateway derives the ids of a named file.
    network.client_config.has_ledger_ids = ledger_ids || options.batch_id.is_some();
    network.client_config.has_unique_ids = options.has_unique_ids;
    let result_paths = ResultPaths {
        results: common.output,
        receipts: common.receipts,
    };
    if let Some(path) = path {
        let rows = status::read_lookup_rows(&path, &configuration, &options)
            .map_err(|error| mark_unknown_member(&network, error))?;
        let writer = ResultWriter::create(&network, &result_paths, rows.len())?;
        let batch_id = options.batch_id;
        return Ok((network, Query::Rows { rows, batch_id }, writer));
    }
    let reference = id.as_deref().unwrap_or_default().trim();
    ensure!(!reference.is_empty(), InvalidInput(EMPTY_ID_MESSAGE.into()));
    let parse_id = match is_cancellation {
        true => parse_reference,
        false => parse_lookup_reference,
    };
    let key = TransferKey {
        debtor_member: resolve_member(&network, options.member)?,
        id: parse_id(reference, options.ignores_leading_zeros)
            .map_err(|reason| anyhow!(InvalidInput(format!("--id: {reason}"))))?,
    };
    let apply_date = |date_ms| {
        compute_expiry_ms(
            date_ms,
            expires_at_ms.unwrap_or(0),
            configuration.get_parameters(),
        )
    };
    let expires_at_ms = options.date_ms.map(apply_date).or(expires_at_ms);
    let query = Query::Id(IdQuery {
        reference: reference.into(),
        key: LookupKey { key, expires_at_ms },
        date_ms: options.date_ms,
    });
    let writer = ResultWriter::create(&network, &result_paths, 1)?;
    Ok((network, query, writer))
}

/// Returns `member`, or else the default member, if it exists.
fn resolve_member(network: &Network, member: Option<MemberId>) -> Result<MemberId> {
    let member = (member.or(network.get_default_member())).context(InvalidInput(
        "--member is required, because the config file has no key_file".into(),
    ))?;
    if network.get_configuration().find_member(member).is_none() {
        let error = UnknownMemberError(format!("--member: member {member} does not exist"));
        return Err(mark_unknown_member(
            network,
            InvalidInput::mark_error(error.into()),
        ));
    }
    Ok(member)
}

async fn run_migrate(arguments: MigrateArguments) -> Result<()> {
    let load_network = move || {
        let network = arguments.network.load_current_network()?;
        anyhow::Ok((
            resolve_member(&network, arguments.member.map(MemberId))?,
            network,
        ))
    };
    let (member, network) = spawn_blocking(load_network).await??;
    submit::migrate_member(&network, member).await?;
    print_line!("member {member} is migrated");
    Ok(())
}
