//! Signatures with a site's present keys, for what travels without a connection.
//!
//! A site's log key outlives a revocation. These do not, since they are made with the key of a node's certificate.

use hawser_model::NodeId;
use rustls::SignatureScheme;
use rustls::pki_types::CertificateDer;

use serde::{Deserialize, Serialize};

use crate::{Credentials, Peer, tls};

/// So that no such signature can stand for one in a handshake, or the other way round.
const CONTEXT: &[u8] = b"hawser 1 signature\0";

/// Signs as one node.
pub struct Signer {
    /// What others need to check its signatures.
    pub certificates: Certificates,
    key: Box<dyn rustls::sign::Signer>,
}

/// A node's certificate, and its site's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certificates {
    node: Vec<u8>,
    site: Vec<u8>,
}

impl Credentials {
    /// Certifies a new key as this site's `node`, to sign with.
    pub fn signer(&self, node: NodeId) -> Signer {
        let (certificate, key) =
            self.certify(Peer { site: self.site(), node, generation: self.generation() });
        let key = tls::provider().key_provider.load_private_key(key).expect("we made that key");
        Signer {
            certificates: Certificates { node: certificate.to_vec(), site: self.site_certificate.clone() },
            key: key.choose_scheme(&[SignatureScheme::ED25519]).expect("it is an Ed25519 key"),
        }
    }

    /// Whom `certificates` name, if this fleet's authority vouches for that.
    pub fn check(&self, certificates: &Certificates) -> Option<Peer> {
        let node = CertificateDer::from(&certificates.node[..]);
        let is_genuine =
            tls::is_certified(&node, &certificates.site[..].into(), &self.fleet_certificate[..].into());
        Peer::named_by(&node).filter(|_| is_genuine)
    }
}

impl Signer {
    /// Its signature on `message`.
    pub fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.key.sign(&in_context(message)).expect("Ed25519 signs anything")
    }
}

impl Certificates {
    /// Whether their holder made `signature`. Only [`Credentials::check`] says who that is.
    pub fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        webpki::EndEntityCert::try_from(&CertificateDer::from(&self.node[..]))
            .and_then(|node| node.verify_signature(webpki::ring::ED25519, &in_context(message), signature))
            .is_ok()
    }
}

fn in_context(message: &[u8]) -> Vec<u8> {
    [CONTEXT, blake3::hash(message).as_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_shows_its_site_and_generation_and_covers_one_message() {
        let [bergen, other] = [(); 2].map(|()| Credentials::found_fleet("bergen".parse().unwrap()));
        let stolen = bergen.for_site(&"skarv".parse().unwrap()).unwrap();
        let (signer, peer) =
            (stolen.signer(NodeId(1)), Peer { site: stolen.site(), node: NodeId(1), generation: 0 });
        assert_eq!(
            (bergen.check(&signer.certificates), other.check(&signer.certificates)),
            (Some(peer), None)
        );
        assert!(
            signer.certificates.verify(b"a", &signer.sign(b"a"))
                && !signer.certificates.verify(b"b", &signer.sign(b"a"))
        );
        assert!(!bergen.signer(NodeId(2)).certificates.verify(b"a", &signer.sign(b"a")));

        let node = stolen.certify(Peer { generation: 1, ..peer }).0.to_vec();
        assert_eq!(bergen.check(&Certificates { node, ..signer.certificates }), None);
    }
}
