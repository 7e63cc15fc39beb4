//! `delmora._native`: the Rust client for Python. `src/delmora/_native.pyi` has its types.
//!
//! No thread of the runtime ever attaches to the interpreter. Results and log records wait in
//! queues for a Python thread, so the interpreter may exit or fork at any time.

#[cfg(all(feature = "wheel", panic = "abort"))]
compile_error!("a panic must not abort the interpreter; use --profile python instead of --release");

mod client;
mod connection;
mod errors;
mod genesis;
mod logs;
mod network;
mod pkcs11;
mod receipt;
mod receipt_reader;
mod receipt_writer;
mod records;
mod results;
mod runtime;
mod signing;
mod stream;
mod submission;
mod task;
mod transfer;

// The GIL keeps `fork` from interrupting a Python thread that holds one of the client's locks.
#[pyo3::pymodule(name = "_native", gil_used = true)]
mod native {
    #[pymodule_export]
    use crate::{
        client::Client,
        genesis::Verifier,
        logs::take_log_records,
        network::{load_config_file, load_devnet},
        pkcs11::Pkcs11Key,
        receipt::Receipt,
        receipt_reader::ReceiptReader,
        receipt_writer::{ReceiptWriter, count_torn_bytes},
        runtime::{pause_runtime, resume_runtime},
        signing::{
            compute_expiry_ms, derive_transfer_id, generate_transfer_id, make_dated_id,
            sign_transfers,
        },
        stream::Stream,
        task::{Notifier, Task, trigger_panic},
        transfer::{EncodedBody, SignedTransfer, encode_body},
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_init]
    fn initialize_module() {
        crate::logs::install_subscriber();
    }
}
