//! The lists of `client_crl_file`: exactly one complete list for each listed authority.

use std::collections::{HashMap, HashSet};

use delmora_types::pem::{is_section, split_first_part};
use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::{PemObject, SectionKind};
use webpki::{CertRevocationList, OwnedCertRevocationList};
use x509_parser::num_bigint::BigUint;
use x509_parser::oid_registry::OID_X509_EXT_ISSUER;
use x509_parser::parse_x509_crl;
use x509_parser::revocation_list::CertificateRevocationList;
use x509_parser::x509::ReasonCode;

use super::authorities::{Authorities, Issuer};
use super::certificate::AnyError;

const DER_SEQUENCE_TAG: u8 = 0x30;

#[derive(Clone, PartialEq)]
struct List {
    revoked_serials: HashSet<Vec<u8>>,
    /// Its number, which orders an authority's lists (RFC 5280), and its `thisUpdate` in Unix seconds.
    version: (Option<BigUint>, i64),
}

impl List {
    fn new(parsed: &CertificateRevocationList<'_>) -> Self {
        // From the first entry that names an issuer on, an indirect list is about other authorities.
        let own_entries = parsed.iter_revoked_certificates().take_while(|entry| {
            (entry.extensions().iter()).all(|extension| extension.oid != OID_X509_EXT_ISSUER)
        });
        let revoked = own_entries
            .filter(|entry| !matches!(entry.reason_code(), Some((_, ReasonCode::RemoveFromCRL))));
        Self {
            revoked_serials: revoked.map(|entry| entry.raw_serial().to_vec()).collect(),
            version: (
                parsed.crl_number().cloned(),
                parsed.last_update().timestamp(),
            ),
        }
    }

    /// A lower number with a later time can also mean that the authority's counter was reset.
    fn is_superseded_by(&self, other: &Self) -> bool {
        self.version < other.version && self.version.1 <= other.version.1
    }
}

/// Lists by the key that signed them. The signature selects a list, because the two keys of a
/// rollover can have one name.
#[derive(Clone, Default)]
pub(super) struct Revocations(HashMap<Issuer, List>);

impl Revocations {
    /// Parses concatenated lists in PEM or DER. None may be older than its counterpart in `previous`.
    pub fn parse_file(
        mut content: &[u8],
        authorities: &Authorities,
        previous: Option<&Self>,
    ) -> Result<Self, AnyError> {
        let (mut revocations, mut number) = (Self::default(), 1);
        while !content.is_empty() {
            let added = take_list(&mut content).and_then(|der| {
                (der.map(|der| revocations.add_list(&der, authorities, previous))).transpose()
            });
            let added = added.map_err(|cause| format!("list {number}: {cause}"))?;
            number += usize::from(added.is_some());
        }
        let mut listed = authorities.listed.iter();
        match listed.find(|authority| !revocations.0.contains_key(&authority.issuer)) {
            None => Ok(revocations),
            Some(authority) => Err(format!(
                "it has no list of \"{}\"; every key in client_ca_file needs one, even if it is empty",
                authority.name
            ))?,
        }
    }

    fn add_list(
        &mut self,
        der: &[u8],
        authorities: &Authorities,
        previous: Option<&Self>,
    ) -> Result<(), AnyError> {
        let (_, parsed) = parse_x509_crl(der)?;
        let name = parsed.issuer().to_string();
        check_complete_list(der).map_err(|cause| format!("\"{name}\" {cause}"))?;
        let signer = find_signer(&parsed, authorities)
            .ok_or_else(|| format!("no key of \"{name}\" in client_ca_file has signed it"))?;
        let list = List::new(&parsed);
        let current = previous.and_then(|previous| previous.0.get(signer));
        if current.is_some_and(|current| current.version > list.version) {
            return Err(format!(
                "it is older than the list of \"{name}\" in force: its CRL number is lower, or equal with an earlier thisUpdate"
            ))?;
        }
        if self.0.get(signer).is_some_and(|other| *other != list) {
            return Err(format!("\"{name}\" has two lists; keep its latest complete one").into());
        }
        self.0.insert(signer.clone(), list);
        Ok(())
    }

    /// Returns these lists with the revocations of an invalid file: those of every list in `content`
    /// that its authority has signed, unless the one in force supersedes it. None is withdrawn.
    pub fn merge_signed_lists(&self, content: &[u8], authorities: &Authorities) -> Self {
        let (mut decoded, mut rest) = (Vec::new(), content);
        while !rest.is_empty() {
            let part;
            (part, rest) = split_first_part(rest);
            decoded.extend(CertificateRevocationListDer::from_pem_slice(part));
        }
        // A list in DER can follow a truncated one at any offset.
        let candidates = (0..content.len())
            .map(|offset| &content[offset..])
            .chain(decoded.iter().map(|der| &der[..]))
            .filter(|der| der.first() == Some(&DER_SEQUENCE_TAG));
        let mut merged = self.clone();
        for der in candidates {
            let Ok((rest, parsed)) = parse_x509_crl(der) else {
                continue;
            };
            let list = List::new(&parsed);
            if let Some(signer) = find_signer(&parsed, authorities)
                && let Some(target) = merged.0.get_mut(signer)
                && !list.is_superseded_by(&self.0[signer])
            {
                target.revoked_serials.extend(list.revoked_serials);
                // The complete list that corrects the file can be older than a delta list.
                if check_complete_list(&der[..der.len() - rest.len()]).is_ok() {
                    target.version = list.version.max(target.version.clone());
                }
            }
        }
        merged
    }

    /// Requires that the list of `issuer` exists, and has no entry for `serial`.
    pub fn check_serial(&self, issuer: &Issuer, serial: &[u8]) -> Result<(), webpki::Error> {
        let list = (self.0.get(issuer)).ok_or(webpki::Error::UnknownRevocationStatus)?;
        match list.revoked_serials.contains(serial) {
            true => Err(webpki::Error::CertRevoked),
            false => Ok(()),
        }
    }
}

fn find_signer<'a>(
    list: &CertificateRevocationList<'_>,
    authorities: &'a Authorities,
) -> Option<&'a Issuer> {
    (authorities.listed.iter())
        .map(|authority| &authority.issuer)
        .filter(|issuer| issuer.has_name(list.issuer().as_raw()))
        .find(|issuer| issuer.has_signed(list.tbs_cert_list.as_ref(), &list.signature_value.data))
}

/// The error is a predicate for the issuer's name.
fn check_complete_list(der: &[u8]) -> Result<(), String> {
    let kind = match OwnedCertRevocationList::from_der(der).map(CertRevocationList::from) {
        Ok(list) if list.issuing_distribution_point().is_none() => return Ok(()),
        Ok(_) => "a partitioned list, which has an issuing distribution point",
        Err(webpki::Error::UnsupportedDeltaCrl) => "a delta list",
        Err(webpki::Error::UnsupportedIndirectCrl) => "an indirect list",
        Err(error) => &format!("a list that is not supported ({error})"),
    };
    Err(format!(
        "has {kind}; expected a complete list of version 2, with a CRL number"
    ))
}

/// Removes the first item from `content`, and returns its DER if it is a list. Only text and PEM
/// sections of other known types are skipped, since anything else can be an unreadable list.
fn take_list(content: &mut &[u8]) -> Result<Option<Vec<u8>>, AnyError> {
    let start = content.trim_ascii_start();
    if let Ok((rest, _)) = parse_x509_crl(start) {
        *content = rest;
        return Ok(Some(start[..start.len() - rest.len()].to_vec()));
    }
    let (part, rest) = split_first_part(content);
    *content = rest;
    if is_section(part) {
        return match <(SectionKind, Vec<u8>)>::from_pem_slice(part)? {
            (SectionKind::Crl, der) => Ok(Some(der)),
            // Its issuer's revocation of this certificate would have no effect.
            (SectionKind::Certificate, _) => {
                Err("it is a certificate; an authority belongs in client_ca_file".into())
            }
            _ => Ok(None),
        };
    }
    // DER and UTF-16 contain such bytes in any list.
    let is_binary = |byte: &u8| *byte < b'\t';
    if part.iter().any(is_binary) || String::from_utf8_lossy(part).contains("-----END") {
        return Err("expected DER, or PEM in UTF-8 from its BEGIN line on".into());
    }
    Ok(None)
}
