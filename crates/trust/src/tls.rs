//! TLS 1.3 settings that trust the fleet's authority and nothing else.

use std::sync::Arc;
use std::time::Duration;

use hawser_model::{FleetId, NodeId, SiteId};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{self, CryptoProvider};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, PeerIncompatible, RootCertStore,
    ServerConfig, SignatureScheme, WantsVerifier,
};

use crate::certificate;
use crate::credentials::fleet_of;

const SUPPORTED: &str = "ring supports TLS 1.3 and our own certificates";

/// A node, as its certificate names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Vouched for by the fleet's authority.
    pub site: SiteId,
    /// Vouched for by that site.
    pub node: NodeId,
    /// Of the site's keys. Vouched for by the fleet's authority.
    pub generation: u32,
}

impl Peer {
    /// Who is at the other end of a finished handshake. `None` if it showed no node's certificate.
    pub fn of(connection: &rustls::CommonState) -> Option<Self> {
        Self::named_by(connection.peer_certificates()?.first()?)
    }

    /// Whom a certificate names. Only a finished handshake shows that it is genuine.
    pub fn named_by(certificate: &CertificateDer<'_>) -> Option<Self> {
        certificate::subject(certificate)
    }
}

/// What a client asks for, so that only a node of `site` can answer.
pub fn server_name(site: SiteId) -> ServerName<'static> {
    certificate::domain(site).try_into().expect("hexadecimal digits make a valid name")
}

/// One node's certificate and key, ready for use at either end of a connection.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Whom the certificate names.
    pub me: Peer,
    /// For connections that this node opens.
    pub client: Arc<ClientConfig>,
    /// For connections that it accepts. A client may show no certificate, since one that is about to
    /// join has none: check [`Peer::of`] before telling it anything.
    pub server: Arc<ServerConfig>,
}

impl Identity {
    pub(crate) fn new(
        node: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
        site: Vec<u8>,
        fleet: Vec<u8>,
    ) -> Self {
        let me = Peer::named_by(&node).expect("we wrote that name");
        let roots = roots(&fleet.as_slice().into()).expect(SUPPORTED);
        let mut chain = vec![node, site.into()];

        let client = client_builder().with_root_certificates(roots.clone());
        let mut client = client.with_client_auth_cert(chain.clone(), key.clone_key()).expect(SUPPORTED);
        client.resumption = Resumption::disabled();

        // A joining node knows only the hash of the fleet's certificate, so a server shows the whole.
        chain.push(fleet.into());
        let clients = WebPkiClientVerifier::builder_with_provider(roots, provider()).allow_unauthenticated();
        let mut server = ServerConfig::builder_with_details(provider(), Arc::new(Timeless))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(SUPPORTED)
            .with_client_cert_verifier(clients.build().expect(SUPPORTED))
            .with_single_cert(chain, key)
            .expect(SUPPORTED);
        server.send_tls13_tickets = 0;
        Self { me, client: client.into(), server: server.into() }
    }
}

/// For a client that has no certificate yet, and trusts the authority that hashes to `fleet`.
pub(crate) fn joining(fleet: FleetId) -> Arc<ClientConfig> {
    let pinned = client_builder().dangerous().with_custom_certificate_verifier(Arc::new(Pinned(fleet)));
    pinned.with_no_client_auth().into()
}

/// Checks a node's chain as a handshake would.
pub(crate) fn is_certified(
    node: &CertificateDer<'_>,
    site: &CertificateDer<'_>,
    fleet: &CertificateDer<'_>,
) -> bool {
    let clients = WebPkiClientVerifier::builder_with_provider(roots(fleet).expect(SUPPORTED), provider());
    let now = Timeless.current_time().expect("it always says");
    clients.build().expect(SUPPORTED).verify_client_cert(node, std::slice::from_ref(site), now).is_ok()
}

fn client_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_details(provider(), Arc::new(Timeless))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED)
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(crypto::ring::default_provider())
}

fn roots(fleet_certificate: &CertificateDer<'_>) -> Result<Arc<RootCertStore>, rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add(fleet_certificate.clone())?;
    Ok(roots.into())
}

/// Always says 2001, so that a machine whose clock fell back to 1970 still connects.
#[derive(Debug)]
struct Timeless;

impl TimeProvider for Timeless {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000)))
    }
}

/// Finds the pinned authority in the server's chain, then checks the chain in the usual way.
#[derive(Debug)]
struct Pinned(FleetId);

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        node: &CertificateDer<'_>,
        authorities: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let fleet = authorities.iter().find(|authority| fleet_of(authority) == self.0);
        let roots = roots(fleet.ok_or(CertificateError::UnknownIssuer)?)?;
        let usual = WebPkiServerVerifier::builder_with_provider(roots, provider()).build().expect(SUPPORTED);
        usual.verify_server_cert(node, authorities, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        node: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature(
            message,
            node,
            signature,
            &provider().signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, Connection, ServerConnection};

    use super::*;
    use crate::Credentials;

    /// Shakes hands in memory, and returns whom the server saw.
    fn handshake(
        client: Arc<ClientConfig>,
        site: SiteId,
        server: &Identity,
    ) -> Result<Option<Peer>, rustls::Error> {
        let mut client = Connection::from(ClientConnection::new(client, server_name(site))?);
        let mut server = Connection::from(ServerConnection::new(server.server.clone())?);
        let carry = |from: &mut Connection, to: &mut Connection| {
            let mut wire = Vec::new();
            from.write_tls(&mut wire).unwrap();
            to.read_tls(&mut wire.as_slice()).unwrap();
            to.process_new_packets().map(drop)
        };
        carry(&mut client, &mut server)?;
        carry(&mut server, &mut client)?;
        carry(&mut client, &mut server)?;
        assert!(!server.is_handshaking());
        Ok(Peer::of(&server))
    }

    fn fleet() -> (Credentials, Credentials) {
        let bergen = Credentials::found_fleet("bergen".parse().unwrap());
        let skarv = bergen.for_site(&"skarv".parse().unwrap()).unwrap();
        (bergen, skarv)
    }

    #[test]
    fn nodes_of_one_fleet_learn_each_others_names() {
        let (bergen, skarv) = fleet();
        let seen = handshake(skarv.identity(NodeId(7)).client, bergen.site(), &bergen.identity(NodeId(1)));
        assert_eq!(seen, Ok(Some(Peer { site: skarv.site(), node: NodeId(7), generation: 0 })));
    }

    #[test]
    fn a_site_cannot_speak_for_another() {
        let (bergen, skarv) = fleet();
        let honest = bergen.identity(NodeId(1));
        let impostor = skarv.identity_claiming(Peer { site: bergen.site(), node: NodeId(2), generation: 0 });
        assert!(handshake(impostor.client.clone(), bergen.site(), &honest).is_err());
        assert!(handshake(honest.client.clone(), bergen.site(), &impostor).is_err());
        assert!(handshake(joining(bergen.fleet()), bergen.site(), &impostor).is_err());
        assert!(handshake(honest.client, bergen.site(), &skarv.identity(NodeId(2))).is_err());
        assert!(skarv.for_site(bergen.site_name()).is_err());
    }

    #[test]
    fn old_keys_cannot_pass_for_new_ones() {
        let (bergen, stolen) = fleet();
        let (server, renewed) =
            (bergen.identity(NodeId(1)), bergen.for_generation(stolen.site_name(), 1).unwrap());
        let claim = Peer { site: stolen.site(), node: NodeId(2), generation: 1 };
        assert_eq!(handshake(renewed.identity(claim.node).client, bergen.site(), &server), Ok(Some(claim)));
        assert!(handshake(stolen.identity_claiming(claim).client, bergen.site(), &server).is_err());

        let sealed = bergen.seal_authority(&renewed);
        let key = renewed.with_authority(sealed).commit_key(bergen.site_name());
        assert!(key == Some(bergen.signing_key()) && !stolen.with_authority(sealed).has_authority());
    }

    #[test]
    fn a_new_authority_keeps_the_fleet_and_shuts_out_all_that_the_old_one_can_make() {
        let (stolen, old_skarv) = fleet();
        let between = stolen.with_new_authority().unwrap();
        let bergen = between.with_new_authority().unwrap();
        let skarv = bergen.for_site(old_skarv.site_name()).unwrap();
        assert_eq!((skarv.fleet(), skarv.site_key()), (stolen.fleet(), old_skarv.site_key()));
        assert!(
            skarv.may_replace(&old_skarv) && !old_skarv.may_replace(&skarv) && !skarv.may_replace(&skarv)
        );
        assert!(skarv.with_new_authority().is_none());

        let honest = bergen.identity(NodeId(1));
        assert!(handshake(skarv.identity(NodeId(2)).client, bergen.site(), &honest).is_ok());
        let own_renewal = stolen.with_new_authority().unwrap().with_new_authority().unwrap();
        for thief in [&stolen, &between, &own_renewal] {
            for mut forged in [thief.clone(), thief.for_generation(skarv.site_name(), 9).unwrap()] {
                forged.fleet_certificate = bergen.fleet_certificate.clone();
                let impostor = forged.identity(NodeId(2));
                assert!(handshake(impostor.client.clone(), bergen.site(), &honest).is_err());
                assert!(handshake(honest.client.clone(), forged.site(), &impostor).is_err());
                assert_eq!(skarv.check(&forged.signer(NodeId(2)).certificates), None);
                assert!(
                    !forged
                        .for_site(skarv.site_name())
                        .is_ok_and(|it| it.site_certificate == skarv.site_certificate)
                );
            }
        }

        let sealed = [stolen.seal_authority(&old_skarv).unwrap(), bergen.seal_authority(&skarv).unwrap()];
        assert!(skarv.with_authority(sealed).commit_key(bergen.site_name()) == Some(stolen.signing_key()));
        assert!(!skarv.with_authority([sealed[0]]).has_authority());
        assert!(!old_skarv.with_authority([sealed[1]]).has_authority());
    }

    #[test]
    fn a_joining_node_trusts_only_the_pinned_fleet_and_is_nobody() {
        let ((bergen, _), (other, _)) = (fleet(), fleet());
        let server = bergen.identity(NodeId(1));
        assert_eq!(handshake(joining(bergen.fleet()), bergen.site(), &server), Ok(None));
        assert!(handshake(joining(other.fleet()), bergen.site(), &server).is_err());
    }

    #[test]
    fn a_node_of_another_fleet_is_refused_even_if_it_trusts_ours() {
        let ((bergen, _), (mut other, _)) = (fleet(), fleet());
        let server = bergen.identity(NodeId(1));
        assert!(handshake(other.identity(NodeId(2)).client, bergen.site(), &server).is_err());
        other.fleet_certificate = bergen.fleet_certificate.clone();
        assert!(handshake(other.identity(NodeId(2)).client, bergen.site(), &server).is_err());
    }
}
