//! `delmora settlement`.

use std::io::{BufWriter, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args, Subcommand};
use delmora_banking::amount::describe_amount;
use delmora_banking::network::Network;
use delmora_banking::settlement::{
    describe_cycle, describe_enforcement, describe_terms, parse_cap, write_caps,
};
use delmora_client::{AppliedAction, Error, load_signing_key};
use delmora_types::settlement::{
    AGENT_KEY_FILE, AgentAction, CapSetting, Cycle, InitialCap, MAX_CLOSED_CYCLE_COUNT,
    SettlementState,
};
use delmora_types::{MemberId, SigningKey, print_diagnostic, print_line};

use super::{NetworkArguments, run_until_interrupt};

#[derive(Subcommand)]
pub enum Command {
    /// Prints the cycles, and each member's caps and net debits as CSV.
    Show(ReaderArguments),
    /// Sets net debit caps. A lowered cap refuses new debits and undoes nothing.
    #[command(after_help = "Example:\n  delmora settlement set-cap --member 7 EUR=250000.00")]
    #[command(group = ArgGroup::new("owner").required(true))]
    SetCap {
        /// The new caps.
        #[arg(required = true, value_name = "CURRENCY=AMOUNT", value_parser = parse_cap)]
        caps: Vec<InitialCap>,
        /// A member that gets these caps. May be repeated.
        #[arg(long, value_name = "ID", group = "owner")]
        member: Vec<u32>,
        /// Sets the caps of all members that have none of their own, future ones included.
        #[arg(long, group = "owner")]
        default: bool,
        #[command(flatten)]
        agent: AgentArguments,
    },
    /// Closes the open cycle at the end of a slot. It counts against caps until it is settled.
    CloseCycle(CycleArguments),
    /// Declares that a closed cycle's positions are paid, so that it no longer counts against caps.
    Settle(CycleArguments),
}

#[derive(Args)]
pub struct ReaderArguments {
    /// Selects one member [default: the member of the config's key_file, or else all].
    #[arg(long, value_name = "ID")]
    member: Option<u32>,
    #[command(flatten)]
    network: NetworkArguments,
}

impl ReaderArguments {
    /// Returns the network and the selected member.
    pub(super) fn load_network(&self) -> Result<(Network, Option<MemberId>)> {
        let network = self.network.load_current_network()?;
        let own_member = (self.network.config.as_ref()).and(network.get_default_member());
        Ok((network, self.member.map(MemberId).or(own_member)))
    }
}

#[derive(Args)]
pub struct CycleArguments {
    /// The cycle's number, which `delmora settlement show` prints. It makes a repeat harmless.
    #[arg(long, value_name = "N")]
    cycle: u64,
    #[command(flatten)]
    agent: AgentArguments,
}

#[derive(Args)]
pub struct AgentArguments {
    /// The settlement agent's key [default: that of the devnet].
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Signs only a record with this number, so that the command fails if another record came first.
    #[arg(long, value_name = "N")]
    record_number: Option<u64>,
    #[command(flatten)]
    network: NetworkArguments,
}

impl AgentArguments {
    fn load_key(&self) -> Result<SigningKey> {
        if let Some(path) = &self.key_file {
            return load_signing_key(path).context("--key-file");
        }
        ensure!(
            self.network.config.is_none(),
            "--config needs --key-file, the settlement agent's key"
        );
        load_signing_key(self.network.devnet.join(AGENT_KEY_FILE)).context(
            "the devnet has no agent's key; create it with --net-debit-cap, or pass --key-file",
        )
    }

    /// Returns the verified settlement state that has the effect of `action`.
    fn apply_action(&self, action: AgentAction) -> Result<SettlementState> {
        let (network, secret_key) = (self.network.load_current_network()?, self.load_key()?);
        let work = async {
            let client = network.start_client()?;
            match (client.apply_agent_action(&action, self.record_number, &secret_key)).await {
                Err(error @ Error::Unavailable { .. }) => Err(error).context(UNCONFIRMED_MESSAGE),
                result => Ok(result?),
            }
        };
        let AppliedAction {
            proved,
            was_submitted,
        } = run_until_interrupt(work, format!("interrupted; {UNCONFIRMED_MESSAGE}"))?;
        let slot = proved.slot_proof.header.slot;
        match was_submitted {
            true => print_diagnostic!("in force after slot {slot}"),
            false => print_diagnostic!("already in force after slot {slot}; nothing was sent"),
        }
        let settlement = proved.state.get_settlement().cloned();
        settlement.context("the state has no accounts")
    }
}

const UNCONFIRMED_MESSAGE: &str =
    "the record may still take effect, also after a halt of any length; repeat this command";

fn print_cycle(settlement: &SettlementState, number: u64) {
    let mut cycles = settlement.get_cycles().iter();
    let cycle = cycles.find(|cycle| cycle.number == number);
    print_line!(
        "{}",
        cycle.map_or(format!("cycle {number}: settled"), describe_cycle)
    );
}

fn print_cycles(cycles: &[Cycle]) {
    (cycles.iter()).for_each(|cycle| print_diagnostic!("{}", describe_cycle(cycle)));
    if cycles.len() > MAX_CLOSED_CYCLE_COUNT && !cycles[0].is_settled {
        print_diagnostic!(
            "warning: no cycle can close until cycle {} is settled",
            cycles[0].number
        );
    }
}

fn run_show(arguments: ReaderArguments) -> Result<()> {
    let ((network, member), output) = (arguments.load_network()?, BufWriter::new(stdout()));
    let work = async {
        let client = network.start_client()?;
        if let Some(member) = member {
            let account = client.fetch_account(member, None).await?.account;
            print_diagnostic!("{}", describe_enforcement(account.are_caps_enforced));
            print_cycles(&account.cycles);
            return write_caps([account].into_iter(), output);
        }
        let state = client.fetch_settlement_state(None).await?.state;
        let settlement = state
            .get_settlement()
            .context("the state has no accounts")?;
        print_diagnostic!("{}", describe_terms(&settlement.get_terms()).join("\n"));
        print_diagnostic!("next record: {}", settlement.get_record_count() + 1);
        print_cycles(settlement.get_cycles());
        write_caps(settlement.iter_accounts(), output)
    };
    run_until_interrupt(work, "interrupted")
}

fn run_set_cap(amounts: &[InitialCap], members: &[u32], agent: &AgentArguments) -> Result<()> {
    for (index, InitialCap { currency, .. }) in amounts.iter().enumerate() {
        let is_repeated = amounts[..index].iter().any(|cap| cap.currency == *currency);
        ensure!(!is_repeated, "{currency} is listed twice");
    }
    let members = match members {
        [] => vec![None],
        ids => ids.iter().map(|id| Some(MemberId(*id))).collect(),
    };
    let caps = Vec::from_iter(members.into_iter().flat_map(|member| {
        amounts.iter().map(move |amount| CapSetting {
            member,
            currency: amount.currency,
            cap_minor: amount.cap_minor,
        })
    }));
    let settlement = agent.apply_action(AgentAction::SetCaps { caps: caps.clone() })?;
    for cap in caps {
        let owner = (cap.member).map_or("every member without its own cap".into(), |id| {
            format!("member {id}")
        });
        let amount = describe_amount(cap.cap_minor.into(), cap.currency.as_str());
        print_line!("{owner}: cap {amount}");
    }
    if !settlement.get_terms().are_caps_enforced {
        print_diagnostic!("{}", describe_enforcement(false));
    }
    Ok(())
}

pub fn run_command(command: Command) -> Result<()> {
    let (action, CycleArguments { cycle, agent }) = match command {
        Command::Show(arguments) => return run_show(arguments),
        Command::SetCap {
            caps,
            member,
            agent,
            ..
        } => return run_set_cap(&caps, &member, &agent),
        Command::CloseCycle(arguments) => (
            AgentAction::CloseCycle {
                cycle: arguments.cycle,
            },
            arguments,
        ),
        Command::Settle(arguments) => (
            AgentAction::Settle {
                cycle: arguments.cycle,
            },
            arguments,
        ),
    };
    print_cycle(&agent.apply_action(action)?, cycle);
    Ok(())
}
