//! Passes off certificates of losing proposers, other slots or too few signers as locks and decisions.

use delmora_core::Message;
use delmora_core::message::{Certificate, Decision, Lock, Statement, Timeout};
use delmora_types::{Hash, ValidatorIndex};
use rand::Rng;

use super::{Actor, Behavior};
use crate::ValidatorSet;

#[derive(Default)]
pub(super) struct LockForger {
    last_certificate: Option<Certificate>,
}

fn forge_certificate(
    actor: &mut Actor<'_>,
    genuine: Certificate,
    timeout: &Timeout,
) -> Certificate {
    let statement = Statement {
        slot: timeout.slot,
        view: timeout.view,
        ..genuine.statement
    };
    match actor.random.random_range(0..4) {
        0 => Certificate {
            statement,
            ..genuine
        },
        1 => {
            let statement = Statement {
                block_hash: Hash(actor.random.random()),
                ..statement
            };
            let signature = actor
                .signer
                .sign(&statement.build_message(&actor.get_network_id()));
            Certificate {
                statement,
                signatures: [(actor.index, signature)].into_iter().collect(),
            }
        }
        _ => genuine,
    }
}

impl Behavior for LockForger {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        if let (Message::Timeout(timeout), Some(genuine)) =
            (&message, self.last_certificate.clone())
        {
            let certificate = forge_certificate(actor, genuine, timeout);
            if let Some(coin) = timeout.coin {
                actor.broadcast(Message::Decision(Decision {
                    certificate: certificate.clone(),
                    coin,
                }));
            }
            let lock = Some(Lock {
                certificate,
                coin: timeout.coin,
            });
            actor.broadcast(actor.sign_timeout(Timeout {
                lock,
                ..timeout.clone()
            }));
        }
        actor.send(recipients, message);
    }

    fn observe_message(&mut self, _: &mut Actor<'_>, _: ValidatorIndex, message: &Message) {
        if let Message::Certificate(certificate) = message {
            self.last_certificate = Some(certificate.clone());
        }
    }
}
