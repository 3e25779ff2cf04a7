//! The three kinds of certificate, and the names in them.
//!
//! None of them expires (`rcgen` dates them from 1975 to 4096): a vessel may be away for weeks with a
//! clock that is wrong by more, and must never be locked out for it.

use ed25519_dalek::SigningKey;
use ed25519_dalek::pkcs8::EncodePrivateKey;
use hawser_model::{NodeId, SiteId};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    NameConstraints, PKCS_ED25519,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};

use crate::Peer;

/// A site, and a generation of its keys.
type Keyed = (SiteId, u32);

const WELL_FORMED: &str = "the parameters are ours and the key is Ed25519";

/// The fleet's self-signed certificate.
pub(crate) fn fleet(fleet_key: &SigningKey) -> Vec<u8> {
    fleet_params().self_signed(&key_pair(fleet_key)).expect(WELL_FORMED).der().to_vec()
}

/// The certificate that lets `site_key` certify the nodes of `site`, and nothing else.
pub(crate) fn site(fleet_key: &SigningKey, site: Keyed, site_key: &SigningKey) -> Vec<u8> {
    let issuer = Issuer::new(fleet_params(), key_pair(fleet_key));
    site_params(site).signed_by(&key_pair(site_key), &issuer).expect(WELL_FORMED).der().to_vec()
}

/// A new key, certified by the authority of `issuer` as that node.
pub(crate) fn node(
    (issuer, issuer_key): (Keyed, &SigningKey),
    Peer { site, node, generation }: Peer,
) -> (CertificateDer<'static>, PrivateKeyDer<'static>) {
    let key = KeyPair::generate_for(&PKCS_ED25519).expect(WELL_FORMED);
    let names = [format!("{node}.{}", domain(site)), domain(site), generation_name((site, generation))];
    let mut params = CertificateParams::new(names).expect(WELL_FORMED);
    params.distinguished_name.push(DnType::CommonName, "Hawser node");
    let issuer = Issuer::new(site_params(issuer), key_pair(issuer_key));
    let certificate = params.signed_by(&key, &issuer).expect(WELL_FORMED);
    (certificate.into(), PrivatePkcs8KeyDer::from(key.serialize_der()).into())
}

/// The site and node that a node's certificate names. It does not check who signed it.
pub(crate) fn subject(certificate: &CertificateDer<'_>) -> Option<Peer> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let mut names = certificate.valid_dns_names();
    let (node, site) = names.next()?.strip_suffix(".hawser")?.split_once('.')?;
    let (site, node) =
        (SiteId(u32::from_str_radix(site, 16).ok()?), NodeId(u64::from_str_radix(node, 16).ok()?));
    let generation = names.nth(1)?.strip_suffix(&format!(".{site}.keys"))?.strip_prefix('g')?.parse().ok()?;
    Some(Peer { site, node, generation })
}

/// It lies outside the site's domain, so that only that generation's authority may certify it.
fn generation_name((site, generation): Keyed) -> String {
    format!("g{generation}.{site}.keys")
}

/// The name that every node of `site` answers to. It is never looked up.
pub(crate) fn domain(site: SiteId) -> String {
    format!("{site}.hawser")
}

fn fleet_params() -> CertificateParams {
    authority("Hawser fleet".to_owned(), 1)
}

fn site_params(keyed @ (site, _): Keyed) -> CertificateParams {
    let mut params = authority(format!("Hawser site {site}"), 0);
    params.name_constraints = Some(NameConstraints {
        permitted_subtrees: [domain(site), generation_name(keyed)].map(GeneralSubtree::DnsName).into(),
        excluded_subtrees: Vec::new(),
    });
    params
}

fn authority(name: String, authorities_below: u8) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(authorities_below));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn key_pair(key: &SigningKey) -> KeyPair {
    let der = key.to_pkcs8_der().expect(WELL_FORMED);
    KeyPair::from_pkcs8_der_and_sign_algo(&der.as_bytes().into(), &PKCS_ED25519).expect(WELL_FORMED)
}
