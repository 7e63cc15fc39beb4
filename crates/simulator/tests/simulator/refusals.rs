//! What an origin does with a body that a block refuses without using its id (D10).

use delmora_simulator::{Scenario, Simulation, Verdict};
use delmora_types::{Marker, MemberId, Outcome, Slot, Transfer, TransferBody, ValidatorIndex};

const ORIGIN: ValidatorIndex = ValidatorIndex(0);

fn list_outcomes(simulation: &Simulation, transfer: &Transfer) -> Vec<Outcome> {
    (1..=simulation.get_tip().0)
        .flat_map(|slot| simulation.get_block(Slot(slot)).unwrap().iter_outcomes())
        .filter(|(other, _)| other.get_body() == transfer.as_ref().get_body())
        .map(|(_, outcome)| outcome)
        .collect()
}

#[test]
fn a_body_over_the_quota_enters_one_block_for_each_submission() -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    scenario.parameters.permanent_id_quota = Some(8);
    let mut simulation = Simulation::start(scenario)?;
    simulation.set_load_running(false);
    simulation.run_for(3_000)?;
    let template = simulation.create_transfer().as_ref().to_body();
    let payments = Vec::from_iter((1..=8).map(|index| {
        simulation.sign_transfer(&TransferBody {
            debtor_member: MemberId(0),
            id: [index; 16],
            ..template.clone()
        })
    }));
    let refused = &payments[7];
    for (round, transfers) in [&payments[..], &payments[7..], &payments[7..]]
        .into_iter()
        .enumerate()
    {
        simulation.submit_transfers(ORIGIN, transfers.to_vec());
        simulation.run_for(30_000)?;
        assert_eq!(
            list_outcomes(&simulation, refused),
            vec![Outcome::OverQuota; round + 1]
        );
        assert_eq!(simulation.get_charged_bytes(ORIGIN), 0);
    }
    let cancel = Marker::Cancel.to_body(refused.as_ref().get_key(), template.expires_at_ms);
    let cancel = simulation.sign_transfer(&cancel);
    simulation.submit_transfers(ORIGIN, vec![cancel.clone()]);
    simulation.run_for(30_000)?;
    assert_eq!(list_outcomes(&simulation, &cancel), [Outcome::Marked]);
    assert_eq!(simulation.get_charged_bytes(ORIGIN), 0);
    Ok(())
}
