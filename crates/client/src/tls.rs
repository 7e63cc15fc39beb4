//! Mutual TLS, and the diagnosis of refused certificates.

use std::io;
use std::path::Path;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use delmora_types::pem::separate_sections;
use parking_lot::Mutex;
use rustls::AlertDescription;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use x509_parser::certificate::Validity;

use crate::error::RequestError;
use crate::{Error, TlsConfig};

/// The credentials that the files of a [`TlsConfig`] last held.
#[derive(Clone)]
pub(crate) struct TlsClient {
    files: Arc<TlsConfig>,
    current: Arc<Mutex<Arc<Credentials>>>,
}

impl TlsClient {
    pub fn load_files(files: &TlsConfig) -> Result<Self, Error> {
        let credentials = Credentials::parse_files(files, read_files(files)?)?;
        Ok(Self {
            files: Arc::new(files.clone()),
            current: Arc::new(Mutex::new(Arc::new(credentials))),
        })
    }

    /// Returns the credentials for a new connection, or fails outside their validity period.
    ///
    /// Renewed files apply from here on. Unreadable or mismatched ones, as in the middle of a
    /// renewal, change nothing, and neither does a certificate that is not valid now.
    pub fn reload_credentials(&self) -> Result<Arc<Credentials>, RequestError> {
        let mut current = self.current.lock();
        if let Ok(contents) = read_files(&self.files)
            && contents != current.contents
            && let Ok(renewed) = Credentials::parse_files(&self.files, contents)
            && renewed.validity.is_valid()
        {
            *current = Arc::new(renewed);
        }
        if current.validity.is_valid() {
            return Ok(current.clone());
        }
        let Validity {
            not_before,
            not_after,
        } = current.validity;
        Err(RequestError::Certificate(format!(
            "the client certificate {} is expired or not yet valid: its validity is {not_before} to {not_after}",
            self.files.certificate_file.display()
        )))
    }
}

/// The contents of `ca_file`, `certificate_file` and `key_file`.
type FileContents = [Vec<u8>; 3];

fn read_files(files: &TlsConfig) -> Result<FileContents, Error> {
    let read_file = |path| std::fs::read(path).map_err(|error| build_file_error(path, error));
    Ok([
        read_file(&files.ca_file)?,
        read_file(&files.certificate_file)?,
        read_file(&files.key_file)?,
    ])
}

pub(crate) struct Credentials {
    contents: FileContents,
    connector: TlsConnector,
    validity: Validity,
}

impl Credentials {
    fn parse_files(files: &TlsConfig, contents: FileContents) -> Result<Self, Error> {
        let [authorities, chain, key] = &contents;
        let mut roots = rustls::RootCertStore::empty();
        for certificate in parse_certificates(&files.ca_file, authorities)? {
            roots
                .add(certificate)
                .map_err(|error| build_file_error(&files.ca_file, error))?;
        }
        let key = PrivateKeyDer::from_pem_slice(&separate_sections(key))
            .map_err(|error| build_file_error(&files.key_file, error))?;
        let chain = parse_certificates(&files.certificate_file, chain)?;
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
            contents,
            connector: Arc::new(config).into(),
            validity,
        })
    }

    pub async fn connect_stream<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        host: &str,
        stream: S,
    ) -> Result<TlsStream<S>, RequestError> {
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

fn parse_certificates(path: &Path, pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, Error> {
    let certificates = CertificateDer::pem_slice_iter(&separate_sections(pem))
        .collect::<Result<Vec<_>, _>>()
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
    /// The number of bytes that were read.
    pub read_count: Arc<AtomicU64>,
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
        let filled_bytes = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        let byte_count = (buffer.filled().len() - filled_bytes) as u64;
        match &result {
            Poll::Ready(Ok(())) => _ = self.read_count.fetch_add(byte_count, Ordering::Relaxed),
            Poll::Ready(Err(error)) => _ = self.failure.get_or_init(|| diagnose_error(error)),
            Poll::Pending => {}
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
