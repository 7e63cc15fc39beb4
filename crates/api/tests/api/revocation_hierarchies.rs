//! Signatures decide which authority issued a certificate, whatever its names and key identifiers.

use std::time::{Duration, SystemTime};

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

use crate::authority::{Authority, Credential, YEAR, replace_file, sign_serial_numbers};
use crate::fixture::get_bind_error;
use crate::openssl::{is_accepted_by_openssl, run_openssl};
use crate::revocation::Server;

const SEED_COUNT: u64 = 100;
/// The certificate of authority `index` has this serial number plus `index`.
const AUTHORITY_SERIAL: u64 = 100;
const CLIENT_SERIAL: u64 = 200;
const REVERSE_SERIAL: u64 = 300;

/// A forest of authorities, each with its own key.
struct Hierarchy {
    /// The name of each authority and the index of its parent, which for a root is its own.
    nodes: Vec<(char, usize)>,
    keys: Vec<KeyPair>,
    revoked_serials: Vec<u64>,
}

impl Hierarchy {
    fn new(nodes: &[(char, usize)], revoked_serials: &[u64]) -> Self {
        Self {
            nodes: nodes.to_vec(),
            keys: Vec::from_iter(nodes.iter().map(|_| KeyPair::generate().unwrap())),
            revoked_serials: revoked_serials.to_vec(),
        }
    }

    fn build_parameters(&self, index: usize) -> CertificateParams {
        let mut parameters = CertificateParams::default();
        (parameters.distinguished_name).push(DnType::CommonName, self.nodes[index].0);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters
    }

    fn build_issuer(&self, index: usize) -> Issuer<'_, &KeyPair> {
        Issuer::new(self.build_parameters(index), &self.keys[index])
    }

    fn certify_key(&self, index: usize, signer: usize, serial: u64, has_key_id: bool) -> String {
        let mut parameters = self.build_parameters(index);
        parameters.serial_number = Some(serial.into());
        parameters.use_authority_key_identifier_extension = has_key_id;
        let certificate = parameters.signed_by(&self.keys[index], &self.build_issuer(signer));
        certificate.unwrap().pem()
    }

    fn issue_authority(&self, index: usize, has_key_id: bool) -> String {
        let serial = AUTHORITY_SERIAL + index as u64;
        self.certify_key(index, self.nodes[index].1, serial, has_key_id)
    }

    /// Returns another certificate for the key of authority `index`, from its parent.
    fn issue_with_expiry(&self, index: usize, not_after: SystemTime) -> String {
        let mut parameters = self.build_parameters(index);
        parameters.not_after = not_after.into();
        let issuer = self.build_issuer(self.nodes[index].1);
        let certificate = parameters.signed_by(&self.keys[index], &issuer);
        certificate.unwrap().pem()
    }

    /// Returns a certificate of authority `index` for its parent's key, which forms a cycle.
    fn issue_reverse_certificate(&self, index: usize, has_key_id: bool) -> String {
        let serial = REVERSE_SERIAL + index as u64;
        self.certify_key(self.nodes[index].1, index, serial, has_key_id)
    }

    fn issue_authorities(&self, indexes: &[usize]) -> String {
        String::from_iter((indexes.iter()).map(|index| self.issue_authority(*index, false)))
    }

    fn issue_client(&self, index: usize) -> Credential {
        let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        let serial_number = CLIENT_SERIAL + index as u64;
        parameters.serial_number = Some(serial_number.into());
        parameters.use_authority_key_identifier_extension = true;
        let certificate = parameters.signed_by(&key, &self.build_issuer(index));
        let pem = certificate.unwrap().pem() + &key.serialize_pem();
        Credential { pem, serial_number }
    }

    fn sign_list(&self, index: usize) -> String {
        let get_issuer_index = |serial: u64| match serial.checked_sub(CLIENT_SERIAL) {
            Some(index) => index as usize,
            None => self.nodes[(serial - AUTHORITY_SERIAL) as usize].1,
        };
        let serials = (self.revoked_serials.iter().copied())
            .filter(|serial| get_issuer_index(*serial) == index);
        sign_serial_numbers(&self.build_issuer(index), SystemTime::now(), serials, None)
    }

    fn sign_lists(&self) -> String {
        String::from_iter((0..self.nodes.len()).map(|index| self.sign_list(index)))
    }

    /// Yields `index` and its ancestors.
    fn iter_path(&self, index: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(index), |child| {
            Some(self.nodes[*child].1).filter(|parent| parent != child)
        })
    }
}

/// Returns the authority of a server that has these files.
fn write_files(ca_file: &str, crl_file: &str) -> Authority {
    let authority = Authority::new();
    replace_file(&authority.config.client_ca_file, ca_file);
    replace_file(authority.config.client_crl_file.as_ref().unwrap(), crl_file);
    authority
}

async fn is_served(ca_file: &str, crl_file: &str, client: &Credential) -> bool {
    let authority = write_files(ca_file, crl_file);
    Server::start(&authority).await.is_served(client).await
}

async fn assert_start_fails(ca_file: &str, crl_file: &str, expected: &str) {
    let authority = write_files(ca_file, crl_file);
    let error = get_bind_error("127.0.0.1:0", Some(authority.config.clone())).await;
    assert!(error.contains(expected), "{error}");
}

#[tokio::test]
async fn a_rollover_certificate_is_not_a_root() {
    for (serial, expected) in [
        (AUTHORITY_SERIAL + 1, false),
        (AUTHORITY_SERIAL + 2, false),
        (CLIENT_SERIAL, true),
    ] {
        let hierarchy = Hierarchy::new(&[('R', 0), ('A', 0), ('A', 1)], &[serial]);
        for listed in [&[0, 1, 2][..], &[0, 2], &[2]] {
            let crl_file = hierarchy.sign_lists() + &hierarchy.issue_authorities(&[0, 1]);
            let (ca_file, client) = (
                hierarchy.issue_authorities(listed),
                hierarchy.issue_client(2),
            );
            assert_eq!(
                is_served(&ca_file, &crl_file, &client).await,
                expected,
                "serial {serial}, listed {listed:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_revoked_authority_with_the_name_of_a_parent_locks_out_nobody_else() {
    let nodes = [('R', 0), ('A', 0), ('A', 0), ('B', 2)];
    let hierarchy = Hierarchy::new(&nodes, &[AUTHORITY_SERIAL + 1]);
    let ca_file = hierarchy.issue_authorities(&[0, 1, 3]);
    let crl_file = hierarchy.sign_list(0) + &hierarchy.issue_authorities(&[2]);
    assert!(!is_served(&ca_file, &crl_file, &hierarchy.issue_client(1)).await);
    assert!(is_served(&ca_file, &crl_file, &hierarchy.issue_client(3)).await);
}

#[tokio::test]
async fn two_keys_that_certify_each_other_are_not_a_root() {
    let hierarchy = Hierarchy::new(&[('R', 0), ('A', 0), ('A', 1)], &[AUTHORITY_SERIAL + 1]);
    let cycle = hierarchy.issue_authority(2, true) + &hierarchy.issue_reverse_certificate(2, true);
    let (ca_file, lists) = (
        hierarchy.issue_authorities(&[0, 1]) + &cycle,
        hierarchy.sign_lists(),
    );
    assert!(!is_served(&ca_file, &lists, &hierarchy.issue_client(2)).await);
    assert_start_fails(&cycle, &lists, "whose certificate is missing").await;
}

#[tokio::test]
async fn a_missing_parent_may_be_a_rollover_of_the_root_with_its_name() {
    let hierarchy = Hierarchy::new(&[('R', 0), ('R', 0), ('A', 1)], &[AUTHORITY_SERIAL + 1]);
    let (ca_file, lists) = (hierarchy.issue_authorities(&[0, 2]), hierarchy.sign_list(0));
    assert_start_fails(&ca_file, &lists, "whose certificate is missing").await;
}

/// Authority 3 is a stranger with the root's name.
#[tokio::test]
async fn a_certificate_of_a_stranger_neither_withdraws_a_revocation_nor_validates_a_list() {
    let nodes = [('R', 0), ('A', 0), ('B', 1), ('R', 3)];
    let hierarchy = Hierarchy::new(&nodes, &[]);
    let sign_list = |index| {
        let serials = [AUTHORITY_SERIAL + 1].into_iter();
        sign_serial_numbers(
            &hierarchy.build_issuer(index),
            SystemTime::now(),
            serials,
            None,
        )
    };
    let forged = String::from_iter([0, 1, 3].map(|index| hierarchy.certify_key(index, 3, 1, true)));
    let crl_file = sign_list(0) + &forged + &hierarchy.issue_authorities(&[1]);
    for listed in [&[0, 2][..], &[0, 1, 2]] {
        let ca_file = hierarchy.issue_authorities(listed);
        assert!(!is_served(&ca_file, &crl_file, &hierarchy.issue_client(2)).await);
    }
    let ca_file = hierarchy.issue_authorities(&[0, 1, 2]);
    assert_start_fails(&ca_file, &(sign_list(3) + &forged), "list 1: no key of").await;
}

/// Authority 3 is a stranger.
#[tokio::test]
async fn an_untrusted_certificate_does_not_outlast_the_expiry_of_a_listed_one() {
    let hierarchy = Hierarchy::new(&[('R', 0), ('A', 0), ('B', 1), ('S', 3)], &[]);
    for (index, others) in [(0, [1, 2]), (1, [0, 2])] {
        let mut parameters = hierarchy.build_parameters(index);
        parameters.not_after = (SystemTime::now() - YEAR).into();
        let expired = parameters.signed_by(&hierarchy.keys[index], &hierarchy.build_issuer(0));
        let ca_file = expired.unwrap().pem() + &hierarchy.issue_authorities(&others);
        for signer in [0, 3] {
            let crl_file = hierarchy.sign_lists()
                + &hierarchy.certify_key(index, signer, 1, true)
                + &hierarchy.issue_authorities(&[3]);
            assert!(!is_served(&ca_file, &crl_file, &hierarchy.issue_client(2)).await);
        }
    }
}

#[tokio::test]
async fn another_certificate_of_a_revoked_parent_withdraws_no_revocation() {
    let hierarchy = Hierarchy::new(&[('R', 0), ('A', 0), ('B', 1)], &[]);
    let (now, client) = (SystemTime::now(), hierarchy.issue_client(2));
    let sign_list = |time, serials: &[u64]| {
        sign_serial_numbers(
            &hierarchy.build_issuer(0),
            time,
            serials.iter().copied(),
            None,
        )
    };
    for not_after in [now - YEAR, now + YEAR] {
        let parent = hierarchy.issue_authorities(&[1]);
        let crl_file = sign_list(now, &[AUTHORITY_SERIAL + 1]) + &parent;
        let authority = write_files(&hierarchy.issue_authorities(&[0, 2]), &crl_file);
        let server = Server::start(&authority).await;
        // The refusal of the root's client shows that the older file is loaded.
        let predecessor = hierarchy.issue_with_expiry(1, not_after);
        server.install_lists(&[sign_list(now - YEAR, &[CLIENT_SERIAL]), predecessor]);
        server
            .wait_until_served(&hierarchy.issue_client(0), false)
            .await;
        assert!(!server.is_served(&client).await);

        server.install_lists(&[sign_list(now, &[]), parent]);
        server.wait_until_served(&client, true).await;
    }
}

#[tokio::test]
async fn a_parent_that_is_replaced_together_with_its_revocation_locks_out_nobody() {
    let mut hierarchy = Hierarchy::new(&[('R', 0), ('A', 0), ('B', 1)], &[]);
    let crl_file = hierarchy.sign_list(0) + &hierarchy.issue_authorities(&[1]);
    let authority = write_files(&hierarchy.issue_authorities(&[0, 2]), &crl_file);
    let server = Server::start(&authority).await;
    hierarchy.revoked_serials = vec![AUTHORITY_SERIAL + 1, CLIENT_SERIAL];
    let successor = hierarchy.issue_with_expiry(1, SystemTime::now() + YEAR);
    server.install_lists(&[hierarchy.sign_list(0), successor]);
    server
        .wait_until_served(&hierarchy.issue_client(0), false)
        .await;
    assert!(server.is_served(&hierarchy.issue_client(2)).await);
}

#[tokio::test]
async fn an_expired_untrusted_parent_is_reported_and_hides_no_revocation() {
    let mut hierarchy = Hierarchy::new(&[('R', 0), ('A', 0), ('B', 1)], &[]);
    let (ca_file, client) = (
        hierarchy.issue_authorities(&[0, 2]),
        hierarchy.issue_client(2),
    );
    let not_after = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000);
    let expired = hierarchy.issue_with_expiry(1, not_after);
    let crl_file = hierarchy.sign_list(0) + &expired + &hierarchy.issue_authorities(&[1]);
    assert!(is_served(&ca_file, &crl_file, &client).await);

    hierarchy.revoked_serials.push(AUTHORITY_SERIAL + 1);
    let authority = write_files(&ca_file, &(hierarchy.sign_list(0) + &expired));
    let server = Server::start(&authority).await;
    assert!(!server.is_served(&client).await);
    let metric = "certificate_expiry_timestamp_seconds{setting=\"client_crl_file\"}";
    server.fixture.wait_for_metric(metric, 1_000_000_000).await;
}

/// Authority 2 is unrelated. The absent authorities 3 and 4 have certified the root's key.
#[tokio::test]
async fn a_redundant_certificate_of_a_listed_root_needs_no_issuer() {
    let nodes = [('R', 0), ('A', 0), ('U', 2), ('L', 3), ('R', 4)];
    let hierarchy = Hierarchy::new(&nodes, &[CLIENT_SERIAL, CLIENT_SERIAL + 2]);
    let (listed, client) = (
        hierarchy.issue_authorities(&[0, 1, 2]),
        hierarchy.issue_client(1),
    );
    let lists = hierarchy.sign_list(0) + &hierarchy.sign_list(1);
    for signer in [3, 4] {
        let redundant = hierarchy.certify_key(0, signer, 1, true);
        assert!(is_served(&(listed.clone() + &redundant), &lists, &client).await);
        let crl_file = hierarchy.sign_list(2) + &lists + &redundant;
        assert!(is_served(&listed, &crl_file, &client).await);
    }
}

/// TLS accepts no SHA-1 signature, but checks none on a root.
#[tokio::test]
async fn a_root_with_a_sha_1_signature_is_a_root() {
    let arguments = "req -x509 -newkey rsa:2048 -sha1 -noenc -subj /CN=old -keyout key.pem";
    let hierarchy = Hierarchy::new(&[('R', 0)], &[]);
    let ca_file = run_openssl(arguments, &[]).unwrap() + &hierarchy.issue_authorities(&[0]);
    assert!(
        is_served(
            &ca_file,
            &hierarchy.sign_lists(),
            &hierarchy.issue_client(0)
        )
        .await
    );
}

/// OpenSSL selects issuers by key identifier and tries one path. So it gets the same authorities
/// with identifiers and without cycles, while the server's certificates may have neither property.
#[tokio::test]
async fn decisions_on_generated_hierarchies_agree_with_openssl() {
    let mut decision_counts = [0; 2];
    for seed in 0..SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let indexes = 0..rng.random_range(3..8);
        let nodes = Vec::from_iter(indexes.clone().map(|index: usize| {
            let distance = [0, 1, 1, 1, 2, 3][rng.random_range(0..6)];
            (rng.random_range('A'..='C'), index.saturating_sub(distance))
        }));
        let serials = (indexes.clone())
            .flat_map(|index| [AUTHORITY_SERIAL, CLIENT_SERIAL].map(|first| first + index as u64));
        let hierarchy = Hierarchy::new(
            &nodes,
            &Vec::from_iter(serials.filter(|_| rng.random_bool(0.15))),
        );
        // Each tree has a listed authority: its last one.
        let find_root = |index| hierarchy.iter_path(index).last();
        let is_listed = Vec::from_iter(indexes.clone().map(|index| {
            rng.random()
                || (index + 1..nodes.len()).all(|later| find_root(later) != find_root(index))
        }));
        let lists = hierarchy.sign_lists();
        let mut files = [vec![lists.clone()], Vec::new()];
        for (index, &(_, parent)) in nodes.iter().enumerate() {
            files[usize::from(is_listed[index])]
                .push(hierarchy.issue_authority(index, rng.random()));
            if parent != index && is_listed[parent] && rng.random() {
                files[1].push(hierarchy.issue_reverse_certificate(index, rng.random()));
            }
        }
        files.iter_mut().for_each(|parts| parts.shuffle(&mut rng));
        let authority = write_files(&files[1].concat(), &files[0].concat());
        let server = Server::start(&authority).await;
        let all = String::from_iter(
            (indexes.clone()).map(|index| hierarchy.issue_authority(index, true)),
        );
        for index in indexes {
            let mut client = hierarchy.issue_client(index);
            let expected = is_accepted_by_openssl(&all, &lists, &client.pem)
                && hierarchy.iter_path(index).any(|index| is_listed[index]);
            for index in (hierarchy.iter_path(index)).take_while(|index| !is_listed[*index]) {
                client.pem += &hierarchy.issue_authority(index, rng.random());
            }
            assert_eq!(
                server.is_served(&client).await,
                expected,
                "seed {seed}, client of {index} in {nodes:?}, listed {is_listed:?}, revoked {:?}",
                hierarchy.revoked_serials
            );
            decision_counts[usize::from(expected)] += 1;
        }
    }
    println!("refused and served clients: {decision_counts:?}");
    assert!(decision_counts.iter().all(|count| *count >= SEED_COUNT));
}
