//! Complete ceremonies, with honest and faulty participants.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use delmora_types::coin::{PublicPolynomial, SecretPolynomial};
use delmora_types::file::{FileMode, load_json};
use delmora_types::{
    CoinPublicKey, Genesis, GenesisVerifier, MemberId, MemberKey, Parameters, Signer,
    ValidatorIndex, ValidatorKeys, Verifier,
};
use serde_json::{Value, json};

use crate::dealing::{CheckedDealing, Complaint, Dealing};
use crate::exchange::{COMPLAINTS, CONFIRMATIONS, DEALINGS, MEMBERS, VALIDATORS, write_once};
use crate::signed::Signed;
use crate::*;

const DEALER: ValidatorIndex = ValidatorIndex(2);
const RECIPIENT: ValidatorIndex = ValidatorIndex(1);

struct Ceremony {
    directory: tempfile::TempDir,
    exchange: Exchange,
    keys: Vec<CeremonyKey>,
}

impl Ceremony {
    fn register_participants(validator_count: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let exchange = Exchange::new(directory.path().join("exchange"));
        register_member(
            &exchange,
            &directory.path().join("member.json"),
            MemberId(7),
        )
        .unwrap();
        let register_operator = |index| {
            let path = directory.path().join(format!("{index}/ceremony-key.json"));
            register_validator(&exchange, &path, "eu-west", &format!("v{index}:7000")).unwrap();
            CeremonyKey::load(&path).unwrap()
        };
        let keys = (0..validator_count).map(register_operator).collect();
        Self {
            directory,
            exchange,
            keys,
        }
    }

    fn deal_all(validator_count: usize) -> Self {
        let ceremony = Self::register_participants(validator_count);
        let roster = create_roster(&ceremony.exchange, Parameters::new(0)).unwrap();
        for key in &ceremony.keys {
            create_dealing(&ceremony.exchange, &roster, key).unwrap();
        }
        ceremony
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn load_dealing(&self, dealer: ValidatorIndex) -> Dealing {
        load_json::<Signed<Dealing>>(&self.exchange.get_path(DEALINGS, dealer))
            .unwrap()
            .content
    }

    fn replace_dealing(&self, dealing: Dealing) {
        let path = self.exchange.get_path(DEALINGS, DEALER);
        fs::remove_file(&path).unwrap();
        let signed = Signed::new(dealing, &self.keys[DEALER.to_usize()].secret_key);
        write_once(&path, &signed, FileMode::Public).unwrap();
    }

    fn deal_again(&self) {
        let roster = self.exchange.load_roster().unwrap();
        self.replace_dealing(Dealing::generate(&roster, DEALER).unwrap());
    }

    fn confirm_all(&self) {
        for key in &self.keys {
            confirm_genesis(&self.exchange, key).unwrap();
        }
    }

    fn finish_as_observer(&self) -> Result<Genesis> {
        finish_ceremony(&self.exchange, None, &self.get_path("observer"))
    }
}

fn edit_file(path: &Path, pointer: &str, value: Value) {
    let mut json: Value = load_json(path).unwrap();
    *json.pointer_mut(pointer).unwrap() = value;
    fs::write(path, json.to_string()).unwrap();
}

#[track_caller]
fn assert_error_contains<T: std::fmt::Debug>(result: Result<T>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains(expected),
        "expected {expected:?} in {message:?}"
    );
}

#[test]
fn honest_ceremony_yields_one_genesis_and_a_working_coin() {
    for validator_count in [1, 7] {
        let ceremony = Ceremony::deal_all(validator_count);
        ceremony.confirm_all();
        let genesis = ceremony.finish_as_observer().unwrap();
        let member = MemberKey::load(ceremony.get_path("member.json")).unwrap();
        assert_eq!(
            genesis.get_members()[0].public_key,
            member.secret_key.get_public_key()
        );
        let mut shares = Vec::new();
        for (index, key) in ceremony.keys.iter().enumerate() {
            let directory = ceremony.get_path(&index.to_string());
            finish_ceremony(&ceremony.exchange, Some(key), &directory).unwrap();
            assert_eq!(
                Genesis::load(directory.join("genesis.json")).unwrap(),
                genesis
            );
            for name in ["ceremony-key.json", "validator-key.json"] {
                let mode = directory
                    .join(name)
                    .metadata()
                    .unwrap()
                    .permissions()
                    .mode();
                assert_eq!(mode & 0o777, 0o600);
            }
            let keys = ValidatorKeys::load(directory.join("validator-key.json")).unwrap();
            shares.push((
                keys.find_index(&genesis).unwrap(),
                keys.sign_coin_share(b"view"),
            ));
        }
        let verifier = GenesisVerifier::new(&genesis);
        let coin = verifier.combine_coin(b"view", &shares).unwrap();
        for subset in shares.windows(genesis.get_max_faults() + 1) {
            assert_eq!(verifier.combine_coin(b"view", subset), Ok(coin));
        }
        ceremony.confirm_all();
        assert_eq!(ceremony.finish_as_observer(), Ok(genesis));
    }
}

#[test]
fn invalid_share_names_its_dealer_to_everyone() {
    let ceremony = Ceremony::deal_all(4);
    let mut dealing = ceremony.load_dealing(DEALER);
    let identity = dealing.compute_share_identity(DEALER, RECIPIENT);
    let encryption_key = ceremony.keys[1].build_entry().unwrap().encryption_key;
    let wrong_share = SecretPolynomial::from_seed(&[1; 32], 2).compute_share(RECIPIENT);
    dealing.shares[1] = encryption_key
        .encrypt_share(&identity, wrong_share)
        .unwrap();
    ceremony.replace_dealing(dealing);

    let expected = "validator 2 (v2:7000) signed an invalid dealing: \
        the share of validator 1 does not match the commitments";
    assert_error_contains(
        confirm_genesis(&ceremony.exchange, &ceremony.keys[1]),
        expected,
    );
    assert_error_contains(
        confirm_genesis(&ceremony.exchange, &ceremony.keys[0]),
        expected,
    );
    assert_error_contains(ceremony.finish_as_observer(), expected);

    // The published key does not decrypt a replacement dealing.
    ceremony.deal_again();
    let complaint_path = ceremony.exchange.get_path(COMPLAINTS, "1-against-2");
    let complaint: Complaint = load_json(&complaint_path).unwrap();
    assert!(
        complaint
            .accusation
            .content
            .share_key
            .decrypt_share(&ceremony.load_dealing(DEALER).shares[1])
            .is_err()
    );
    assert_error_contains(ceremony.finish_as_observer(), expected);
    fs::remove_file(complaint_path).unwrap();
    ceremony.confirm_all();
    ceremony.finish_as_observer().unwrap();
}

#[test]
fn dealer_that_gives_one_validator_another_ciphertext_is_named() {
    let ceremony = Ceremony::deal_all(4);
    let valid = ceremony.load_dealing(DEALER);
    let mut invalid = valid.clone();
    invalid.shares.swap(0, 1);
    ceremony.replace_dealing(invalid);
    let error = confirm_genesis(&ceremony.exchange, &ceremony.keys[1]).unwrap_err();
    assert!(matches!(
        error,
        Error::InvalidDealing { dealer: DEALER, .. }
    ));
    ceremony.replace_dealing(valid);
    assert_eq!(ceremony.finish_as_observer(), Err(error));

    // The dealer cannot frame the accuser by putting the valid dealing into the complaint.
    edit_file(
        &ceremony.exchange.get_path(COMPLAINTS, "1-against-2"),
        "/accusation/content/dealing",
        load_json(&ceremony.exchange.get_path(DEALINGS, DEALER)).unwrap(),
    );
    assert_error_contains(
        ceremony.finish_as_observer(),
        "1-against-2.json: invalid signature",
    );
}

#[test]
fn stored_ceremony_files_yield_their_genesis_and_keys() {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("samples");
    for sample in samples.read_dir().unwrap() {
        let (sample, output) = (sample.unwrap().path(), tempfile::tempdir().unwrap());
        // A checkout does not keep the sample's mode.
        let copy_key_file = |name| {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, fs::read(sample.join(name)).unwrap()).unwrap();
            file
        };
        let key = CeremonyKey::load(copy_key_file("ceremony-key-0.json").path()).unwrap();
        let exchange = Exchange::new(sample.join("exchange"));
        let genesis = finish_ceremony(&exchange, Some(&key), output.path()).unwrap();
        for name in ["genesis.json", "validator-key.json"] {
            assert_eq!(
                load_json::<Value>(&output.path().join(name)).unwrap(),
                load_json::<Value>(&sample.join(name)).unwrap()
            );
        }
        let member = MemberKey::load(copy_key_file("member-key.json")).unwrap();
        assert_eq!(
            genesis.get_members()[0].public_key,
            member.secret_key.get_public_key()
        );
    }
}

/// KB605.
#[test]
fn a_ceremony_key_that_every_user_can_read_is_refused() {
    let ceremony = Ceremony::register_participants(1);
    let path = ceremony.directory.path().join("0/ceremony-key.json");
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    let message = CeremonyKey::load(&path).err().unwrap().to_string();
    assert!(message.contains("expected 0600"), "{message}");
}

#[test]
fn stored_complaint_names_its_accuser() {
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("samples/v2");
    let roster = Exchange::new(sample.join("exchange"))
        .load_roster()
        .unwrap();
    let complaint: Complaint = load_json(&sample.join("complaint.json")).unwrap();
    let fault = complaint.attribute_fault(&roster).unwrap();
    assert!(
        matches!(
            fault,
            Error::FalseComplaint {
                accuser: RECIPIENT,
                ..
            }
        ),
        "{fault}"
    );
}

#[test]
fn malformed_dealing_names_its_dealer() {
    let copied = |ceremony: &Ceremony, dealing: &mut Dealing| {
        *dealing = ceremony.load_dealing(ValidatorIndex(0));
    };
    type Corruption = fn(&Ceremony, &mut Dealing);
    let cases: [(Corruption, &str); 5] = [
        (copied, "does not decrypt"),
        (
            |_, dealing| dealing.shares.truncate(3),
            "expected 4 shares, found 3",
        ),
        (
            |_, dealing| dealing.commitments.push(dealing.commitments[0]),
            "expected 2, found 3",
        ),
        (
            |_, dealing| dealing.commitments[1] = CoinPublicKey([0; 96]),
            "not a G2 point",
        ),
        (
            |_, dealing| dealing.shares[1] = serde_json::from_str("\"00\"").unwrap(),
            "malformed",
        ),
    ];
    for (corrupt_dealing, expected) in cases {
        let ceremony = Ceremony::deal_all(4);
        let mut dealing = ceremony.load_dealing(DEALER);
        corrupt_dealing(&ceremony, &mut dealing);
        ceremony.replace_dealing(dealing);
        let error = confirm_genesis(&ceremony.exchange, &ceremony.keys[1]).unwrap_err();
        assert!(
            matches!(error, Error::InvalidDealing { dealer: DEALER, .. }),
            "{error}"
        );
        assert_eq!(ceremony.finish_as_observer(), Err(error.clone()));
        assert_error_contains::<()>(Err(error), expected);
    }
}

#[test]
fn commitment_that_cancels_the_others_names_its_dealer() {
    let ceremony = Ceremony::deal_all(4);
    let load_polynomial = |index| {
        let commitments = ceremony.load_dealing(ValidatorIndex(index)).commitments;
        PublicPolynomial::from_commitments(&commitments, 2).unwrap()
    };
    let others = load_polynomial(0)
        .add_polynomial(&load_polynomial(1))
        .add_polynomial(&load_polynomial(3));
    let mut dealing = ceremony.load_dealing(DEALER);
    dealing.commitments[0] = others.get_public_key();
    // The sign flag of the compressed point negates it.
    dealing.commitments[0].0[0] ^= 0x20;
    ceremony.replace_dealing(dealing);
    let expected = "validator 2 (v2:7000) signed an invalid dealing";
    assert_error_contains(
        confirm_genesis(&ceremony.exchange, &ceremony.keys[0]),
        expected,
    );
    assert_error_contains(ceremony.finish_as_observer(), expected);
}

#[test]
fn false_complaint_names_its_accuser_only_if_authentic() {
    for (signer, expected) in [
        (
            1,
            "validator 1 (v1:7000) complained about a valid share of validator 2",
        ),
        (0, "false.json: invalid signature"),
    ] {
        let ceremony = Ceremony::deal_all(4);
        let roster = ceremony.exchange.load_roster().unwrap();
        let signed = load_json(&ceremony.exchange.get_path(DEALINGS, DEALER)).unwrap();
        let dealing = CheckedDealing::new(&roster, DEALER, signed).unwrap();
        let complaint = Complaint::new(&ceremony.keys[signer], RECIPIENT, &dealing).unwrap();
        let path = ceremony.exchange.get_path(COMPLAINTS, "false");
        write_once(&path, &complaint, FileMode::Public).unwrap();
        assert_error_contains(ceremony.finish_as_observer(), expected);
        edit_file(&path, "/accusation/content/dealer", json!(4));
        assert_error_contains(
            ceremony.finish_as_observer(),
            "index 4 is not in the roster",
        );
    }
}

#[test]
fn file_altered_in_transit_names_no_validator() {
    let ceremony = Ceremony::deal_all(4);
    let path = ceremony.exchange.get_path(DEALINGS, DEALER);
    edit_file(&path, "/content/shares/0", json!("00"));
    assert_error_contains(
        ceremony.finish_as_observer(),
        "dealings/2.json: invalid signature",
    );
    fs::write(&path, vec![b' '; (1 << 20) + 1]).unwrap();
    assert_error_contains(ceremony.finish_as_observer(), "at most 1048576 bytes");
    fs::remove_file(path).unwrap();
    assert_error_contains(
        ceremony.finish_as_observer(),
        "dealings: no file yet from validators [2]",
    );
}

#[test]
fn every_validator_must_confirm_the_same_network_id() {
    let ceremony = Ceremony::deal_all(4);
    confirm_genesis(&ceremony.exchange, &ceremony.keys[3]).unwrap();
    assert_error_contains(ceremony.finish_as_observer(), "from validators [0, 1, 2]");
    ceremony.deal_again();
    for key in &ceremony.keys[..3] {
        confirm_genesis(&ceremony.exchange, key).unwrap();
    }
    assert_error_contains(ceremony.finish_as_observer(), "validator 3 confirmed");
    let get_path = |index| ceremony.exchange.get_path(CONFIRMATIONS, index);
    fs::copy(get_path(0), get_path(3)).unwrap();
    assert_error_contains(ceremony.finish_as_observer(), "3.json: invalid signature");
    assert!(!ceremony.get_path("observer").exists());
}

#[test]
fn roster_cannot_change_after_dealing() {
    let ceremony = Ceremony::deal_all(4);
    let path = ceremony.exchange.get_roster_path();
    edit_file(&path, "/parameters/backup_views", json!(0));
    assert_error_contains(ceremony.finish_as_observer(), "invalid roster_id");
    edit_file(&path, "/validators/0/content/address", json!("other:1"));
    assert_error_contains(
        ceremony.finish_as_observer(),
        "roster.json: invalid signature",
    );
}

#[test]
fn roster_rejects_invalid_entries() {
    let ceremony = Ceremony::register_participants(2);
    let exchange = &ceremony.exchange;
    let late_path = ceremony.get_path("late.json");
    let public_key = register_validator(exchange, &late_path, "us-east", "v1:7000").unwrap();
    assert_error_contains(
        create_roster(exchange, Parameters::new(0)),
        "v1:7000 is listed twice",
    );
    fs::remove_file(exchange.get_path(VALIDATORS, public_key)).unwrap();
    let roster = create_roster(exchange, Parameters::new(0)).unwrap();
    let late_key = CeremonyKey::load(&late_path).unwrap();
    assert_eq!(
        create_dealing(exchange, &roster, &late_key),
        Err(Error::NotInRoster(public_key))
    );
    assert_error_contains(
        create_roster(exchange, Parameters::new(1)),
        "different content",
    );
    edit_file(&exchange.get_path(MEMBERS, 7), "/content/id", json!(8));
    assert_error_contains(
        create_roster(exchange, Parameters::new(0)),
        "7.json: invalid signature",
    );
}

#[test]
fn registration_rejects_invalid_arguments_without_writing_a_key() {
    let ceremony = Ceremony::register_participants(1);
    for (name, region, address, expected) in [
        (
            "exchange/key.json",
            "eu",
            "host:1",
            "outside the exchange directory",
        ),
        (
            "0/../exchange/members/key.json",
            "eu",
            "host:1",
            "outside the exchange directory",
        ),
        ("key.json", "eu", "host", "expected host:port"),
        ("key.json", "eu", "https://host:1", "expected host:port"),
        ("key.json", "eu\x1b[2J", "host:1", "printable ASCII"),
        ("key.json", "", "host:1", "region length"),
    ] {
        let path = ceremony.get_path(name);
        assert_error_contains(
            register_validator(&ceremony.exchange, &path, region, address),
            expected,
        );
        assert!(!path.exists());
    }
    for (name, id, expected) in [
        ("key.json", 7, "already has an entry"),
        ("member.json", 8, "exists"),
    ] {
        let result = register_member(&ceremony.exchange, &ceremony.get_path(name), MemberId(id));
        assert_error_contains(result, expected);
    }
    assert!(!ceremony.exchange.get_path(MEMBERS, 8).exists());
}

#[test]
fn a_roster_whose_version_was_lowered_after_the_dealings_is_not_signed() {
    let ceremony = Ceremony::deal_all(4);
    let (exchange, key) = (&ceremony.exchange, &ceremony.keys[0]);
    assert_eq!(exchange.load_roster().unwrap().get_protocol_version(), 4);
    for version in [1, 2] {
        edit_file(&exchange.get_roster_path(), "/version", version.into());
        let expected = format!("roster.json has version {version}, expected 3");
        assert_error_contains(confirm_genesis(exchange, key), &expected);
        let roster = exchange.load_roster().unwrap();
        assert_error_contains(create_dealing(exchange, &roster, key), &expected);
    }
}
