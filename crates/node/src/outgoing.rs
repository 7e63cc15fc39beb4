//! Converts the core's lanes and messages to those of the network.

use delmora_core::{Lane, Message};
use delmora_network::Outgoing;
use delmora_types::ValidatorIndex;

/// Returns the network's name for a lane of the core.
pub fn convert_lane(lane: Lane) -> delmora_network::Lane {
    match lane {
        Lane::Consensus => delmora_network::Lane::Consensus,
        Lane::Batch => delmora_network::Lane::Batch,
        Lane::Sync => delmora_network::Lane::Sync,
    }
}

/// Encodes `message` once, whatever the number of recipients.
pub(crate) fn encode_message(recipients: Vec<ValidatorIndex>, message: &Message) -> Outgoing {
    let encode = || {
        let mut payload = Vec::with_capacity(borsh::object_length(message)?);
        borsh::to_writer(&mut payload, message).map(|()| payload)
    };
    Outgoing {
        recipients,
        lane: convert_lane(message.get_lane()),
        payload: encode().expect("messages are encodable").into(),
    }
}
