//! The TCP transport.

mod socket;
mod stream;

pub(crate) use socket::{create_socket, prepare_listener, start_connect};
pub(crate) use stream::TlsStream;
