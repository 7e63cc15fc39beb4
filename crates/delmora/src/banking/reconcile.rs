//! `delmora reconcile`.

use std::io::{BufWriter, Stdout, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Arg, Args};
use delmora_banking::error::UnknownMemberError;
use delmora_banking::input::{InputOptions, TransferFile};
use delmora_banking::output::OutputFile;
use delmora_banking::range::Range;
use delmora_banking::reconcile::{
    Comparison, ComparisonCounts, POSITIONS_OUTPUT, Reconciliation, reconcile_member,
    reconcile_range, reconcile_source,
};
use delmora_banking::verify::{ChainSource, SavedFile, SavedFileKind};
use delmora_types::{Configuration, MemberId, print_diagnostic};

use super::file_verifier::FileVerifier;
use super::{
    InputArguments, NetworkArguments, OfflineArguments, RangeArguments, run_until_interrupt,
    update_configuration,
};
use crate::stored_archive::{add_stored_proofs, open_archive};

#[derive(Args)]
#[command(mut_args(require_compared_file))]
pub struct Arguments {
    /// A data directory or a JSON Lines export to read offline, instead of the validators. With --config, validators also confirm that the export is not void.
    #[arg(group = "offline")]
    path: Option<PathBuf>,
    /// The validator's cold store, for blocks that have left its data directory. S3 settings come from AWS_* variables.
    #[arg(long, value_name = "URL", requires = "path")]
    cold_store: Option<url::Url>,
    /// Writes the positions to this CSV file instead of standard output. --member limits them to one member.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Compares the range with a member's own transfer file and prints the differences instead of the positions.
    #[arg(long, value_name = "FILE")]
    compare: Option<PathBuf>,
    /// The compared file also lists the transfers that the member received.
    #[arg(long, requires = "compare")]
    incoming: bool,
    #[command(flatten)]
    range: RangeArguments,
    #[command(flatten)]
    input: InputArguments,
    #[command(flatten)]
    offline: OfflineArguments,
}

/// The options of a transfer file have no effect without one. `--member` also selects the positions.
fn require_compared_file(argument: Arg) -> Arg {
    match argument.get_id().as_str() {
        "timeout" => argument.conflicts_with("genesis"),
        id if id != "member" && InputArguments::has_argument(&argument) => {
            argument.requires("compare")
        }
        _ => argument,
    }
}

/// The options that do not depend on where the blocks are read.
struct Request {
    range: Range,
    only_member: Option<MemberId>,
    compared_path: Option<PathBuf>,
    options: InputOptions,
    output_path: Option<PathBuf>,
}

impl Request {
    fn set_default_member(&mut self, member: Option<MemberId>) {
        self.options.member = self.options.member.or(member);
    }

    fn read_compared_file(&self, configuration: &Configuration) -> Result<Option<TransferFile>> {
        let read_file = |path| TransferFile::read(path, configuration, &self.options);
        self.compared_path.as_deref().map(read_file).transpose()
    }

    fn check_member(&self, configuration: &Configuration) -> Result<()> {
        match self.only_member {
            Some(member) if configuration.find_member_index(member).is_none() => {
                bail!("--member {member} does not exist")
            }
            _ => Ok(()),
        }
    }

    fn create_output(&self) -> Result<Option<OutputFile>> {
        let create_file = |path| OutputFile::create(path, POSITIONS_OUTPUT);
        self.output_path.as_deref().map(create_file).transpose()
    }

    fn start_comparison<'a>(
        &self,
        configuration: &Configuration,
        file: Option<&'a TransferFile>,
        differences: &'a mut Stdout,
    ) -> Result<Option<Comparison<'a>>> {
        let Some(file) = file else {
            return Ok(None);
        };
        let member = (self.options.member)
            .context("--compare needs --member, or a config file with a key_file")?;
        let includes_incoming = self.options.includes_incoming;
        let mut comparison =
            Comparison::new(configuration, file, member, includes_incoming, differences)?;
        comparison.has_unique_ids = self.options.has_unique_ids;
        Ok(Some(comparison))
    }
}

fn read_from_validators(
    request: &mut Request,
    network: &NetworkArguments,
) -> Result<Reconciliation> {
    let network = network.load_network()?;
    request.set_default_member(network.get_default_member());
    let configuration_update = update_configuration(&network);
    let configuration = &network.get_configuration();
    // An invalid file is reported in an outage too, unless a later configuration may make it valid.
    let file = match request.read_compared_file(configuration) {
        Err(error) if !error.is::<UnknownMemberError>() => return Err(error),
        file => file,
    };
    configuration_update?;
    request.check_member(configuration)?;
    let (file, mut differences) = (file?, stdout());
    let comparison = request.start_comparison(configuration, file.as_ref(), &mut differences)?;
    // The positions of all members need whole blocks.
    let compared_member =
        (request.options.member).filter(|_| file.is_some() && request.output_path.is_none());
    let reconciling = async {
        match request.only_member.or(compared_member) {
            Some(member) => reconcile_member(&network, member, request.range, comparison).await,
            None => reconcile_range(&network, request.range, comparison).await,
        }
    };
    run_until_interrupt(reconciling, "interrupted")
}

fn open_source(
    files: &FileVerifier,
    path: &Path,
    cold_store_url: Option<&url::Url>,
) -> Result<ChainSource> {
    if path.is_dir() {
        let source = open_archive(files.verifier.get_genesis(), path, cold_store_url)?;
        return add_stored_proofs(&files.verifier, path).map(|()| source);
    }
    ensure!(
        cold_store_url.is_none(),
        "--cold-store needs a data directory"
    );
    let file = SavedFile::open(path)?;
    match file.get_kind() {
        SavedFileKind::Export => Ok(ChainSource::from_export(file)),
        SavedFileKind::Empty => bail!("it is empty; it covers no slot and proves nothing"),
        SavedFileKind::Statement | SavedFileKind::Positions => bail!(
            "it holds a statement or positions, which `delmora verify` reads; expected a data directory or an export of `delmora blocks`"
        ),
    }
}

fn read_offline(
    request: &mut Request,
    files: &FileVerifier,
    (path, cold_store_url): (&Path, Option<&url::Url>),
) -> Result<Reconciliation> {
    let (verifier, get_name) = (&files.verifier, || path.display().to_string());
    let source = open_source(files, path, cold_store_url).with_context(get_name)?;
    request.set_default_member(files.find_default_member());
    let (configuration, mut differences) = (&verifier.get_configuration(), stdout());
    let file = request.read_compared_file(configuration)?;
    let comparison = request.start_comparison(configuration, file.as_ref(), &mut differences)?;
    let state_directory = files.get_state_directory();
    let stored = reconcile_source(
        verifier,
        source,
        request.range,
        comparison,
        &state_directory,
    )
    .with_context(get_name)?;
    // An export carries the configurations in which later members join.
    request.check_member(&verifier.get_configuration())?;
    files.confirm_ended_sets().with_context(get_name)?;
    if files.offline.network.config.is_some() && !path.is_dir() {
        files.confirm_chain(path, stored.last_saved_slot.as_slice())?;
    }
    if let Some(slot) = stored.unproved_last_slot {
        let count = slot.0.min(verifier.get_genesis().get_parameters().window);
        print_diagnostic!(
            "the last {count} slots, through slot {slot}, are not counted, because no later block proves their outcomes"
        );
    }
    Ok(stored.reconciliation)
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let request = &mut Request {
        range: arguments.range.into_range(false),
        only_member: arguments.input.member.map(MemberId),
        compared_path: arguments.compare,
        options: InputOptions {
            is_comparison: true,
            includes_incoming: arguments.incoming,
            accepts_unknown_members: arguments.path.is_some(),
            ..arguments.input.into_member_options(None)
        },
        output_path: arguments.output,
    };
    // An unusable path is refused at once. The file is created later, so that a kill leaves none.
    request.create_output()?;
    let result = match &arguments.path {
        Some(path) => {
            let files = FileVerifier::new(arguments.offline, path.is_dir())?;
            read_offline(request, &files, (path, arguments.cold_store.as_ref()))
        }
        None => read_from_validators(request, &arguments.offline.network),
    }?;
    if let Some(mut output) = request.create_output()? {
        (result.positions).write_csv(request.only_member, &mut output)?;
        output.commit()?;
    } else if result.comparison.is_none() {
        (result.positions).write_csv(request.only_member, BufWriter::new(stdout()))?;
    }
    print_diagnostic!("verified {}", result.coverage);
    result
        .positions
        .describe_gross_totals()
        .iter()
        .for_each(|line| print_diagnostic!("{line}"));
    if let Some(ComparisonCounts {
        matched,
        missing,
        extra,
        different,
    }) = result.comparison
    {
        print_diagnostic!(
            "matched: {matched}, missing: {missing}, extra: {extra}, different: {different}"
        );
        ensure!(
            missing + extra + different == 0,
            "the file differs from the ledger"
        );
    }
    Ok(())
}
