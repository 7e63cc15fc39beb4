//! Two commit certificates for one slot, which more than `f` faulty validators can produce.

use delmora_core::message::VoteKind;
use delmora_core::{Message, StopReason};

use crate::harness::Harness;
use crate::peers::*;

#[test]
fn second_commit_certificate_stops_the_replica_only_if_its_block_differs() {
    let [block, other_block] = [0, 1].map(|view| build_empty_block(get_leader(view)));
    for is_executed in [false, true] {
        let mut voter = Harness::start_voter();
        // The ingress refuses a certificate of a finalized slot, so these pass it before that.
        let [same_input, conflicting_input] = [&block, &other_block].map(|block| {
            let statement = build_statement(1, VoteKind::Commit, block);
            let message = Message::Certificate(voter.quorum.certify_statement(statement));
            voter.verify_message(voter.quorum.0[0], message).unwrap()
        });
        if is_executed {
            voter.deliver_proposal(0, &block);
        }
        voter.deliver_certificate(build_statement(0, VoteKind::Commit, &block));
        assert_eq!(voter.ledger.state.get_link().slot == SLOT, is_executed);

        voter.run_replica(Some(same_input));
        assert_eq!(voter.stop_reasons, []);
        voter.run_replica(Some(conflicting_input));
        assert_eq!(voter.stop_reasons, [StopReason::ConflictingChain(SLOT)]);

        // A stopped replica executes nothing further.
        if !is_executed {
            voter.deliver_proposal(0, &block);
            assert_ne!(voter.ledger.state.get_link().slot, SLOT);
        }
    }
}
