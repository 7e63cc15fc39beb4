//! Signatures decide which authority issued a certificate, whatever its names and key identifiers.

use std::time::SystemTime;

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
        sign_serial_numbers(
            &self.build_issuer(index),
            (SystemTime::now(), 1),
            serials,
            None,
        )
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
        let (ca_file, client) = (
            hierarchy.issue_authorities(&[0, 1, 2]),
            hierarchy.issue_client(2),
        );
        let is_served = is_served(&ca_file, &hierarchy.sign_lists(), &client).await;
        assert_eq!(is_served, expected, "serial {serial}");
    }
}

#[tokio::test]
async fn a_revoked_authority_with_the_name_of_a_parent_locks_out_nobody_else() {
    let nodes = [('R', 0), ('A', 0), ('A', 0), ('B', 2)];
    let hierarchy = Hierarchy::new(&nodes, &[AUTHORITY_SERIAL + 1]);
    let (ca_file, crl_file) = (
        hierarchy.issue_authorities(&[0, 1, 2, 3]),
        hierarchy.sign_lists(),
    );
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
    assert_start_fails(&cycle, &lists, "only certify each other").await;
}

/// The root has revoked the parent, whose certificate and list are missing.
#[tokio::test]
async fn a_missing_parent_with_the_name_of_a_listed_authority_ends_access() {
    let hierarchy = Hierarchy::new(&[('R', 0), ('R', 0), ('A', 1)], &[AUTHORITY_SERIAL + 1]);
    let (ca_file, lists) = (
        hierarchy.issue_authorities(&[0, 2]),
        hierarchy.sign_list(0) + &hierarchy.sign_list(2),
    );
    assert!(!is_served(&ca_file, &lists, &hierarchy.issue_client(2)).await);
}

#[tokio::test]
async fn a_presented_certificate_withdraws_neither_a_revocation_nor_an_expiry_of_a_parent() {
    let mut hierarchy = Hierarchy::new(&[('R', 0), ('A', 0), ('B', 1)], &[]);
    let (now, mut client) = (SystemTime::now(), hierarchy.issue_client(2));
    let successor = hierarchy.issue_with_expiry(1, now + YEAR);
    client.pem += &(hierarchy.issue_authority(2, true) + &successor);
    let ca_file =
        hierarchy.issue_authorities(&[0, 2]) + &hierarchy.issue_with_expiry(1, now - YEAR);
    assert!(!is_served(&ca_file, &hierarchy.sign_lists(), &client).await);

    hierarchy.revoked_serials.push(AUTHORITY_SERIAL + 1);
    let (ca_file, lists) = (
        hierarchy.issue_authorities(&[0, 1, 2]),
        hierarchy.sign_lists(),
    );
    assert!(!is_served(&ca_file, &lists, &client).await);
    assert!(is_served(&(ca_file + &successor), &lists, &client).await);
}

/// TLS accepts no SHA-1 signature, but checks none on a root.
#[tokio::test]
async fn a_root_with_a_sha_1_signature_is_a_root() {
    let arguments = "req -x509 -newkey rsa:2048 -sha1 -noenc -subj /CN=old -keyout key.pem";
    let hierarchy = Hierarchy::new(&[('R', 0)], &[]);
    let mut authority = write_files(
        &(run_openssl(arguments, &[]).unwrap() + &hierarchy.issue_authorities(&[0])),
        "",
    );
    authority.config.client_crl_file = None;
    assert!(
        Server::start(&authority)
            .await
            .is_served(&hierarchy.issue_client(0))
            .await
    );
}

/// OpenSSL selects issuers by key identifier and tries one path. So it gets the same authorities
/// with identifiers and without cycles, while the server's certificates may have neither property.
async fn compare_decisions_with_openssl(allows_path_limits: bool) {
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
        // webpki tries every chain of equal names, and refuses a client after 100 signature checks.
        let may_exceed_path_limits = allows_path_limits
            && (nodes.iter())
                .any(|(name, _)| nodes.iter().filter(|(other, _)| other == name).count() > 2);
        let lists = hierarchy.sign_lists();
        let mut certificates = Vec::new();
        for (index, &(_, parent)) in nodes.iter().enumerate() {
            certificates.push(hierarchy.issue_authority(index, rng.random()));
            if parent != index && rng.random() {
                certificates.push(hierarchy.issue_reverse_certificate(index, rng.random()));
            }
        }
        certificates.shuffle(&mut rng);
        let authority = write_files(&certificates.concat(), &lists);
        let server = Server::start(&authority).await;
        let all = String::from_iter(
            (indexes.clone()).map(|index| hierarchy.issue_authority(index, true)),
        );
        for index in indexes {
            let mut client = hierarchy.issue_client(index);
            let expected = is_accepted_by_openssl(&all, &lists, &client.pem);
            for index in hierarchy.iter_path(index).take(rng.random_range(0..3)) {
                client.pem += &hierarchy.issue_authority(index, rng.random());
            }
            let is_served = server.is_served(&client).await;
            assert!(
                is_served == expected || (!is_served && may_exceed_path_limits),
                "is_served is {is_served}: seed {seed}, client of {index} in {nodes:?}, revoked {:?}",
                hierarchy.revoked_serials
            );
            decision_counts[usize::from(is_served)] += 1;
        }
    }
    println!("refused and served clients: {decision_counts:?}");
    assert!(decision_counts.iter().all(|count| *count >= SEED_COUNT));
}

#[tokio::test]
async fn decisions_on_generated_hierarchies_agree_with_openssl() {
    compare_decisions_with_openssl(true).await;
}

/// KB583.
#[tokio::test]
#[should_panic = "is_served is false"]
async fn a_valid_client_is_served_however_many_authorities_share_a_name() {
    compare_decisions_with_openssl(false).await;
}
