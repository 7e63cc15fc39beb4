//! The revocation of the authorities above one whose issuer is not in `client_ca_file`.
//!
//! A list names a certificate only by issuer and serial number. So while an ancestor's certificate
//! is missing, an entry of any issuer that may be above it may revoke it.

use x509_parser::certificate::X509Certificate;

use super::name::CanonicalName;
use super::revocations::Revocations;

/// What the lists imply for one listed authority.
#[derive(Default)]
pub(super) struct AncestorStatus {
    /// Whether an entry names an ancestor, or may name a missing one.
    pub is_revoked: bool,
    /// Set while any list may name a missing ancestor, so that it precedes that list's first entry.
    pub error: Option<String>,
}

/// Returns `name` and the names of the `certificates` below it.
fn list_descendants(
    name: CanonicalName,
    certificates: &[X509Certificate<'_>],
) -> Vec<CanonicalName> {
    let (mut names, mut index) = (vec![name], 0);
    while let Some(issuer) = names.get(index).cloned() {
        index += 1;
        for certificate in certificates {
            let subject = CanonicalName::new(certificate.subject());
            if CanonicalName::new(certificate.issuer()) == issuer && !names.contains(&subject) {
                names.push(subject);
            }
        }
    }
    names
}

/// Follows the issuers of `authority` through `certificates`. Names suffice, since no ancestor is trusted.
pub(super) fn check_ancestors<'a>(
    authority: &'a X509Certificate<'a>,
    certificates: &'a [X509Certificate<'a>],
    revocations: &Revocations,
) -> AncestorStatus {
    let (mut status, mut pending, mut visited) =
        (AncestorStatus::default(), vec![authority], Vec::new());
    while let Some(child) = pending.pop() {
        status.is_revoked |= revocations.contains_certificate(child);
        let name = CanonicalName::new(child.issuer());
        if visited.contains(&name) {
            continue;
        }
        visited.push(name.clone());
        let is_parent =
            |certificate: &&X509Certificate<'_>| CanonicalName::new(certificate.subject()) == name;
        let parents = Vec::from_iter(certificates.iter().filter(is_parent));
        if parents.is_empty() {
            let descendants = list_descendants(name, certificates);
            for (_, has_entries) in revocations
                .iter_issuers()
                .filter(|(issuer, _)| !descendants.contains(issuer))
            {
                status.is_revoked |= has_entries;
                status.error = Some(format!(
                    "a list may revoke \"{}\", which issued \"{}\" and whose certificate is missing; append it and its issuers' certificates to this file, which does not make them trusted",
                    child.issuer(),
                    child.subject()
                ));
            }
        }
        pending.extend(parents);
    }
    status
}
