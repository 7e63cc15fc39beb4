//! The lists of `client_crl_file`: exactly one complete list for each listed authority.

use std::collections::HashMap;

use delmora_types::pem::{is_section, split_first_part};
use rustls::pki_types::pem::{PemObject, SectionKind};
use webpki::{CertRevocationList, OwnedCertRevocationList};
use x509_parser::num_bigint::BigUint;
use x509_parser::parse_x509_crl;

use super::authorities::{Authorities, Issuer};
use super::certificate::AnyError;

struct List {
    der: Vec<u8>,
    entries: CertRevocationList<'static>,
    /// Its `thisUpdate`, in Unix seconds, and its number.
    version: (i64, Option<BigUint>),
}

/// Lists by the key that signed them. The signature selects a list, because the two keys of a
/// rollover can have one name.
#[derive(Default)]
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
                (der.map(|der| revocations.add_list(der, authorities, previous))).transpose()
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
        der: Vec<u8>,
        authorities: &Authorities,
        previous: Option<&Self>,
    ) -> Result<(), AnyError> {
        let (_, parsed) = parse_x509_crl(&der)?;
        let name = parsed.issuer().to_string();
        let entries = parse_complete_list(&der).map_err(|cause| format!("\"{name}\" {cause}"))?;
        let signer = (authorities.listed.iter())
            .map(|authority| &authority.issuer)
            .filter(|issuer| issuer.has_name(parsed.issuer().as_raw()))
            .find(|issuer| {
                issuer.has_signed(parsed.tbs_cert_list.as_ref(), &parsed.signature_value.data)
            })
            .ok_or_else(|| format!("no key of \"{name}\" in client_ca_file has signed it"))?;
        let version = (
            parsed.last_update().timestamp(),
            parsed.crl_number().cloned(),
        );
        let current = previous.and_then(|previous| previous.0.get(signer));
        if current.is_some_and(|list| list.version > version) {
            return Err(format!("it is older than the list of \"{name}\" in force").into());
        }
        if self.0.get(signer).is_some_and(|list| list.der != der) {
            return Err(format!("\"{name}\" has two lists; keep its latest complete one").into());
        }
        let list = List {
            der,
            entries,
            version,
        };
        self.0.insert(signer.clone(), list);
        Ok(())
    }

    /// Requires that the list of `issuer` exists, and has no entry for `serial`.
    pub fn check_serial(&self, issuer: &Issuer, serial: &[u8]) -> Result<(), webpki::Error> {
        let list = (self.0.get(issuer)).ok_or(webpki::Error::UnknownRevocationStatus)?;
        match list.entries.find_serial(serial)? {
            Some(_) => Err(webpki::Error::CertRevoked),
            None => Ok(()),
        }
    }
}

/// The error is a predicate for the issuer's name.
fn parse_complete_list(der: &[u8]) -> Result<CertRevocationList<'static>, String> {
    let kind = match OwnedCertRevocationList::from_der(der).map(CertRevocationList::from) {
        Ok(list) if list.issuing_distribution_point().is_none() => return Ok(list),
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
