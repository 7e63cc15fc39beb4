//! The boundaries of single rules.

use delmora_execution::decide_transfer;
use delmora_types::Outcome::*;
use delmora_types::*;

use crate::chain::*;

fn build_permanent_key(member: u32, number: u128) -> TransferKey {
    build_key(member, number.to_be_bytes())
}

fn build_import_marker(chain: &Chain, member: u32, imports: Vec<ImportedId>) -> TransferBody {
    let id = make_dated_id(chain.get_time_ms(), format!("{imports:?}"));
    Marker::Import(imports).to_body(build_key(member, id), 0)
}

#[test]
fn a_dated_id_is_valid_only_in_its_range_whatever_its_deadline() {
    let mut chain = Chain::new(4, None);
    let now_ms = chain.get_time_ms();
    let (earliest_ms, latest_ms) = (now_ms - WINDOW_MS * 7 / 8, now_ms + WINDOW_MS / 8);
    let bodies = [earliest_ms - 1, earliest_ms, latest_ms, latest_ms + 1]
        .map(|time_ms| build_payment(build_key(1, make_dated_id(time_ms, "A")), 1, now_ms + 1));
    let predicted = (bodies.each_ref()).map(|body| {
        decide_transfer(
            &chain.ledger.state,
            encode_body(body).as_ref(),
            now_ms,
            None,
        )
    });
    assert_eq!(predicted, [Expired, Applied, Applied, Early]);
    assert_eq!(chain.append_bodies(&bodies, 0), predicted);
}

#[test]
fn the_first_of_a_payment_and_its_cancel_uses_the_id_for_ever() {
    let mut chain = Chain::new(4, None);
    let (paid, cancelled) = (build_permanent_key(1, 1), build_permanent_key(1, 2));
    for expected in [
        [Applied, Conflict, Marked, Conflict],
        [Duplicate, Conflict, Duplicate, Conflict],
    ] {
        let deadline_ms = chain.get_time_ms() + 1;
        let bodies = [
            build_payment(paid, 1, deadline_ms),
            Marker::Cancel.to_body(paid, deadline_ms),
            Marker::Cancel.to_body(cancelled, deadline_ms),
            build_payment(cancelled, 1, deadline_ms),
        ];
        assert_eq!(chain.append_bodies(&bodies, 0), expected);
        chain.advance_time(5 * WINDOW_MS);
    }
    let (head, _) = (chain.ledger.state.get_statements().build_proof(MemberId(1))).unwrap();
    assert_eq!(head.count, 1, "a marker is in no statement");
}

#[test]
fn a_full_quota_uses_no_id_and_leaves_an_eighth_for_markers() {
    let mut chain = Chain::new(4, Some(8));
    let deadline_ms = chain.get_time_ms() + WINDOW_MS;
    let payments = Vec::from_iter(
        (0..8).map(|number| build_payment(build_permanent_key(1, number), 1, deadline_ms)),
    );
    assert_eq!(chain.append_bodies(&payments, 0)[6..], [Applied, OverQuota]);
    let others = [
        Marker::Cancel.to_body(build_permanent_key(1, 8), deadline_ms),
        Marker::Cancel.to_body(build_permanent_key(1, 9), deadline_ms),
        build_payment(build_key(1, make_dated_id(chain.get_time_ms(), "A")), 1, 0),
        build_payment(build_permanent_key(2, 0), 1, deadline_ms),
    ];
    assert_eq!(
        chain.append_bodies(&others, 0),
        [Marked, OverQuota, Applied, Applied]
    );
    chain.set_limits(Some(1), 16, 0);
    assert_eq!(chain.append_bodies(&payments, 0)[6..], [Duplicate, Applied]);
    assert_eq!(
        chain
            .ledger
            .state
            .get_identity()
            .unwrap()
            .get_limits(MemberId(2))
            .quota,
        8
    );

    // A stored configuration keeps the quota of the genesis, which its hash covers.
    chain.append_change(governance::Operation::SuspendMember { id: MemberId(2) });
    chain.advance_time(WINDOW_MS);
    assert_eq!(chain.ledger.state.get_configuration().get_number(), 1);
}

#[test]
fn limits_cannot_be_set_before_version_4() {
    let mut chain = Chain::new(3, None);
    chain.set_limits(None, 1, 1);
    assert_eq!(chain.ledger.state.get_governance().get_change_count(), 0);
}

#[test]
fn an_import_is_whole_and_keeps_the_later_use_in_any_order() {
    let mut chain = Chain::new(3, None);
    let (key, mut imports) = (build_permanent_key(1, 1), Vec::new());
    for amount_minor in [1, 2] {
        let body = build_payment(key, amount_minor, chain.get_time_ms());
        assert_eq!(
            chain.append_bodies(std::slice::from_ref(&body), 0),
            [Applied]
        );
        imports.push(build_import(&body, chain.get_slot()));
        chain.advance_time(2 * WINDOW_MS);
    }
    chain.schedule_version_4();
    chain.advance_time(WINDOW_MS);
    let pay = |chain: &mut Chain, key| {
        chain.append_bodies(&[build_payment(key, 2, chain.get_time_ms())], 0)[0]
    };
    assert_eq!(pay(&mut chain, key), Unmigrated);
    assert_eq!(
        pay(&mut chain, build_key(1, derive_renewal_id(&key.id))),
        Applied
    );
    assert_eq!(
        pay(&mut chain, build_permanent_key(2, 1)),
        Applied,
        "its statement was empty"
    );

    chain.set_limits(None, 100, 1);
    let ascending = build_import_marker(&chain, 1, imports.clone());
    assert_eq!(chain.append_bodies(&[ascending], 0), [OverQuota]);
    assert_eq!(pay(&mut chain, key), Unmigrated);
    imports.reverse();
    let descending = build_import_marker(&chain, 1, imports);
    assert_eq!(chain.append_bodies(&[descending], 0), [Marked]);
    chain.advance_time(2 * WINDOW_MS);
    assert_eq!(pay(&mut chain, key), Duplicate);

    assert_eq!(pay(&mut chain, build_permanent_key(1, 2)), Unmigrated);
    let marker_key = build_key(1, derive_migrated_marker_id());
    assert_eq!(pay(&mut chain, marker_key), Applied);
    let migrated = Marker::Migrated.to_body(marker_key, chain.get_time_ms());
    assert_eq!(chain.append_bodies(&[migrated], 0), [Conflict]);
    assert_eq!(pay(&mut chain, build_permanent_key(1, 2)), Applied);
}

#[test]
fn only_the_canonical_form_of_a_marker_decodes_and_only_from_version_4_on() {
    let (key, chain) = (build_permanent_key(1, 1), Chain::new(4, None));
    let cancel = Marker::Cancel.to_body(key, 5);
    let import = build_import(&cancel, Slot(1));
    let dated_key = build_key(1, make_dated_id(5, "A"));
    for invalid in [
        TransferBody {
            amount_minor: 1,
            ..cancel.clone()
        },
        TransferBody {
            creditor_member: MemberId(2),
            ..cancel.clone()
        },
        TransferBody {
            remittance: "00".into(),
            ..cancel.clone()
        },
        TransferBody {
            currency: "#XX".into(),
            ..cancel.clone()
        },
        Marker::Migrated.to_body(key, 5),
        Marker::Progress(Slot(1)).to_body(dated_key, 5),
        Marker::Import(vec![import]).to_body(key, 5),
        Marker::Import(Vec::new()).to_body(dated_key, 5),
        Marker::Import(vec![import; Marker::MAX_IMPORT_COUNT + 1]).to_body(dated_key, 5),
    ] {
        assert!(
            invalid.with_signature(Signature([1; 64])).is_err(),
            "{invalid:?}"
        );
    }
    let bytes = encode_body(&cancel).as_bytes().to_vec();
    for (offset, byte) in [(31, 1), (33, 0xff), (33, b'c')] {
        let mut altered = bytes.clone();
        altered[offset] = byte;
        assert!(Transfer::decode(altered.into()).is_err(), "offset {offset}");
    }
    let largest = Marker::Import(vec![import; Marker::MAX_IMPORT_COUNT]);
    let transfer = encode_body(&largest.to_body(dated_key, 5));
    let decoded = Transfer::decode(transfer.as_bytes().to_vec().into()).unwrap();
    assert_eq!(decoded.as_ref().get_marker(), Some(largest));

    for (version, expected) in [(3, false), (4, true)] {
        let genesis = chain
            .network
            .genesis
            .with_protocol_version(version)
            .unwrap();
        let signed = cancel.sign(
            &genesis.get_network_id(),
            &chain.network.member_keys[1].secret_key,
        );
        let is_valid =
            GenesisVerifier::new(&genesis).verify_batch(&[], &[signed.unwrap().as_ref()]);
        assert_eq!(is_valid, expected);
    }
}

#[test]
fn a_receipt_proves_a_marker_only_if_it_used_the_id() {
    let mut chain = Chain::new(4, None);
    let marker =
        encode_body(&Marker::Cancel.to_body(build_permanent_key(1, 1), chain.get_time_ms()));
    let batch = Batch::from_transfers(&[marker.clone(), marker.clone()]).unwrap();
    let finalized = chain.append_batches(vec![batch], 0);
    let is_proved = [0, 1].map(|index| {
        let paths = ReceiptBuilder::new(&finalized).build_paths(index).unwrap();
        let receipt = paths.into_receipt(chain.network.prove_slot(&finalized));
        receipt.verify_inclusion(marker.as_ref()).is_ok()
    });
    assert_eq!(is_proved, [true, false]);
}
