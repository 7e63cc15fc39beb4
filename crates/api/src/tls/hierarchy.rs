//! Which authority issued which, as their signatures show, and the paths from each to a root.
//!
//! A list names a certificate only by issuer and serial number. So while an ancestor's certificate
//! is missing, an entry of any issuer that may be above it may revoke it.

use rustls::pki_types::CertificateDer;
use x509_parser::certificate::X509Certificate;
use x509_parser::parse_x509_certificate;

use super::certificate::{ValidityPeriod, is_signed_by};
use super::name::CanonicalName;
use super::revocations::Revocations;

/// The issuers of certificates, by index.
pub(super) struct IssuerGraph {
    /// A self-signed certificate has only its own index.
    issuer_indexes: Vec<Vec<usize>>,
    /// Whether a path ends here: at a root, a missing issuer, or a cycle that has no other issuer.
    is_path_end: Vec<bool>,
    /// The index of the first certificate for the same key.
    key_indexes: Vec<usize>,
}

impl IssuerGraph {
    /// Returns `start` and its ancestors, on the paths that have only usable certificates.
    fn list_reachable(&self, start: usize, is_usable: impl Fn(usize) -> bool) -> Vec<usize> {
        let (mut reached, mut pending) = (Vec::new(), vec![start]);
        while let Some(index) = pending.pop() {
            if !reached.contains(&index) && is_usable(index) {
                reached.push(index);
                pending.extend(&self.issuer_indexes[index]);
            }
        }
        reached
    }

    /// Returns whether one complete path from `start` has only usable certificates.
    fn has_path(&self, start: usize, is_usable: impl Fn(usize) -> bool) -> bool {
        (self.list_reachable(start, is_usable).iter()).any(|index| self.is_path_end[*index])
    }

    /// Returns whether one complete path from `start` has only valid certificates. An untrusted one
    /// counts only if every certificate for its key has such a path, so that it can undo neither a
    /// revocation nor an expiry. `is_current` must hold only on the path itself.
    pub fn has_valid_path(
        &self,
        start: usize,
        listed_count: usize,
        is_valid: impl Fn(usize) -> bool,
        is_current: impl Fn(usize) -> bool,
    ) -> bool {
        let mut is_usable = Vec::from_iter((0..self.key_indexes.len()).map(is_valid));
        while let Some(index) = (listed_count..is_usable.len()).find(|index| {
            let has_path = |other| self.has_path(other, |index| is_usable[index]);
            is_usable[*index] && !self.iter_same_key(*index).all(has_path)
        }) {
            is_usable[index] = false;
        }
        self.has_path(start, |index| is_usable[index] && is_current(index))
    }

    /// Yields the indexes of all certificates for the key of certificate `index`.
    fn iter_same_key(&self, index: usize) -> impl Iterator<Item = usize> {
        (0..self.key_indexes.len())
            .filter(move |other| self.key_indexes[*other] == self.key_indexes[index])
    }

    fn list_path_ends(&self, start: usize) -> Vec<usize> {
        let mut indexes = self.list_reachable(start, |_| true);
        indexes.retain(|index| self.is_path_end[*index]);
        indexes
    }

    fn is_issuer_missing(&self, index: usize) -> bool {
        self.is_path_end[index] && self.issuer_indexes[index] != [index]
    }
}

/// The certificates of `client_ca_file`, followed by untrusted ones.
pub(super) struct Hierarchy<'a> {
    certificates: Vec<X509Certificate<'a>>,
    listed_count: usize,
    pub graph: IssuerGraph,
}

fn is_issued_by(child: &X509Certificate<'_>, parent: &X509Certificate<'_>) -> bool {
    CanonicalName::new(parent.subject()) == CanonicalName::new(child.issuer())
        && is_signed_by(
            parent,
            child.tbs_certificate.as_ref(),
            &child.signature_value.data,
        )
}

impl<'a> Hierarchy<'a> {
    /// Each of the `listed` certificates must parse, so that it keeps its index.
    pub fn new(listed: &'a [CertificateDer<'a>], untrusted: &'a [CertificateDer<'a>]) -> Self {
        let certificates = Vec::from_iter(
            (listed.iter())
                .chain(untrusted.iter().filter(|other| !listed.contains(other)))
                .filter_map(|certificate| Some(parse_x509_certificate(certificate).ok()?.1)),
        );
        let indexes = 0..certificates.len();
        let find_issuers = |child: usize| {
            let is_issuer =
                |parent: &usize| is_issued_by(&certificates[child], &certificates[*parent]);
            match is_issuer(&child) {
                true => vec![child],
                false => Vec::from_iter(indexes.clone().filter(is_issuer)),
            }
        };
        let get_key = |index: usize| &certificates[index].public_key().subject_public_key.data;
        let find_key = |index| {
            (0..index)
                .find(|other| get_key(*other) == get_key(index))
                .unwrap_or(index)
        };
        let mut graph = IssuerGraph {
            key_indexes: indexes.clone().map(find_key).collect(),
            issuer_indexes: indexes.clone().map(find_issuers).collect(),
            is_path_end: Vec::new(),
        };
        let reachable =
            Vec::from_iter((indexes.clone()).map(|index| graph.list_reachable(index, |_| true)));
        graph.is_path_end = Vec::from_iter(indexes.map(|index| {
            (reachable[index].iter()).all(|ancestor| reachable[*ancestor].contains(&index))
        }));
        Self {
            certificates,
            listed_count: listed.len(),
            graph,
        }
    }

    pub fn get_listed(&self) -> &[X509Certificate<'a>] {
        &self.certificates[..self.listed_count]
    }

    pub fn list_validities(&self) -> Vec<ValidityPeriod> {
        Vec::from_iter((self.certificates.iter()).map(ValidityPeriod::from_certificate))
    }

    /// Returns the listed authorities, their ancestors, and the subordinates of both. Anyone can
    /// certify a listed key, so an untrusted certificate for one leads to no ancestor.
    pub fn list_related(&self) -> Vec<&X509Certificate<'a>> {
        let is_usable =
            |index| index < self.listed_count || self.graph.key_indexes[index] >= self.listed_count;
        let ancestors = Vec::from_iter(
            (0..self.listed_count).flat_map(|index| self.graph.list_reachable(index, is_usable)),
        );
        let is_authority =
            |index: usize| ancestors.contains(&index) || self.certificates[index].is_ca();
        (0..self.certificates.len())
            .filter(|index| {
                (self.graph.list_reachable(*index, is_authority).iter())
                    .any(|other| ancestors.contains(other))
            })
            .map(|index| &self.certificates[index])
            .collect()
    }

    /// Returns whether a list of `name` may revoke the missing issuer of certificate `end`, or an
    /// ancestor of it. That issuer's own name counts only if it has a certificate on another path.
    fn may_be_above(&self, name: &CanonicalName, end: usize) -> bool {
        let get_issuer = |index: usize| CanonicalName::new(self.certificates[index].issuer());
        let (missing_name, cycle) = (get_issuer(end), self.graph.list_path_ends(end));
        (0..self.certificates.len())
            .filter(|index| CanonicalName::new(self.certificates[*index].subject()) == *name)
            .flat_map(|index| self.graph.list_path_ends(index))
            .map(|other| {
                let is_sibling =
                    self.graph.is_issuer_missing(other) && get_issuer(other) == missing_name;
                let has_same_key = self.graph.key_indexes[other] == self.graph.key_indexes[end];
                !is_sibling && !has_same_key && !cycle.contains(&other)
            })
            .max()
            .unwrap_or(*name != missing_name)
    }

    /// Returns `None` unless a list may revoke the missing issuer of certificate `index`, and
    /// otherwise whether such a list has entries.
    fn check_missing_issuer(&self, index: usize, revocations: &Revocations) -> Option<bool> {
        (revocations.iter_issuers())
            .filter(|(name, _)| {
                self.graph.is_issuer_missing(index) && self.may_be_above(name, index)
            })
            .map(|(_, has_entries)| has_entries)
            .max()
    }

    /// Fails while any list may name a missing ancestor of a listed authority, so that the error
    /// precedes that list's first entry.
    pub fn check_completeness(&self, revocations: &Revocations) -> Result<(), String> {
        // An untrusted certificate for the key of a listed root adds no path.
        let is_listed_root =
            |index: usize| index < self.listed_count && self.graph.issuer_indexes[index] == [index];
        let is_needed = |index| {
            index < self.listed_count || !self.graph.iter_same_key(index).any(is_listed_root)
        };
        let mut ancestors =
            (0..self.listed_count).flat_map(|index| self.graph.list_reachable(index, is_needed));
        match ancestors.find(|index| self.check_missing_issuer(*index, revocations).is_some()) {
            None => Ok(()),
            Some(end) => Err(format!(
                "a list may revoke \"{}\", which issued \"{}\" and whose certificate is missing; append it and its issuers' certificates to this file, which does not make them trusted. If it is present, the algorithm of that signature is not supported",
                self.certificates[end].issuer(),
                self.certificates[end].subject()
            )),
        }
    }

    /// Returns whether each certificate is revoked, or has a missing issuer that may be.
    pub fn mark_revoked(&self, revocations: &Revocations) -> Vec<bool> {
        let is_revoked = |(index, certificate)| {
            revocations.contains_certificate(certificate)
                || self.check_missing_issuer(index, revocations) == Some(true)
        };
        Vec::from_iter(self.certificates.iter().enumerate().map(is_revoked))
    }
}
