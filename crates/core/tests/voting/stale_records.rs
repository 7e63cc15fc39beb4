//! Records that an origin withdraws (G8).

use delmora_core::Input;
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::{MemberId, SignatureSet};

use crate::harness::Harness;
use crate::peers::*;

/// KB861.
#[test]
fn a_link_reset_withdraws_a_switch_and_no_other_change() {
    let switch = Operation::SetProtocolVersion {
        protocol_version: 4,
        deduplication_window_ms: None,
    };
    let suspension = Operation::SuspendMember { id: MemberId(0) };
    for (operation, is_kept) in [(switch, false), (suspension, true)] {
        let mut origin = Harness::start_voter();
        origin.run_replica(Some(Input::SubmitRecord(GovernanceRecord::Change {
            change: Change::new(&NETWORK.genesis, 1, vec![operation], u64::MAX),
            approvals: SignatureSet::default(),
        })));
        assert!(origin.replica.get_footprint().pending_bytes > 0);
        origin.run_replica(Some(Input::LinkReset(origin.quorum.0[0])));
        assert_eq!(origin.replica.get_footprint().pending_bytes > 0, is_kept);
    }
}
