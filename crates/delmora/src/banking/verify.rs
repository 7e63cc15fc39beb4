//! `delmora verify`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use anyhow::{Context, Result, bail, ensure};
use clap::{Arg, Args};
use delmora_banking::error::Inconclusive;
use delmora_banking::export::ExportFormat;
use delmora_banking::input::TransferFile;
use delmora_banking::output::OutputFile;
use delmora_banking::positions::CyclePositions;
use delmora_banking::verify::{
    ChainSource, FileComparison, PaymentStatus, ReplayMode, SavedFile, SavedFileKind, SavedSlot,
    StatementReport, audit_chains_with_files, confirm_receipts, verify_receipts, verify_statement,
};
use delmora_types::{Genesis, print_diagnostic, print_line};

use super::file_verifier::FileVerifier;
use super::verify_validators::print_validator_checks;
use super::{InputArguments, OfflineArguments, run_until_interrupt};
use crate::stored_archive::{MissingData, open_archive, verify_derived_data};

#[derive(Args)]
#[command(mut_args(restrict_argument))]
pub struct Arguments {
    /// Data directories, JSON Lines exports, statements and positions to verify. With --config, validators also confirm that no export or statement is void. With no path, running validators are compared.
    #[arg(group = "offline")]
    paths: Vec<PathBuf>,
    /// Verifies a file from `delmora transfer submit --receipts`. With --config, validators also confirm that no receipt is void.
    #[arg(long, value_name = "FILE", group = "offline")]
    receipts: Option<PathBuf>,
    /// Lists every payment that --receipts proves in this CSV file.
    #[arg(
        long,
        value_name = "FILE",
        requires = "receipts",
        conflicts_with = "paths"
    )]
    output: Option<PathBuf>,
    /// Also checks every transfer's signature and recomputes the outcomes. The ids go to temporary files in TMPDIR [default: /var/tmp].
    #[arg(long, requires = "paths", conflicts_with_all = ["receipts", "unpaid"])]
    replay: bool,
    /// Replays without checking the transfers' signatures. Certificates are still checked.
    #[arg(long, requires = "replay", conflicts_with_all = ["receipts", "unpaid"])]
    skip_signatures: bool,
    /// The validators' cold store, for blocks that have left their data directories: once, or once for each directory. S3 settings come from AWS_* variables.
    #[arg(long, value_name = "URL", requires = "paths", conflicts_with_all = ["receipts", "unpaid"])]
    cold_store: Vec<url::Url>,
    /// Requires that the statement proves that no row of this transfer file was paid. With --config, validators prove the time since its end.
    #[arg(
        long,
        value_name = "FILE",
        requires = "paths",
        conflicts_with = "receipts"
    )]
    unpaid: Option<PathBuf>,
    /// States that the ids of --unpaid are those that were signed, and no UETRs. A debtor with a gateway needs it.
    #[arg(long, requires = "unpaid", conflicts_with_all = ["receipts", "replay", "cold_store"])]
    ledger_ids: bool,
    #[command(flatten)]
    input: InputArguments,
    #[command(flatten)]
    offline: OfflineArguments,
}

/// Refuses the options that would have no effect.
fn restrict_argument(argument: Arg) -> Arg {
    match argument.get_id().as_str() {
        "timeout" => argument.conflicts_with("genesis"),
        // clap waives a requirement that conflicts with a given argument.
        _ if InputArguments::has_argument(&argument) => {
            (argument.requires("unpaid")).conflicts_with_all(["receipts", "replay", "cold_store"])
        }
        _ => argument,
    }
}

/// The paths of the command line, opened and sorted by kind.
#[derive(Default)]
struct Inputs {
    empty_exports: Vec<PathBuf>,
    statements: Vec<SavedFile>,
    positions: Vec<SavedFile>,
    chains: Vec<ChainSource>,
}

impl Inputs {
    fn open(files: &FileVerifier, paths: &[PathBuf], cold_store_urls: &[url::Url]) -> Result<Self> {
        let url_count = cold_store_urls.len();
        let directory_count = paths.iter().filter(|path| path.is_dir()).count();
        ensure!(
            url_count == 0 || directory_count > 0,
            "--cold-store needs a data directory"
        );
        ensure!(
            url_count <= 1 || url_count == directory_count,
            "--cold-store is given {url_count} times; expected once, or once for each of the {directory_count} directories"
        );
        let (mut inputs, mut cold_store_urls) = (Self::default(), cold_store_urls.iter().cycle());
        for path in paths {
            let get_name = || path.display().to_string();
            if path.is_dir() {
                let archive =
                    open_archive(files.verifier.get_genesis(), path, cold_store_urls.next());
                inputs.chains.push(archive.with_context(get_name)?);
                continue;
            }
            let file = SavedFile::open(path).with_context(get_name)?;
            match file.get_kind() {
                SavedFileKind::Empty => inputs.empty_exports.push(file.path),
                SavedFileKind::Statement => inputs.statements.push(file),
                SavedFileKind::Positions => inputs.positions.push(file),
                SavedFileKind::Export => inputs.chains.push(ChainSource::from_export(file)),
            }
        }
        Ok(inputs)
    }
}

/// Starts [`verify_derived_data`] for each directory in `paths`, so that it runs beside the check of the blocks.
fn start_log_checks(
    genesis: &Genesis,
    paths: &[PathBuf],
    cold_store_urls: &[url::Url],
) -> Vec<Option<JoinHandle<Result<MissingData>>>> {
    let mut cold_store_urls = cold_store_urls.iter().cycle();
    let start_check = |path: &PathBuf| {
        path.is_dir().then(|| {
            let (genesis, path) = (genesis.clone(), path.clone());
            let url = cold_store_urls.next().cloned();
            std::thread::spawn(move || verify_derived_data(&genesis, &path, url.as_ref()))
        })
    };
    paths.iter().map(start_check).collect()
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    if arguments.paths.is_empty() && arguments.receipts.is_none() {
        return print_validator_checks(&arguments.offline.network);
    }
    let files = &FileVerifier::new(arguments.offline, false)?;
    if let Some(path) = arguments.receipts {
        return print_receipt_report(files, &path, arguments.output.as_deref());
    }
    let Inputs {
        empty_exports,
        mut statements,
        positions,
        chains,
    } = Inputs::open(files, &arguments.paths, &arguments.cold_store)?;
    ensure!(
        !arguments.replay || !chains.is_empty(),
        "--replay needs a data directory or an export of blocks"
    );
    if let Some(unpaid) = arguments.unpaid {
        let Some(statement) = statements.pop().filter(|_| arguments.paths.len() == 1) else {
            bail!(
                "--unpaid needs exactly one path, a JSON Lines file from `delmora statement` that is not empty"
            );
        };
        // No gateway derives the ids of a named file.
        let has_ledger_ids = arguments.ledger_ids || arguments.input.batch_id.is_some();
        return print_unpaid_report(files, statement, (unpaid, arguments.input), has_ledger_ids);
    }
    for path in &empty_exports {
        print_line!(
            "{}: empty; it covers no slot and proves nothing",
            path.display()
        );
    }
    let positions = (positions.into_iter())
        .map(|file| Ok((file.path.clone(), verify_positions(files, file)?)))
        .collect::<Result<Vec<_>>>()?;
    let statement_reports = (statements.into_iter())
        .map(|file| {
            Ok((
                file.path.clone(),
                build_statement_report(files, file, None)?,
            ))
        })
        .collect::<Result<Vec<_>>>()?;
    let paths = Vec::from_iter(chains.iter().map(|source| source.path.clone()));
    let log_checks = start_log_checks(files.verifier.get_genesis(), &paths, &arguments.cold_store);
    let replay_mode = arguments.replay.then_some(match arguments.skip_signatures {
        true => ReplayMode::Outcomes,
        false => ReplayMode::OutcomesAndSignatures,
    });
    let mut comparison = FileComparison::default();
    for (path, positions) in &positions {
        comparison.add_positions(path, positions)?;
    }
    for (path, report) in &statement_reports {
        comparison.add_slots(path, &report.boundary_slots)?;
    }
    let reports = audit_chains_with_files(&files.verifier, chains, replay_mode, &mut comparison)?;
    files.confirm_ended_sets()?;
    let has_config = files.offline.network.config.is_some();
    for (path, positions) in &positions {
        print_positions_report(files, path, positions)?;
    }
    for (path, report) in &statement_reports {
        if has_config {
            files.confirm_chain(path, &report.boundary_slots)?;
        }
        print_line!("{}", describe_statement(path, report));
    }
    for ((path, report), log_check) in paths.iter().zip(reports).zip(log_checks) {
        // Operators verify data directories while no validator runs.
        if has_config && !path.is_dir() {
            files.confirm_chain(path, report.last_saved_slot.as_slice())?;
        }
        print_line!("{}: verified {}", path.display(), report.coverage);
        if let Some(thread) = log_check {
            let missing =
                (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            match missing.lacks_permanent_log {
                false => print_line!(
                    "  checked the blocks and the permanent log, not wal/, index/ or configurations/"
                ),
                true => print_line!(
                    "  checked the blocks, not wal/, index/ or configurations/; permanent-log/ has no file of these slots, so a start derives it from the blocks"
                ),
            }
            let missing_count = missing.statement_object_count;
            match (arguments.cold_store.is_empty(), missing_count) {
                (true, _) => {}
                (false, 0) => {
                    print_line!("  checked the history and statement objects of the cold store")
                }
                (false, _) => print_line!(
                    "  the cold store LACKS {missing_count} statement objects; copy them again, or the validator answers 503 for their slots until it has rebuilt them"
                ),
            }
        }
        if let Some(((_, last_slot), chain_hash)) = report.coverage.slots.zip(report.chain_hash) {
            print_line!("  chain hash of slot {last_slot}: {chain_hash}");
            if report.proved_slot < last_slot {
                print_line!(
                    "  no anchor proves the outcomes after slot {} yet; --replay recomputes them",
                    report.proved_slot
                );
            }
        }
    }
    let path_count = arguments.paths.len() - empty_exports.len();
    if path_count > 1 {
        let uncompared = comparison.list_uncompared_files();
        for (path, slot) in &uncompared {
            print_line!(
                "{}: NOT COMPARED through its last slot {slot}, which no other path has",
                path.display()
            );
        }
        match path_count - uncompared.len() {
            0 | 1 => {}
            count if count == path_count => {
                print_line!("all {count} agree in the slots that they share")
            }
            count => print_line!("the other {count} agree in the slots that they share"),
        }
    }
    Ok(())
}

fn verify_positions(files: &FileVerifier, file: SavedFile) -> Result<CyclePositions> {
    let name = file.path.display().to_string();
    CyclePositions::verify_file(&files.verifier, file)
        .and_then(|positions| files.confirm_ended_sets().map(|()| positions))
        .context(name)
}

fn print_positions_report(
    files: &FileVerifier,
    path: &Path,
    positions: &CyclePositions,
) -> Result<()> {
    if files.offline.network.config.is_some() {
        files.confirm_chain(
            path,
            SavedSlot::from_proof(positions.get_slot_proof()).as_slice(),
        )?;
    }
    print_line!(
        "{}: verified {}",
        path.display(),
        positions.describe_coverage()?
    );
    (positions.build_positions()?).write_csv(None, std::io::BufWriter::new(std::io::stdout()))
}

fn build_statement_report(
    files: &FileVerifier,
    file: SavedFile,
    unpaid: Option<(PathBuf, InputArguments)>,
) -> Result<StatementReport> {
    let verifier = &*files.verifier;
    // The claimant chooses the statement, so its member is never the default debtor.
    let load_rows = |_| {
        let Some((path, input)) = unpaid else {
            return Ok(Vec::new());
        };
        let options = input.into_member_options(files.find_default_member());
        Ok(TransferFile::read(&path, &verifier.get_configuration(), &options)?.rows)
    };
    let name = file.path.display().to_string();
    let report = verify_statement(verifier, file, load_rows).with_context(|| name.to_string())?;
    files
        .confirm_ended_sets()
        .with_context(|| name.to_string())?;
    Ok(report)
}

fn describe_statement(path: &Path, report: &StatementReport) -> String {
    let name = path.display();
    let (start, end) = (report.times.start, report.times.end);
    let times = match start.0 {
        _ if start >= end => "\n  complete for no period of time".into(),
        0 => format!("\n  complete for blocks stamped before {end}"),
        _ => format!("\n  complete for blocks stamped from {start} and before {end}"),
    };
    let warning = match report.covers_time_range() {
        true => "",
        false => "\n  INCOMPLETE for the time range that its first line states",
    };
    format!("{name}: verified {}{times}{warning}", report.coverage)
}

fn print_unpaid_report(
    files: &FileVerifier,
    file: SavedFile,
    unpaid: (PathBuf, InputArguments),
    has_ledger_ids: bool,
) -> Result<()> {
    let path = &file.path.clone();
    let mut report = build_statement_report(files, file, Some(unpaid))?;
    let (description, end) = (describe_statement(path, &report), report.times.end);
    let mut extension = Ok(());
    let mut configurations = vec![files.verifier.get_configuration()];
    if !files.offline.is_offline() {
        files.confirm_chain(path, &report.boundary_slots)?;
        let network = files.load_network()?;
        extension = run_until_interrupt(report.extend_to_current_slot(network), "interrupted")
            .with_context(|| format!("cannot read the statement from {end} on"));
        configurations.push(network.get_configuration());
    }
    print_diagnostic!("{description}");
    let excluded_count: usize = (configurations.iter().filter(|_| !has_ledger_ids))
        .map(|configuration| report.exclude_gateway_rows(configuration))
        .sum();
    if excluded_count > 0 {
        print_diagnostic!(
            "{excluded_count} rows may be paid: their debtor's gateway pays a return or a dated payment under another id than its UETR. Use the ids that `delmora gateway check --config` prints, with --ledger-ids"
        );
    }
    report.write_csv(std::io::stdout())?;
    if let Err(error) = extension {
        // A repeat can prove a `not_covered` row unpaid if it is cancelled, but never a `paid` one.
        if report.rows.iter().all(|row| row.1 != PaymentStatus::Paid) {
            return Err(error);
        }
        print_diagnostic!("{error:#}");
    }
    let unproved_count = report
        .rows
        .iter()
        .filter(|row| row.1 != PaymentStatus::NotPaid)
        .count();
    ensure!(
        unproved_count == 0,
        "{unproved_count} of {} rows are not proved unpaid for ever; that needs the statement of a party from the first slot, --config, whose validators prove the time since, and the debtor's `delmora transfer cancel`, without which a renewal can still pay a row",
        report.rows.len()
    );
    Ok(())
}

fn print_receipt_report(files: &FileVerifier, path: &Path, output: Option<&Path>) -> Result<()> {
    let create_file = |path| OutputFile::create(path, ExportFormat::Csv.get_output_kind());
    let mut output = output.map(create_file).transpose()?;
    let listing = output.as_mut().map(|file| file as &mut dyn Write);
    let report = match files.offline.network.config {
        Some(_) => run_until_interrupt(
            confirm_receipts(files.load_network()?, path, listing),
            "interrupted",
        ),
        None => verify_receipts(&files.verifier, path, listing)
            .and_then(|report| files.confirm_ended_sets().map(|()| report)),
    }
    .with_context(|| path.display().to_string())?;
    output.map(OutputFile::commit).transpose()?;
    report.details.iter().for_each(|line| print_line!("{line}"));
    let unlisted_count = report.transfer_count + report.marker_count - report.details.len() as u64;
    if unlisted_count > 0 {
        print_line!("and {unlisted_count} more; --output FILE lists all payments");
    }
    if report.marker_count > 0 {
        print_line!(
            "cancellations and other markers, not counted: {}",
            report.marker_count
        );
    }
    if report.repeat_count > 0 {
        print_line!("repeated lines, not counted: {}", report.repeat_count);
    }
    if report.void_count > 0 {
        print_line!("replaced void receipts, not counted: {}", report.void_count);
    }
    if report.transfer_count > 0 {
        print_line!("total: {}", report.totals);
    }
    let (name, count) = (path.display(), report.inclusion_only_count);
    print_line!("{name}: valid receipts: {}", report.transfer_count);
    if report.provisional_count > 0 {
        print_diagnostic!(
            "warning: {} receipts are provisional, and verify offline only until the validator set changes; `delmora transfer status FILE --receipts FILE` makes them permanent",
            report.provisional_count
        );
    }
    ensure!(
        count == 0,
        Inconclusive(format!(
            "{name}: {count} transfers have version 1 receipts, which prove inclusion only, not that they took effect; replace them with `delmora transfer status {name} --receipts {name}`"
        ))
    );
    Ok(())
}
