//! JSON from clients, validators and files. Each input is parsed as every type.
#![no_main]

use std::fmt::Debug;

use delmora_types::api::*;
use delmora_types::governance::Change;
use delmora_types::settlement::AgentRecord;
use delmora_types::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

fn check_round_trip<T: DeserializeOwned + Serialize + PartialEq + Debug>(
    input: &[u8],
) -> Option<T> {
    let value = serde_json::from_slice(input).ok()?;
    let json = serde_json::to_vec(&value).unwrap();
    assert_eq!(serde_json::from_slice::<T>(&json).unwrap(), value);
    Some(value)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_round_trip::<Transfer>(input);
    check_round_trip::<FinalizedBlock>(input);
    check_round_trip::<Receipt>(input);
    check_round_trip::<ChainProof>(input);
    check_round_trip::<SubmitResponse>(input);
    check_round_trip::<Status>(input);
    check_round_trip::<BlockSummary>(input);
    check_round_trip::<Problem>(input);
    check_round_trip::<Genesis>(input);
    check_round_trip::<ValidatorKeys>(input);
    check_round_trip::<MemberKey>(input);
    check_round_trip::<Change>(input);
    check_round_trip::<AgentRecord>(input);
    check_round_trip::<ChangeStatus>(input);
    check_round_trip::<ConfigurationProofPage>(input);
    check_round_trip::<CoverageCertificate>(input);
    check_round_trip::<IdentityUsage>(input);
    check_round_trip::<SettlementStatus>(input);
    check_round_trip::<StatementFrame>(input);
    check_round_trip::<SlotTrace>(input).map(|trace| trace.describe_cause());
    check_round_trip::<AccountProof>(input).map(|proof| proof.verify_inclusion());
    check_round_trip::<AllAccountsProof>(input).map(|proof| proof.verify_inclusion());
});
