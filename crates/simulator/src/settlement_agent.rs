//! A settlement agent that sets caps and closes and settles cycles at random, with stale, skipped,
//! expired and forged records among its valid ones.

use delmora_core::Input;
use delmora_types::governance::GovernanceRecord;
use delmora_types::settlement::{
    AgentAction, AgentRecord, CapSetting, CycleSchedule, InitialCap, InitialSettlement,
    SettlementState,
};
use delmora_types::{MemberId, SecretKey, TransferBody, ValidatorIndex};
use rand::Rng;

use crate::random::sample_choice;
use crate::scenario::START_WALL_MS;
use crate::{Scenario, Simulation};

const AGENT_SEED: [u8; 32] = [0xa9; 32];
const MAX_AMOUNT_MINOR: u64 = 10;

impl Scenario {
    /// Gives the genesis an agent, a schedule, and caps that a few payments reach. It needs protocol version 4.
    pub fn enforce_caps(&mut self) {
        let cap = InitialCap {
            currency: "EUR".parse().expect("it has 3 capitals"),
            cap_minor: 2 * MAX_AMOUNT_MINOR,
        };
        let public_key = SecretKey::from_seed(AGENT_SEED).get_public_key();
        let mut settlement = InitialSettlement::new(public_key, vec![cap]);
        settlement.terms.schedule = Some(CycleSchedule {
            interval_ms: 7_000,
            offset_ms: 1_234,
        });
        self.parameters.settlement = Some(settlement.into());
    }
}

impl Simulation {
    /// The settlement state at the tip of the reference chain.
    pub fn get_settlement(&self) -> Option<&SettlementState> {
        self.chain.get_state(self.chain.get_tip()).get_settlement()
    }

    fn sample_member(&mut self) -> MemberId {
        MemberId((self.random).random_range(0..self.scenario.get_member_count() as u32))
    }

    /// Returns `body`, in a network with caps with a random creditor, amount and currency.
    pub(crate) fn vary_payment(&mut self, body: TransferBody) -> TransferBody {
        if self.scenario.parameters.settlement.is_none() {
            return body;
        }
        TransferBody {
            creditor_member: self.sample_member(),
            amount_minor: self.random.random_range(0..=MAX_AMOUNT_MINOR),
            currency: sample_choice(
                &mut self.random,
                &["EUR", "EUR", "EUR", "EUR", "USD", "CHF"],
            )
            .into(),
            ..body
        }
    }

    /// Sometimes submits one record to `origin`, without the API's checks.
    pub(crate) fn run_settlement_agent(&mut self, origin: ValidatorIndex) {
        let Some(settlement) = self.get_settlement() else {
            return;
        };
        let (record_count, open) = (settlement.get_record_count(), settlement.get_open_cycle());
        let oldest = settlement
            .get_cycles()
            .iter()
            .find(|cycle| !cycle.is_settled);
        let oldest = *oldest.expect("the open cycle is not settled");
        let action = match self.random.random_range(0..16) {
            0 => AgentAction::CloseCycle { cycle: open.number },
            1..4 => AgentAction::Settle {
                cycle: oldest.number,
            },
            4..7 => {
                let members = [
                    None,
                    Some(self.sample_member()),
                    Some(self.sample_member()),
                    Some(MemberId(999)),
                ];
                let currency = sample_choice(&mut self.random, &["EUR", "EUR", "USD"]);
                let cap = CapSetting {
                    member: sample_choice(&mut self.random, &members),
                    currency: currency.parse().expect("it has 3 capitals"),
                    cap_minor: self.random.random_range(0..4 * MAX_AMOUNT_MINOR),
                };
                AgentAction::SetCaps { caps: vec![cap] }
            }
            _ => return,
        };
        let record = AgentRecord {
            number: record_count + sample_choice(&mut self.random, &[0, 1, 1, 1, 1, 1, 2]),
            expires_at_ms: START_WALL_MS + self.queue.now_ms + self.random.random_range(0..10_000),
            action,
        };
        let seed = if self.random.random_ratio(1, 8) {
            [0; 32]
        } else {
            AGENT_SEED
        };
        let network_id = self.keyring.genesis.get_network_id();
        let record =
            GovernanceRecord::sign_agent_record(&network_id, &SecretKey::from_seed(seed), record);
        self.push_input(origin.to_usize(), Input::SubmitRecord(record));
    }
}
