//! The members' agent ids and encryption keys.

use delmora_types::directory::*;
use delmora_types::governance::*;
use delmora_types::*;

use crate::chain::Chain;
use crate::common::*;

fn set_entry(id: u32, encryption_key: EncryptionKey, agent_ids: &[&str]) -> Operation {
    Operation::SetDirectoryEntry {
        id: MemberId(id),
        encryption_key,
        agent_ids: agent_ids.iter().map(|text| text.to_string()).collect(),
    }
}

fn generate_key() -> EncryptionKey {
    DecryptionKey::generate().compute_encryption_key()
}

#[test]
fn an_entry_needs_version_4_a_member_and_valid_unique_ids() {
    let (key, bic) = (generate_key(), "BANKDEFFXXX");
    let mut chain = Chain::with_version(3);
    chain.assert_skipped(
        &chain.approve_change(vec![set_entry(0, key, &[bic])]),
        "need protocol version 4",
    );
    let mut chain = Chain::with_version(4);
    chain.apply_change(vec![set_entry(0, key, &[bic])]);
    for (operation, cause) in [
        (set_entry(999, key, &[]), "does not exist"),
        (
            set_entry(1, key, &[bic]),
            "listed for member 0 and again for member 1",
        ),
        (set_entry(1, key, &["bankdeffxxx"]), "expected a BIC"),
        (set_entry(1, key, &["USABA:"]), "expected a BIC"),
        (set_entry(1, EncryptionKey([0; 32]), &[]), "small order"),
    ] {
        chain.assert_skipped(&chain.approve_change(vec![operation]), cause);
    }
    chain.apply_change(vec![
        set_entry(1, key, &[bic]),
        set_entry(0, key, &["USABA:1"]),
    ]);
}

#[test]
fn a_new_key_applies_only_to_later_messages_and_strands_no_transfer() {
    let (mut chain, keys) = (Chain::with_version(4), [generate_key(), generate_key()]);
    let first = chain.apply_change(vec![set_entry(0, keys[0], &[])]);
    let second = chain.apply_change(vec![
        set_entry(0, keys[1], &[]),
        set_entry(0, keys[1], &["A:1"]),
    ]);
    let member = second.find_member(MemberId(0)).unwrap();
    let entry = member.directory.as_ref().unwrap();
    assert_eq!(
        Vec::from_iter(entry.keys.iter().map(|key| key.encryption_key)),
        keys
    );
    let in_force_ms = chain.ledger.state.get_next_start_ms();
    assert_eq!(
        [0, in_force_ms, u64::MAX].map(|time_ms| entry.select_key_index(time_ms)),
        [0, 0, 1]
    );
    assert!(second.accepts_transfer(sign_transfer(1).as_ref(), &first));
    assert_eq!(
        borsh::from_slice::<MemberInfo>(&borsh::to_vec(member).unwrap()).unwrap(),
        *member
    );
}

#[test]
fn the_network_id_covers_the_directory() {
    let genesis = Chain::with_version(4).network.genesis;
    let compute_id = |agent_id: &str| {
        let mut entry = DirectoryEntry::default();
        entry.update_contents(vec![agent_id.into()], EncryptionKey([9; 32]), 0);
        genesis.with_directory(&[entry]).unwrap().get_network_id()
    };
    assert_ne!(compute_id("A:1"), compute_id("A:2"));
    assert_ne!(compute_id("A:1"), genesis.get_network_id());
}
