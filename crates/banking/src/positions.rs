//! The certified positions of one cycle, and the file that proves them offline.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use delmora_client::{Client, ProofVerifier, StateAge};
use delmora_types::api::{AccountProof, AllAccountsProof, EvidenceVerifier};
use delmora_types::settlement::{Account, CurrencyCode, Cycle, Totals};
use delmora_types::{MemberId, SlotProof};
use serde::{Deserialize, Serialize};

use crate::anchors::AnchorSource;
use crate::carried_proofs::{LineEncoder, parse_line};
use crate::settlement::describe_cycle;
use crate::totals::Positions;
use crate::verify::SavedFile;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum AccountsProof {
    Member(AccountProof),
    All(AllAccountsProof),
}

/// The verified totals of one cycle, for one member or for all.
#[derive(Serialize, Deserialize)]
pub struct CyclePositions {
    positions_version: delmora_types::file::FormatVersion<1>,
    cycle: u64,
    proof: AccountsProof,
    /// No file proves it.
    #[serde(skip)]
    age: StateAge,
}

impl CyclePositions {
    /// Reads those of `member`, or else of all members, in `cycle`, or else in the open cycle.
    pub async fn fetch_proof(
        client: &Client,
        member: Option<MemberId>,
        cycle: Option<u64>,
    ) -> Result<Self> {
        let (proof, age) = match member {
            Some(member) => {
                let (proof, age) = client.fetch_account_with_age(member, cycle).await?;
                (AccountsProof::Member(proof), age)
            }
            None => {
                let (proved, age) = client.fetch_settlement_state_with_age(cycle).await?;
                let proof = AllAccountsProof::new(&proved.state, proved.slot_proof);
                (
                    AccountsProof::All(proof.context("the state has no accounts")?),
                    age,
                )
            }
        };
        let mut positions = Self {
            positions_version: Default::default(),
            cycle: 0,
            proof,
            age,
        };
        positions.cycle = cycle.unwrap_or(positions.get_open_cycle()?.number);
        positions.find_cycle()?;
        Ok(positions)
    }

    /// Verifies a file of [`Self::write_proof`].
    pub fn verify_file(verifier: &ProofVerifier, file: SavedFile) -> Result<Self> {
        let mut lines = file.into_lines();
        let (_, line) = lines.next().context("the file is empty")??;
        ensure!(lines.next().is_none(), "expected one line, found more");
        let positions: Self = parse_line(&line, verifier)?;
        match &positions.proof {
            AccountsProof::Member(proof) => proof.verify_inclusion(),
            AccountsProof::All(proof) => proof.verify_inclusion(),
        }?;
        verifier.verify_slot_proof(positions.get_slot_proof())?;
        positions.find_cycle()?;
        Ok(positions)
    }

    /// Writes the proof as one line, with signatures that outlast their validator set if they arrive in time.
    pub async fn write_proof(
        &mut self,
        (client, verifier): (&Client, &ProofVerifier),
        mut writer: impl Write,
    ) -> Result<()> {
        let (AccountsProof::Member(AccountProof { slot_proof, .. })
        | AccountsProof::All(AllAccountsProof { slot_proof, .. })) = &mut self.proof;
        let mut anchors = AnchorSource::new(client, verifier);
        if let Some(permanent) = anchors.anchor_slot_proof(slot_proof).await {
            *slot_proof = Arc::new(permanent);
        }
        let mut line = Vec::new();
        LineEncoder::default().append_line(self, verifier, &mut line)?;
        Ok(writer.write_all(&line)?)
    }

    /// The proof of the slot after which the totals hold.
    pub fn get_slot_proof(&self) -> &SlotProof {
        match &self.proof {
            AccountsProof::Member(proof) => &proof.slot_proof,
            AccountsProof::All(proof) => &proof.slot_proof,
        }
    }

    fn list_accounts(&self) -> Vec<&Account> {
        match &self.proof {
            AccountsProof::Member(proof) => vec![&proof.account],
            AccountsProof::All(proof) => proof.accounts.iter().map(|entry| &entry.0).collect(),
        }
    }

    fn get_first_account(&self) -> Result<&Account> {
        (self.list_accounts().first().copied()).context("the network has no members")
    }

    fn get_open_cycle(&self) -> Result<Cycle> {
        (self.get_first_account()?.cycles.last().copied()).context("the account has no cycle")
    }

    /// Returns the selected cycle, and its index in each account.
    fn find_cycle(&self) -> Result<(usize, Cycle)> {
        let (number, open_number) = (self.cycle, self.get_open_cycle()?.number);
        let mut cycles = self.get_first_account()?.cycles.iter().copied().enumerate();
        (cycles.find(|(_, cycle)| cycle.number == number)).with_context(|| {
            format!("cycle {number} does not exist in this state; cycles count from 1, and the open one is {open_number}")
        })
    }

    /// Returns the totals of the members and currencies that have a payment in the cycle.
    pub fn build_positions(&self) -> Result<Positions> {
        let ((index, _), mut positions) = (self.find_cycle()?, Positions::default());
        for account in self.list_accounts() {
            for book in &account.currencies {
                positions.insert_totals(account.member, book.currency, book.cycle_totals[index]);
            }
        }
        Ok(positions)
    }

    /// Returns a cycle that is closed in both files, and that has other slots in `other`, or other totals of a member of both.
    pub(crate) fn find_conflicting_cycle(&self, other: &Self) -> Option<u64> {
        let other_accounts = other.list_accounts();
        let closed_cycles = self.get_first_account().ok()?.cycles.iter();
        let is_conflicting = |cycle: &&Cycle| {
            let Some(other_cycle) = (other_accounts.first())
                .and_then(|account| find_closed_cycle(account, cycle.number))
                .map(|(_, cycle)| cycle)
            else {
                return false;
            };
            (cycle.first_slot, cycle.last_slot) != (other_cycle.first_slot, other_cycle.last_slot)
                || self.list_accounts().into_iter().any(|account| {
                    let index =
                        other_accounts.binary_search_by_key(&account.member, |other| other.member);
                    index.is_ok_and(|index| {
                        list_totals(account, cycle.number)
                            != list_totals(other_accounts[index], cycle.number)
                    })
                })
        };
        (closed_cycles.filter(|cycle| cycle.last_slot.is_some()))
            .find(is_conflicting)
            .map(|cycle| cycle.number)
    }

    /// Describes the cycle, whose totals these are, and which payments they omit.
    pub fn describe_coverage(&self) -> Result<String> {
        let ((_, mut cycle), account) = (self.find_cycle()?, self.get_first_account()?);
        cycle.is_settled |= self.age == StateAge::BeforeDrop;
        let doubt = match (self.age, cycle.last_slot, cycle.is_settled) {
            (StateAge::Unknown, Some(_), false) => ", and possibly settled since",
            _ => "",
        };
        let owner = match &self.proof {
            AccountsProof::Member(_) => format!("member {}", account.member),
            AccountsProof::All(proof) => format!("all {} members", proof.accounts.len()),
        };
        let slot = self.get_slot_proof().header.slot;
        let mut lines = vec![format!(
            "{}{doubt}; {owner}, as of slot {slot}",
            describe_cycle(&cycle)
        )];
        for book in (account.currencies.iter()).filter(|book| book.first_slot > cycle.first_slot) {
            let (currency, first_slot) = (book.currency, book.first_slot);
            lines.push(format!(
                "the totals in {currency} begin with slot {first_slot}"
            ));
        }
        // No state records whether caps were enforced throughout a cycle.
        let counted = Vec::from_iter(account.currencies.iter().map(|book| book.currency));
        lines.push(match account.are_caps_enforced {
            true => format!(
                "only payments in {counted:?} are counted; if caps were not enforced throughout the cycle, `delmora reconcile` totals any other currency"
            ),
            false => format!(
                "caps are not enforced, and only payments in {counted:?} are counted; `delmora reconcile` totals any other currency"
            ),
        });
        Ok(lines.join("\n  "))
    }
}

fn find_closed_cycle(account: &Account, number: u64) -> Option<(usize, &Cycle)> {
    let mut cycles = account.cycles.iter().enumerate();
    cycles.find(|(_, cycle)| cycle.number == number && cycle.last_slot.is_some())
}

/// Returns the totals of the closed cycle `number` that are not zero. A later state may have more currencies.
fn list_totals(account: &Account, number: u64) -> Option<Vec<(CurrencyCode, Totals)>> {
    let (index, _) = find_closed_cycle(account, number)?;
    let totals = (account.currencies.iter()).map(|book| (book.currency, book.cycle_totals[index]));
    Some(Vec::from_iter(
        totals.filter(|(_, totals)| *totals != Totals::default()),
    ))
}
