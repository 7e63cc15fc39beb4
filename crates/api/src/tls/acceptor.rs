//! Authentication of clients, at the handshake and for as long as their connections last.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::SingleCertAndKey;
use rustls::{CertificateError, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::certificate::{PROVIDER, ValidityPeriod, read_identity};
use super::files::{ClientTrust, ServerKey};
use crate::access::Identity;
use crate::config::{BindError, TlsConfig};
use crate::isolation::socket::Socket;

/// The ciphertext that a connection buffers for a socket that is not writable.
const SEND_BUFFER_BYTES: usize = 32 << 10;
/// Bounds the delay with which a step of the clock past a certificate's expiry is noticed.
const CLOCK_CHECK_INTERVAL_SECONDS: i64 = 60;

/// The current content of the files of a TLS listener. Clones share it.
#[derive(Clone)]
pub struct Acceptor {
    config: Arc<TlsConfig>,
    server_key: watch::Sender<Arc<ServerKey>>,
    trust: watch::Sender<Arc<ClientTrust>>,
}

impl Acceptor {
    /// Fails unless all files are valid.
    pub fn load(config: &TlsConfig) -> Result<Self, BindError> {
        Ok(Self {
            config: Arc::new(config.clone()),
            trust: watch::Sender::new(ClientTrust::load(config)?),
            server_key: watch::Sender::new(ServerKey::load(config, None)?),
        })
    }

    /// Applies changed files, and returns the errors of invalid ones. The server's key and the
    /// clients' verifier are independent, so a failed renewal delays no revocation.
    pub fn reload_files(&self) -> Vec<Arc<BindError>> {
        let (server_key, trust) = (
            self.server_key.borrow().clone(),
            self.trust.borrow().clone(),
        );
        let key_result = ServerKey::load(&self.config, Some(&server_key))
            .map(|key| replace_value("the server certificate", &self.server_key, key));
        let trust = trust.reload(&self.config);
        let trust_error = trust.error.clone();
        let name = "the client authorities and revocation lists";
        replace_value(name, &self.trust, trust);
        Vec::from_iter(
            trust_error
                .into_iter()
                .chain(key_result.err().map(Arc::new)),
        )
    }

    /// Returns each setting that names certificates, with the Unix time of their first expiry.
    pub(super) fn list_expiries(&self) -> [(&'static str, i64); 2] {
        let (server_key, trust) = (self.server_key.borrow(), self.trust.borrow());
        let first_expiry = trust
            .verifier
            .authorities
            .iter_expiries()
            .fold(i64::MAX, i64::min);
        [
            ("certificate_file", server_key.validity.not_after_seconds),
            ("client_ca_file", first_expiry),
        ]
    }

    /// Like [`Self::accept_stream`], with the roles of the client's certificate.
    pub(crate) async fn accept_client(
        self,
        socket: Socket,
    ) -> io::Result<(Box<TlsStream<Socket>>, Option<Session>)> {
        let (stream, chain) = self.accept_stream(socket).await?;
        let build_session = |chain: ClientChain| {
            let identity = read_identity(&chain.certificates).map_err(build_general_error)?;
            io::Result::Ok(Session { identity, chain })
        };
        Ok((stream, chain.map(build_session).transpose()?))
    }

    /// Performs the handshake. A TLS failure is an error that contains a [`rustls::Error`].
    /// A client without a certificate has no chain, and is **not authenticated**.
    pub async fn accept_stream<S: AsyncRead + AsyncWrite + Unpin>(
        self,
        socket: S,
    ) -> io::Result<(Box<TlsStream<S>>, Option<ClientChain>)> {
        let verified_at_seconds = UnixTime::now().as_secs() as i64;
        let mut trust = self.trust.subscribe();
        let server_key = SingleCertAndKey::from(self.server_key.borrow().key.clone());
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_client_cert_verifier(trust.borrow_and_update().verifier.clone())
            .with_cert_resolver(Arc::new(server_key));
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        // A resumed session would skip the checks of expiry and revocation.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;

        let mut stream = TlsAcceptor::from(Arc::new(config)).accept(socket).await?;
        let (_, connection) = stream.get_mut();
        connection.set_buffer_limit(Some(SEND_BUFFER_BYTES));
        let Some(chain) = connection.peer_certificates().map(<[_]>::to_vec) else {
            return Ok((Box::new(stream), None));
        };
        let validity = ValidityPeriod::from_chain(&chain).map_err(build_general_error)?;
        let chain = ClientChain {
            certificates: chain,
            expires_at_seconds: validity.not_after_seconds,
            trust,
            verified_at_seconds,
        };
        Ok((Box::new(stream), Some(chain)))
    }
}

fn build_general_error(cause: impl std::fmt::Display) -> io::Error {
    io::Error::other(rustls::Error::General(cause.to_string()))
}

fn replace_value<T>(name: &str, current: &watch::Sender<Arc<T>>, loaded: Arc<T>) {
    if !Arc::ptr_eq(&loaded, &current.borrow()) {
        current.send_replace(loaded);
        tracing::info!("reloaded {name} of the TLS listener");
    }
}

/// An authenticated client of the API.
pub(crate) struct Session {
    pub identity: Identity,
    pub chain: ClientChain,
}

/// The verified certificate chain of one connection.
pub struct ClientChain {
    certificates: Vec<CertificateDer<'static>>,
    expires_at_seconds: i64,
    trust: watch::Receiver<Arc<ClientTrust>>,
    verified_at_seconds: i64,
}

impl ClientChain {
    /// Completes when the chain has expired, is revoked or has lost its authority.
    pub async fn wait_until_invalid(mut self) -> rustls::Error {
        loop {
            let expires_at_seconds = self.find_next_expiry();
            let get_remaining_seconds = || expires_at_seconds - UnixTime::now().as_secs() as i64;
            let seconds = get_remaining_seconds().clamp(1, CLOCK_CHECK_INTERVAL_SECONDS);
            tokio::select! {
                Ok(()) = self.trust.changed() => {}
                () = tokio::time::sleep(Duration::from_secs(seconds as u64)) => {
                    if get_remaining_seconds() >= 0 {
                        continue;
                    }
                }
            }
            let verifier = self.trust.borrow_and_update().verifier.clone();
            let (leaf, intermediates, now) = (
                &self.certificates[0],
                &self.certificates[1..],
                UnixTime::now(),
            );
            if let Err(error) = verifier.verify_client_cert(leaf, intermediates, now) {
                return error;
            }
            self.verified_at_seconds = now.as_secs() as i64;
        }
    }

    /// Returns the first expiry of the chain or of an authority since the last verification.
    fn find_next_expiry(&self) -> i64 {
        let trust = self.trust.borrow();
        (trust.verifier.authorities.iter_expiries())
            .filter(|seconds| *seconds >= self.verified_at_seconds)
            .fold(self.expires_at_seconds, i64::min)
    }
}

/// Returns the `reason` label of a connection that ends with `error`.
pub(crate) fn get_failure_reason(error: &rustls::Error) -> &'static str {
    use CertificateError::{Expired, ExpiredContext, Revoked};
    use rustls::Error::{AlertReceived, InvalidCertificate};
    match error {
        InvalidCertificate(Expired | ExpiredContext { .. }) => "certificate_expired",
        InvalidCertificate(Revoked) => "certificate_revoked",
        InvalidCertificate(_) => "certificate_invalid",
        AlertReceived(_) => "rejected_by_client",
        _ => "handshake_failed",
    }
}
