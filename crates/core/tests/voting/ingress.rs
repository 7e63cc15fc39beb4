//! The reuse of verified certificates.

use delmora_core::message::{Certificate, Statement, VoteKind};
use delmora_core::{Input, Message, Rejection};
use delmora_types::{Hash, Slot, View};

use crate::harness::Harness;

fn verify_certificate(
    harness: &mut Harness,
    certificate: &Certificate,
) -> Result<Certificate, Rejection> {
    let message = Message::Certificate(certificate.clone());
    if let Input::Message(_, verified) = harness.verify_message(harness.quorum.0[0], message)?
        && let Message::Certificate(certificate) = verified.into_inner()
    {
        return Ok(certificate);
    }
    panic!("expected a certificate");
}

#[test]
fn a_verified_certificate_replaces_later_ones_of_its_statement_under_the_same_roster() {
    let mut harness = Harness::start_voter();
    let [valid, other] = [1, 2].map(|byte| {
        harness.quorum.certify_statement(Statement {
            slot: Slot(1),
            view: View(0),
            kind: VoteKind::Commit,
            block_hash: Hash([byte; 32]),
        })
    });
    let [forged, other_forged] =
        [(&valid, &other), (&other, &valid)].map(|(target, source)| Certificate {
            statement: target.statement,
            signatures: source.signatures.clone(),
        });
    let rejected = Err(Rejection::InvalidSignature);
    assert_eq!(verify_certificate(&mut harness, &forged), rejected);
    assert_eq!(verify_certificate(&mut harness, &valid), Ok(valid.clone()));
    assert_eq!(verify_certificate(&mut harness, &forged), Ok(valid));
    assert_eq!(verify_certificate(&mut harness, &other_forged), rejected);

    // Another replica has another roster.
    let mut reconfigured = Harness::start_voter();
    reconfigured.ingress = harness.ingress;
    assert_eq!(verify_certificate(&mut reconfigured, &forged), rejected);
}
