//! In-memory handshakes that check the assumptions about rustls's peer verification.

use delmora_types::dealer::DealtNetwork;

use super::*;
use crate::tests::harness::deal_test_network;

fn deal_keys(seed: u64) -> DealtNetwork {
    deal_test_network(seed, &["127.0.0.1:1"; 4])
}

fn create_context(dealt: &DealtNetwork, index: usize) -> TlsContext {
    TlsContext::new(
        &Topology::from_genesis(&dealt.genesis, ValidatorIndex(index as u16)),
        dealt.validator_keys[index].get_secret_key(),
    )
    .unwrap()
}

/// Returns an identity that presents validator `index`'s public key but signs with another key.
fn forge_identity(dealt: &DealtNetwork, index: usize) -> Arc<CertifiedKey> {
    let public_key = dealt.validator_keys[index].get_public_key();
    create_identity(&public_key, &SecretKey::from_seed([9; 32])).unwrap()
}

/// Returns the link as identified by the client and by the server, or the first error.
fn run_handshake(
    client: &TlsContext,
    mut client_session: Connection,
    server: &TlsContext,
) -> Result<[LinkId; 2], Error> {
    let mut server_session = server.create_server_session()?;
    let (mut sender, mut receiver) = (&mut client_session, &mut server_session);
    while sender.wants_write() {
        let mut records = Vec::new();
        sender.write_tls(&mut records).unwrap();
        receiver.read_tls(&mut records.as_slice()).unwrap();
        receiver.process_new_packets()?;
        (sender, receiver) = (receiver, sender);
    }
    assert!(!client_session.is_handshaking() && !server_session.is_handshaking());
    let server_link = server.identify_link(&server_session)?;
    Ok([client.identify_link(&client_session)?, server_link])
}

fn connect_contexts(client: &TlsContext, server: &TlsContext) -> Result<[LinkId; 2], Error> {
    run_handshake(client, client.create_client_session(Lane::Sync)?, server)
}

#[test]
fn both_ends_identify_the_peer_and_lane() {
    let dealt = deal_keys(1);
    let links = connect_contexts(&create_context(&dealt, 1), &create_context(&dealt, 3));
    let expected = [3, 1].map(|index| LinkId {
        lane: Lane::Sync,
        peer: ValidatorIndex(index),
    });
    assert_eq!(links, Ok(expected));
}

#[test]
fn key_outside_genesis_and_own_key_are_rejected() {
    let dealt = deal_keys(1);
    let validator = create_context(&dealt, 0);
    let unknown_peer = TlsContext::new(
        &Topology::from_genesis(&dealt.genesis, ValidatorIndex(4)),
        &SecretKey::from_seed([9; 32]),
    )
    .unwrap();
    let expected = Err(CertificateError::UnknownIssuer.into());
    assert_eq!(connect_contexts(&unknown_peer, &validator), expected);
    assert_eq!(connect_contexts(&validator, &unknown_peer), expected);
    assert_eq!(connect_contexts(&validator, &validator), expected);
}

#[test]
fn public_key_without_its_secret_key_is_rejected() {
    let dealt = deal_keys(1);
    let (validator, mut impostor) = (create_context(&dealt, 0), create_context(&dealt, 1));
    Arc::make_mut(&mut impostor.client_config).client_auth_cert_resolver = Arc::new(
        AlwaysResolvesClientRawPublicKeys::new(forge_identity(&dealt, 1)),
    );
    Arc::make_mut(&mut impostor.server_config).cert_resolver = Arc::new(
        AlwaysResolvesServerRawPublicKeys::new(forge_identity(&dealt, 1)),
    );
    let expected = Err(CertificateError::BadSignature.into());
    assert_eq!(connect_contexts(&impostor, &validator), expected);
    assert_eq!(connect_contexts(&validator, &impostor), expected);
}

#[test]
fn other_network_other_version_and_missing_protocol_are_rejected() {
    let dealt = deal_keys(1);
    let (client, server) = (create_context(&dealt, 0), create_context(&dealt, 1));
    let offer_protocols = |protocols: &[String]| {
        let protocols = protocols
            .iter()
            .map(|protocol| protocol.clone().into())
            .collect();
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        let session =
            ClientConnection::new_with_alpn(client.client_config.clone(), name, protocols);
        run_handshake(&client, session?.into(), &server).map(drop)
    };
    let (own_id, other_id) = (
        dealt.genesis.get_network_id(),
        deal_keys(2).genesis.get_network_id(),
    );
    let expected = Err(Error::NoApplicationProtocol);
    assert_eq!(
        offer_protocols(&[format!("delmora/2/{own_id}/batch")]),
        Ok(())
    );
    assert_eq!(
        offer_protocols(&[format!("delmora/2/{other_id}/batch")]),
        expected
    );
    assert_eq!(
        offer_protocols(&[format!("delmora/1/{own_id}/batch")]),
        expected
    );
    assert_eq!(offer_protocols(&[]), expected);
}
