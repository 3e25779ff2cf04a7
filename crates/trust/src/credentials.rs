//! What the nodes of one site share.

use ed25519_dalek::SigningKey;
use hawser_model::{FleetId, Member, NodeId, SealedAuthority, SiteId, SiteKey, SiteName};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};

use crate::secret::Secret;
use crate::{Identity, Peer, TrustError, certificate};

const FLEET_AUTHORITY: &str = "hawser 1 fleet authority";
const SITE_SECRET: &str = "hawser 1 site secret";
const SITE_AUTHORITY: &str = "hawser 1 site authority";
const LOG_KEY: &str = "hawser 1 log key";
const AUTHORITY_PAD: &str = "hawser 1 sealed authority";

/// All that it takes to act as one site. Whoever holds the primary's can act as any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credentials {
    name: SiteName,
    pub(crate) fleet_certificate: Vec<u8>,
    pub(crate) site_certificate: Vec<u8>,
    /// How often the site's secret has been replaced.
    generation: u32,
    pub(crate) site_secret: Secret,
    /// It names the site and checks its whole history, so it is the same in every generation.
    log_key: Secret,
    fleet_secret: Option<Secret>,
}

impl Credentials {
    /// Makes a new fleet, and returns the credentials of its primary site.
    pub fn found_fleet(site: SiteName) -> Self {
        let fleet_secret = Secret::random();
        let fleet_certificate = certificate::fleet(&fleet_secret.key(FLEET_AUTHORITY));
        let ordinary = Self::derive(&fleet_secret, fleet_certificate, site, 0);
        Self { fleet_secret: Some(fleet_secret), ..ordinary }
    }

    /// The credentials to hand to a new node of `site`.
    ///
    /// A site's secret follows from its name, so the primary can equip a site that has lost every disk,
    /// and needs no record of the sites that it has equipped.
    pub fn for_site(&self, site: &SiteName) -> Result<Self, TrustError> {
        self.for_generation(site, 0)
    }

    /// Like [`Self::for_site`], for one whose keys have been replaced so many times. This site gets its own.
    pub fn for_generation(&self, site: &SiteName, generation: u32) -> Result<Self, TrustError> {
        match &self.fleet_secret {
            _ if *site == self.name => Ok(self.clone()),
            Some(secret) => {
                Ok(Self::derive(secret, self.fleet_certificate.clone(), site.clone(), generation))
            }
            None => Err(TrustError::NotPrimary(site.clone())),
        }
    }

    fn derive(fleet_secret: &Secret, fleet_certificate: Vec<u8>, name: SiteName, generation: u32) -> Self {
        let site_secret = fleet_secret.derive(SITE_SECRET, format!("{name}/{generation}").as_bytes());
        let log_key = fleet_secret.derive(LOG_KEY, name.as_str().as_bytes());
        let site = SiteKey(log_key.key(LOG_KEY).verifying_key().to_bytes()).site_id();
        let (fleet_key, site_key) = (fleet_secret.key(FLEET_AUTHORITY), site_secret.key(SITE_AUTHORITY));
        let site_certificate = certificate::site(&fleet_key, (site, generation), &site_key);
        Self {
            name,
            fleet_certificate,
            site_certificate,
            generation,
            site_secret,
            log_key,
            fleet_secret: None,
        }
    }

    /// Whether these include the fleet's secret.
    pub fn has_authority(&self) -> bool {
        self.fleet_secret.is_some()
    }

    /// The fleet's secret, for the holders of `heir` alone to read. A pad hides one message, and this never changes.
    pub fn seal_authority(&self, heir: &Self) -> Option<SealedAuthority> {
        let secret = self.fleet_secret.as_ref()?;
        Some(SealedAuthority(heir.site_secret.pad(AUTHORITY_PAD, secret.bytes())))
    }

    /// These, with the fleet's secret too if `sealed` is that and was sealed for them.
    pub fn with_authority(&self, sealed: Option<SealedAuthority>) -> Self {
        let opened = sealed.map(|sealed| Secret::from(self.site_secret.pad(AUTHORITY_PAD, sealed.0)));
        let is_genuine = |secret: &Secret| {
            secret.derive(LOG_KEY, self.name.as_str().as_bytes()).key(LOG_KEY) == self.signing_key()
        };
        Self { fleet_secret: self.fleet_secret.clone().or_else(|| opened.filter(is_genuine)), ..self.clone() }
    }

    /// Signs commits, at whichever site is the primary. It is the log key of the site that founded the fleet.
    pub fn commit_key(&self, founder: &SiteName) -> Option<SigningKey> {
        Some(self.fleet_secret.as_ref()?.derive(LOG_KEY, founder.as_str().as_bytes()).key(LOG_KEY))
    }

    /// How often the site's keys had been replaced when these were made.
    pub fn generation(&self) -> u32 {
        self.generation
    }

    /// The fleet, named by the hash of its authority's certificate.
    pub fn fleet(&self) -> FleetId {
        fleet_of(&self.fleet_certificate)
    }

    /// The site's id.
    pub fn site(&self) -> SiteId {
        self.site_key().site_id()
    }

    /// The site's name.
    pub fn site_name(&self) -> &SiteName {
        &self.name
    }

    /// Signs the site's log.
    pub fn signing_key(&self) -> SigningKey {
        self.log_key.key(LOG_KEY)
    }

    /// Checks the site's signatures on its log.
    pub fn site_key(&self) -> SiteKey {
        SiteKey(self.signing_key().verifying_key().to_bytes())
    }

    /// The site as the fleet's membership lists it.
    pub fn member(&self, addresses: Vec<String>) -> Member {
        Member { id: self.site(), name: self.name.clone(), key: self.site_key(), addresses }
    }

    /// Certifies a new key as this site's `node`.
    pub fn identity(&self, node: NodeId) -> Identity {
        self.identity_claiming(Peer { site: self.site(), node, generation: self.generation })
    }

    pub(crate) fn identity_claiming(&self, claim: Peer) -> Identity {
        let (certificate, key) = self.certify(claim);
        Identity::new(certificate, key, self.site_certificate.clone(), self.fleet_certificate.clone())
    }

    pub(crate) fn certify(&self, claim: Peer) -> (CertificateDer<'static>, PrivateKeyDer<'static>) {
        certificate::node(((self.site(), self.generation), &self.site_secret.key(SITE_AUTHORITY)), claim)
    }
}

pub(crate) fn fleet_of(fleet_certificate: &[u8]) -> FleetId {
    let hash = blake3::hash(fleet_certificate);
    FleetId(*hash.as_bytes().first_chunk().expect("a hash is longer than a fleet id"))
}
