//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) taken from the configuration.
//!
//! The ALPN identifier holds the protocol version, the `network_id` and the lane. It is part of
//! the handshake transcript, which both sides sign.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use delmora_types::{PublicKey, SecretKey, ValidatorIndex};
use parking_lot::RwLock;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};

use crate::link::LinkId;
use crate::{Lane, Topology};

/// The version of the framing and of the peer messages. Different versions do not connect.
const PROTOCOL_VERSION: u32 = 2;
/// The DER bytes that precede an Ed25519 public key in a SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER bytes that precede an Ed25519 seed in a PKCS #8 document (RFC 8410).
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Creates TLS sessions and identifies their peers.
pub(crate) struct TlsContext {
    client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
    verifier: Arc<PeerVerifier>,
}

impl TlsContext {
    pub fn new(topology: &Topology, secret_key: &SecretKey) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let own_key = secret_key.get_public_key();
        let verifier = Arc::new(PeerVerifier {
            own_key,
            peers: RwLock::default(),
            algorithms: provider.signature_verification_algorithms,
        });
        verifier.set_peers(topology);
        let identity = create_identity(&own_key, secret_key)?;

        let mut client_config = ClientConfig::builder_with_provider(Arc::clone(&provider))
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                Arc::clone(&identity),
            )));
        // A resumed session skips the verifier.
        client_config.resumption = Resumption::disabled();

        let mut server_config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server_config.session_storage = Arc::new(NoServerSessionStorage {});
        server_config.send_tls13_tickets = 0;
        let network_id = topology.network_id;
        server_config.alpn_protocols = Lane::ALL
            .map(|lane| format!("delmora/{PROTOCOL_VERSION}/{network_id}/{}", lane.as_str()).into())
            .into();

        Ok(Self {
            client_config: client_config.into(),
            server_config: server_config.into(),
            verifier,
        })
    }

    pub fn set_peers(&self, topology: &Topology) {
        self.verifier.set_peers(topology);
    }

    pub fn create_client_session(&self, lane: Lane) -> Result<Connection, Error> {
        // An IP address as the server name omits the SNI extension; the verifier ignores it.
        let server_name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        let protocols = vec![self.server_config.alpn_protocols[lane as usize].clone()];
        ClientConnection::new_with_alpn(Arc::clone(&self.client_config), server_name, protocols)
            .map(Connection::from)
    }

    pub fn create_server_session(&self) -> Result<Connection, Error> {
        ServerConnection::new(Arc::clone(&self.server_config)).map(Connection::from)
    }

    /// Returns the peer and lane of a session whose handshake is complete.
    pub fn identify_link(&self, session: &Connection) -> Result<LinkId, Error> {
        // rustls completes a handshake in which no protocol was offered or selected.
        let protocols = &self.server_config.alpn_protocols;
        let lane_index = protocols
            .iter()
            .position(|protocol| session.alpn_protocol() == Some(protocol))
            .ok_or(Error::NoApplicationProtocol)?;
        let key = session.peer_certificates().and_then(<[_]>::first);
        let peer = self
            .verifier
            .find_peer(key.ok_or(Error::NoCertificatesPresented)?)?;
        Ok(LinkId {
            lane: Lane::ALL[lane_index],
            peer,
        })
    }
}

fn create_identity(
    public_key: &PublicKey,
    secret_key: &SecretKey,
) -> Result<Arc<CertifiedKey>, Error> {
    let secret_der = [SECRET_KEY_PREFIX, &secret_key.to_seed()].concat();
    let signing_key = aws_lc_rs::sign::any_eddsa_type(&secret_der.into())?;
    Ok(Arc::new(CertifiedKey::new(
        vec![encode_public_key(public_key).into()],
        signing_key,
    )))
}

fn encode_public_key(key: &PublicKey) -> Vec<u8> {
    [PUBLIC_KEY_PREFIX, &key.0].concat()
}

/// Accepts exactly the keys of the other validators in the topology.
#[derive(Debug)]
struct PeerVerifier {
    own_key: PublicKey,
    peers: RwLock<HashMap<Vec<u8>, ValidatorIndex>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PeerVerifier {
    fn set_peers(&self, topology: &Topology) {
        let identities = topology.peers.iter().map(|peer| &peer.identity);
        let others = identities
            .filter(|peer| peer.public_key != self.own_key && peer.index != topology.own_index);
        *self.peers.write() = others
            .map(|peer| (encode_public_key(&peer.public_key), peer.index))
            .collect();
    }

    fn find_peer(&self, key: &CertificateDer<'_>) -> Result<ValidatorIndex, Error> {
        let peer = self.peers.read().get(key.as_ref()).copied();
        peer.ok_or(CertificateError::UnknownIssuer.into())
    }
}

/// Implements the methods that the client and server verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &key,
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PeerVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.find_peer(key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for PeerVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.find_peer(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}

#[cfg(test)]
mod tests;
