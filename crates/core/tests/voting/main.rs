//! The voting rules of `docs/protocol.md`, each as a script against one replica of four.

mod attestations;
mod coin_views;
mod conflicts;
mod decoding;
mod every_view;
mod harness;
mod ingress;
mod leader_views;
mod overload;
mod peers;
mod proofs;
mod repeated_offers;
mod stale_records;
mod verification;
mod window;
