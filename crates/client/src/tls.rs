//! Mutual TLS, and the diagnosis of refused certificates.

use std::io;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use rustls::AlertDescription;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use x509_parser::certificate::Validity;

use crate::error::RequestError;
use crate::{Error, TlsConfig};

#[derive(Clone)]
pub(crate) struct TlsClient {
    connector: TlsConnector,
    certificate_file: PathBuf,
    validity: Validity,
}

impl TlsClient {
    pub fn load_files(files: &TlsConfig) -> Result<Self, Error> {
        let mut roots = rustls::RootCertStore::empty();
        for certificate in read_certificates(&files.ca_file)? {
            roots
                .add(certificate)
                .map_err(|error| build_file_error(&files.ca_file, error))?;
        }
        let key = PrivateKeyDer::from_pem_file(&files.key_file)
            .map_err(|error| build_file_error(&files.key_file, error))?;
        let chain = read_certificates(&files.certificate_file)?;
        let (_, certificate) = x509_parser::parse_x509_certificate(&chain[0])
            .map_err(|error| build_file_error(&files.certificate_file, error))?;
        let validity = certificate.validity().clone();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = rustls::ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(|error| Error::Config(error.to_string()))?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)
            .map_err(|error| build_file_error(&files.key_file, error))?;
        config.alpn_protocols = vec![b"h2".to_vec()];
        // A resumed session would skip the check of the validator's certificate.
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Self {
            connector: Arc::new(config).into(),
            certificate_file: files.certificate_file.clone(),
            validity,
        })
    }

    /// Fails outside the validity period of the client's own certificate.
    pub fn check_validity(&self) -> Result<(), RequestError> {
        if self.validity.is_valid() {
            return Ok(());
        }
        let Validity {
            not_before,
            not_after,
        } = self.validity;
        Err(RequestError::Certificate(format!(
            "the client certificate {} is expired or not yet valid: its validity is {not_before} to {not_after}",
            self.certificate_file.display()
        )))
    }

    pub async fn connect_stream(
        &self,
        host: &str,
        stream: TcpStream,
    ) -> Result<TlsStream<TcpStream>, RequestError> {
        let name = ServerName::try_from(host.to_owned()).map_err(RequestError::from_transport)?;
        self.connector
            .connect(name, stream)
            .await
            .map_err(|error| diagnose_error(&error))
    }
}

/// Separates a refused certificate, on either side, from other failures of a connection.
fn diagnose_error(error: &io::Error) -> RequestError {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(cause)) => {
            RequestError::Certificate(format!("the validator's certificate is invalid: {cause}"))
        }
        Some(rustls::Error::AlertReceived(
            alert @ (AlertDescription::AccessDenied
            | AlertDescription::BadCertificate
            | AlertDescription::CertificateExpired
            | AlertDescription::CertificateRequired
            | AlertDescription::CertificateRevoked
            | AlertDescription::CertificateUnknown
            | AlertDescription::DecryptError
            | AlertDescription::UnknownCA
            | AlertDescription::UnsupportedCertificate),
        )) => RequestError::Certificate(format!(
            "the validator refused the client certificate: {alert:?}"
        )),
        _ => RequestError::from_transport(error),
    }
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| build_file_error(path, error))?;
    if certificates.is_empty() {
        return Err(build_file_error(path, "no PEM certificate found"));
    }
    Ok(certificates)
}

fn build_file_error(path: &Path, error: impl std::fmt::Display) -> Error {
    Error::Config(format!("{}: {error}", path.display()))
}

/// Keeps the cause of a stream's failure, which the HTTP/2 layer discards. In TLS 1.3 the server
/// refuses a client certificate only after the client has completed its handshake.
pub(crate) struct DiagnosedStream<S> {
    pub stream: S,
    pub failure: Arc<OnceLock<RequestError>>,
}

impl<S: AsyncRead + Unpin> DiagnosedStream<S> {
    /// Runs `write`. If it fails, a read finds the alert that preceded the reset.
    fn poll_output<T>(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        write: impl FnOnce(Pin<&mut S>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let result = write(Pin::new(&mut self.stream), context);
        if matches!(result, Poll::Ready(Err(_))) {
            let _ = self.poll_read(context, &mut ReadBuf::new(&mut [0]));
        }
        result
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for DiagnosedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if let Poll::Ready(Err(error)) = &result {
            self.failure.get_or_init(|| diagnose_error(error));
        }
        result
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for DiagnosedStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_output(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_output(context, |stream, context| {
            stream.poll_write_vectored(context, slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_output(context, S::poll_flush)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_output(context, S::poll_shutdown)
    }
}
