//! The certificates that the lists of `client_crl_file` revoke.

use std::collections::{HashMap, HashSet};

use delmora_types::pem::{is_section, split_first_part};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::{PemObject, SectionKind};
use x509_parser::certificate::X509Certificate;
use x509_parser::der_parser::parse_der;
use x509_parser::num_bigint::BigUint;
use x509_parser::oid_registry::{
    OID_X509_EXT_DELTA_CRL_INDICATOR, OID_X509_EXT_ISSUER, OID_X509_EXT_ISSUER_DISTRIBUTION_POINT,
};
use x509_parser::revocation_list::CertificateRevocationList;
use x509_parser::x509::ReasonCode;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use super::certificate::{AnyError, is_signed_by};
use super::hierarchy::Hierarchy;
use super::name::CanonicalName;

/// A list's `thisUpdate`, in Unix seconds, and its number.
type Version = (i64, Option<BigUint>);

/// The lists of one issuer that replace each other.
#[derive(Default)]
struct Partition {
    serials: HashSet<Vec<u8>>,
    /// The highest one.
    version: Version,
    /// The highest one that a listed authority has signed, in the current file.
    verified_version: Option<Version>,
    /// The highest number of a full list that the delta lists extend.
    base_number: Option<BigUint>,
}

/// Partitions by their encoded distribution point, and whether their lists are delta lists.
type Partitions = HashMap<(Vec<u8>, bool), Partition>;

/// Returns whether the partition `key` has a verified list that is not older than `old`. A delta
/// list omits the entries of its base, so it needs that or a later full list.
fn is_replaced(partitions: &Partitions, key: &(Vec<u8>, bool), old: &Version) -> bool {
    let full_number =
        (partitions.get(&(key.0.clone(), false))).and_then(|full| full.verified_version.clone()?.1);
    partitions.get(key).is_some_and(|new| {
        new.verified_version.as_ref() >= Some(old) && new.base_number <= full_number
    })
}

/// Revoked serial numbers by the issuer's name.
///
/// That pair identifies a certificate (RFC 5280, 4.1.2.2). A list's distribution point and signing
/// key therefore do not limit its entries: they could only hide one (`journal/api-access.md`).
#[derive(Default)]
pub(super) struct Revocations {
    by_issuer: HashMap<CanonicalName, Partitions>,
    /// The file's certificates, which show the ancestors of listed authorities and are not trusted.
    pub certificates: Vec<CertificateDer<'static>>,
    /// The certificates of earlier files that were revoked, or whose keys have none in `certificates`.
    pub kept_certificates: Vec<CertificateDer<'static>>,
}

impl Revocations {
    pub fn contains_certificate(&self, certificate: &X509Certificate<'_>) -> bool {
        let serial = certificate.serial.to_bytes_be();
        (self
            .by_issuer
            .get(&CanonicalName::new(certificate.issuer())))
        .is_some_and(|partitions| {
            partitions
                .values()
                .any(|partition| partition.serials.contains(&serial))
        })
    }

    /// Yields the issuer of each list, and whether it has revoked anything.
    pub fn iter_issuers(&self) -> impl Iterator<Item = (&CanonicalName, bool)> {
        self.by_issuer.iter().map(|(issuer, partitions)| {
            (
                issuer,
                partitions
                    .values()
                    .any(|partition| !partition.serials.is_empty()),
            )
        })
    }

    /// Adds the entries of `previous`, except those whose list was replaced: in a valid file, by a
    /// verified list of the same partition that is not older. It keeps the certificates too.
    pub fn keep_previous(&mut self, previous: &Self, is_file_valid: bool) {
        let read_key = |certificate: &CertificateDer<'_>| {
            Some(
                parse_x509_certificate(certificate)
                    .ok()?
                    .1
                    .public_key()
                    .raw
                    .to_vec(),
            )
        };
        let keys = Vec::from_iter(self.certificates.iter().filter_map(read_key));
        // Without a revoked certificate, another one of its key would withdraw the revocation.
        let was_revoked = |certificate: &CertificateDer<'_>| {
            parse_x509_certificate(certificate)
                .is_ok_and(|(_, parsed)| previous.contains_certificate(&parsed))
        };
        self.kept_certificates = (previous
            .certificates
            .iter()
            .chain(&previous.kept_certificates))
        .filter(|certificate| !self.certificates.contains(certificate))
        .filter(|certificate| {
            was_revoked(certificate)
                || read_key(certificate).is_some_and(|key| !keys.contains(&key))
        })
        .cloned()
        .collect();
        for (issuer, previous_partitions) in &previous.by_issuer {
            for (key, old) in previous_partitions
                .iter()
                .filter(|(_, old)| !old.serials.is_empty())
            {
                let partitions = self.by_issuer.entry(issuer.clone()).or_default();
                if !(is_file_valid && is_replaced(partitions, key, &old.version)) {
                    let kept = partitions.entry(key.clone()).or_default();
                    kept.serials.extend(old.serials.iter().cloned());
                    kept.version = kept.version.clone().max(old.version.clone());
                }
            }
        }
    }

    /// Adds every valid list of `content`, in PEM or DER, and returns the first error.
    pub fn add_file(
        &mut self,
        mut content: &[u8],
        authorities: &[CertificateDer<'_>],
    ) -> Result<(), AnyError> {
        let mut lists = Vec::new();
        while !content.is_empty() {
            lists.extend(take_list(&mut content, &mut self.certificates).transpose());
        }
        if lists.is_empty() {
            return Err("no revocation list found".into());
        }
        let (mut result, untrusted) = (Ok(()), self.certificates.clone());
        let hierarchy = Hierarchy::new(authorities, &untrusted);
        for (list, number) in lists.into_iter().zip(1..) {
            let added = list.and_then(|list| self.add_list(&list, &hierarchy));
            result = result.and(added.map_err(|cause| format!("list {number}: {cause}")));
        }
        Ok(result?)
    }

    fn add_list(&mut self, list: &[u8], hierarchy: &Hierarchy<'_>) -> Result<(), AnyError> {
        let (_, list) = parse_x509_crl(list)?;
        let (issuer, name) = (list.issuer(), CanonicalName::new(list.issuer()));
        let is_verified = check_signature(&list, &name, hierarchy)?;
        let find_extension = |oid| {
            list.extensions()
                .iter()
                .find(|extension| extension.oid == oid)
        };
        let point = find_extension(OID_X509_EXT_ISSUER_DISTRIBUTION_POINT)
            .map_or(Vec::new(), |extension| extension.value.to_vec());
        let delta = find_extension(OID_X509_EXT_DELTA_CRL_INDICATOR);
        let base_number = delta.and_then(|delta| parse_der(delta.value).ok()?.1.as_biguint().ok());
        let version = (list.last_update().timestamp(), list.crl_number().cloned());
        let partitions = self.by_issuer.entry(name).or_default();
        let partition = partitions.entry((point, delta.is_some())).or_default();
        partition.base_number = base_number.max(partition.base_number.take());
        partition.version = version.clone().max(partition.version.clone());
        partition.verified_version =
            (is_verified.then_some(version)).max(partition.verified_version.take());
        for entry in list.iter_revoked_certificates() {
            if (entry.extensions().iter()).any(|extension| extension.oid == OID_X509_EXT_ISSUER) {
                return Err(format!("\"{issuer}\" lists certificates of another issuer").into());
            }
            // A delta list releases a hold with this reason.
            if !matches!(entry.reason_code(), Some((_, ReasonCode::RemoveFromCRL))) {
                partition.serials.insert(entry.serial().to_bytes_be());
            }
        }
        Ok(())
    }
}

/// Removes the first item from `content`, and returns its DER if it is a list. A certificate in PEM
/// is added to `certificates`. Only text and PEM sections of other known types are skipped, since
/// anything else can be an unreadable list.
fn take_list(
    content: &mut &[u8],
    certificates: &mut Vec<CertificateDer<'static>>,
) -> Result<Option<Vec<u8>>, AnyError> {
    let start = content.trim_ascii_start();
    if let Ok((rest, _)) = parse_x509_crl(start) {
        *content = rest;
        return Ok(Some(start[..start.len() - rest.len()].to_vec()));
    }
    let (part, rest) = split_first_part(content);
    *content = rest;
    if is_section(part) {
        let (kind, der) = <(SectionKind, Vec<u8>)>::from_pem_slice(part)?;
        if kind == SectionKind::Certificate {
            certificates.push(der.into());
            return Ok(None);
        }
        return Ok((kind == SectionKind::Crl).then_some(der));
    }
    // DER and UTF-16 contain such bytes in any list.
    let is_binary = |byte: &u8| *byte < b'\t';
    if part.iter().any(is_binary) || String::from_utf8_lossy(part).contains("-----END") {
        return Err("expected DER, or PEM in UTF-8 from its BEGIN line on".into());
    }
    Ok(None)
}

/// Returns whether a listed authority has signed `list`. A list with the name of one needs its
/// signature, or that of a related key with that name. Any other list can be from an intermediate
/// authority, whose entries must count.
fn check_signature(
    list: &CertificateRevocationList<'_>,
    name: &CanonicalName,
    hierarchy: &Hierarchy<'_>,
) -> Result<bool, AnyError> {
    let (issuer, listed) = (list.issuer(), hierarchy.get_listed());
    let (message, signature) = (list.tbs_cert_list.as_ref(), &list.signature_value.data);
    let has_name =
        |authority: &X509Certificate<'_>| CanonicalName::new(authority.subject()) == *name;
    let is_signer = |authority| has_name(authority) && is_signed_by(authority, message, signature);
    if listed.iter().any(is_signer) {
        return Ok(true);
    }
    if listed.iter().any(has_name) && !hierarchy.list_related().into_iter().any(is_signer) {
        return Err(format!("no key of \"{issuer}\" in client_ca_file has signed it").into());
    }
    tracing::warn!(
        %issuer,
        "a list of client_crl_file applies unverified, because its issuer is not in client_ca_file"
    );
    Ok(false)
}
