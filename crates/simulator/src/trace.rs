//! One-line descriptions of messages and records, for replay traces.

use delmora_core::message::{Lock, Statement};
use delmora_core::{Message, Record};
use delmora_types::{Hash, Manifest};

fn describe_statement(statement: &Statement) -> String {
    let Statement {
        slot,
        view,
        kind,
        block_hash,
    } = statement;
    format!("slot={slot} view={view} {kind:?} {block_hash:.6}")
}

fn describe_lock(lock: Option<&Lock>) -> String {
    lock.map_or("lock=none".to_owned(), |lock| {
        format!("lock={}/{:.6}", lock.get_view(), lock.get_block_hash())
    })
}

fn describe_manifest(manifest: &Manifest) -> String {
    let digests: Vec<_> = manifest
        .get_digests()
        .iter()
        .map(|digest: &Hash| format!("{digest:.6}"))
        .collect();
    format!(
        "slot={} {:.6} batches=[{}]",
        manifest.get_header().slot,
        manifest.get_block_hash(),
        digests.join(" ")
    )
}

pub(crate) fn describe_message(message: &Message) -> String {
    let (slot, view) = message.get_slot_and_view().unwrap_or_default();
    let detail = match message {
        Message::Proposal(proposal) => {
            format!(
                "view={view} {} {}",
                describe_manifest(&proposal.manifest),
                describe_lock(proposal.get_lock())
            )
        }
        Message::Vote(vote) => describe_statement(&vote.statement),
        Message::Certificate(certificate) => describe_statement(&certificate.statement),
        Message::Decision(decision) => describe_statement(&decision.certificate.statement),
        Message::Timeout(timeout) => format!(
            "slot={slot} view={view} {}",
            describe_lock(timeout.lock.as_ref())
        ),
        Message::TimeoutCertificate(entry) => format!(
            "slot={slot} view={view} {}",
            describe_lock(entry.lock.as_ref())
        ),
        Message::CoinShare { .. } | Message::Coin { .. } => format!("slot={slot} view={view}"),
        Message::SyncRequest(request) => format!("{request:?}"),
        Message::SyncReply(reply) => format!("id={} {}", reply.id, <&str>::from(&reply.payload)),
        Message::Manifest(manifest) => describe_manifest(manifest),
        Message::Batch(batch) => format!("{:.6}", batch.get_digest()),
        Message::BatchOffer(offer) => {
            let (origin, target) = (offer.envelope.origin, offer.envelope.target);
            format!(
                "{:.6} origin={origin} target={target} {:?}",
                offer.batch.get_digest(),
                offer.route
            )
        }
        Message::Watermark(watermark) => format!("{:?}", watermark.position),
        Message::RejoinAnswer(answer) => {
            let position = answer.watermark.map(|watermark| watermark.position);
            format!(
                "finalized={} is_active={} {position:?}",
                answer.finalized, answer.is_active
            )
        }
        Message::CheckpointVote(vote) => format!("slot={}", vote.slot),
        Message::Checkpoint(checkpoint) => format!("slot={}", checkpoint.slot),
        Message::RejoinRequest { .. } => String::new(),
        Message::Liveness(message) => format!("{message:?}"),
        _ => return format!("{message:?}"),
    };
    format!("{} {detail}", <&str>::from(message))
}

pub(crate) fn describe_record(record: &Record) -> String {
    match record.clone() {
        Record::Submitted(runs) => format!("submitted run_count={}", runs.len()),
        Record::Batch(batch, _) => describe_message(&Message::Batch(batch)),
        Record::Manifest(manifest) => describe_message(&Message::Manifest(manifest)),
        Record::Proposal(proposal) => describe_message(&Message::Proposal(proposal)),
        Record::Vote(vote) => describe_message(&Message::Vote(vote)),
        Record::Timeout(timeout) => describe_message(&Message::Timeout(timeout)),
        Record::PrepareCertificate(certificate) => {
            describe_message(&Message::Certificate(certificate))
        }
        Record::Entry(entry) => describe_message(&Message::TimeoutCertificate(entry)),
        Record::Decision(decision) => describe_message(&Message::Decision(decision)),
        Record::Commit(certificate) => describe_message(&Message::Certificate(certificate.into())),
        Record::Reservation { slot, view } => format!("reservation slot={slot} view={view}"),
        Record::Override(record) => format!("{record:?}"),
        Record::Rejoin(state) => format!("{state:?}"),
        Record::PeerWatermarks(watermarks) => format!("peer_watermarks count={}", watermarks.len()),
    }
}
