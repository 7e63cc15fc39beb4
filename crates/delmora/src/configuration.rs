//! `delmora configuration`.

mod approve;
mod baseline;
mod propose;
mod rebuild;
mod show;
mod submit;
mod usage;

pub use self::submit::FaultMarginUnconfirmed;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Prints the verified configuration and the changes in progress, or a proposal in plain words.
    Show(show::Arguments),
    /// Checks a change with the validators and writes the proposal that operators approve.
    #[command(
        after_help = "Examples:\n  delmora configuration propose --add-member exchange/members/7.json\n  delmora configuration propose --remove-validator 3 --add-validator exchange/validators/KEY.json"
    )]
    Propose(Box<propose::Arguments>),
    /// Signs a proposal with a validator's governance or voting key. With --genesis it uses no network.
    Approve(approve::Arguments),
    /// Submits a proposal with a quorum of approvals, and waits for the proof that it is in force.
    Submit(submit::SubmitArguments),
    /// Suspends a member with its own key, without approvals. Only operators can resume it.
    Suspend(submit::MemberArguments),
    /// Revokes a member's previous key after --rotate-member-key, with its new key and without approvals.
    RetireKey(submit::MemberArguments),
    /// Changes a validator's peer address with its own key, without approvals, at most once a day.
    SetAddress(submit::AddressArguments),
    /// Rebuilds configuration proofs that every validator has lost, from all blocks of one data directory.
    RebuildProofs(rebuild::Arguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Show(arguments) => show::run_command(arguments),
        Command::Propose(arguments) => propose::run_command(*arguments),
        Command::Approve(arguments) => approve::run_command(arguments),
        Command::Submit(arguments) => submit::run_submit(arguments),
        Command::Suspend(arguments) => submit::run_suspend(arguments),
        Command::RetireKey(arguments) => submit::run_retire_key(arguments),
        Command::SetAddress(arguments) => submit::run_set_address(arguments),
        Command::RebuildProofs(arguments) => rebuild::run_command(arguments),
    }
}
