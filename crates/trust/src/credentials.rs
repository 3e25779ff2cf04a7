//! What the nodes of one site share.

use ed25519_dalek::SigningKey;
use hawser_model::{FleetId, Member, NodeId, SiteId, SiteKey, SiteName};
use serde::{Deserialize, Serialize};

use crate::secret::Secret;
use crate::{Identity, TrustError, certificate};

const FLEET_AUTHORITY: &str = "hawser 1 fleet authority";
const SITE_SECRET: &str = "hawser 1 site secret";
const SITE_AUTHORITY: &str = "hawser 1 site authority";
const LOG_KEY: &str = "hawser 1 log key";

/// All that it takes to act as one site. Whoever holds the primary's can act as any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credentials {
    name: SiteName,
    pub(crate) fleet_certificate: Vec<u8>,
    site_certificate: Vec<u8>,
    pub(crate) site_secret: Secret,
    fleet_secret: Option<Secret>,
}

impl Credentials {
    /// Makes a new fleet, and returns the credentials of its primary site.
    pub fn found_fleet(site: SiteName) -> Self {
        let fleet_secret = Secret::random();
        let fleet_certificate = certificate::fleet(&fleet_secret.key(FLEET_AUTHORITY));
        let ordinary = Self::derive(&fleet_secret, fleet_certificate, site);
        Self { fleet_secret: Some(fleet_secret), ..ordinary }
    }

    /// The credentials to hand to a new node of `site`.
    ///
    /// A site's secret follows from its name, so the primary can equip a site that has lost every disk,
    /// and needs no record of the sites that it has equipped.
    pub fn for_site(&self, site: &SiteName) -> Result<Self, TrustError> {
        match &self.fleet_secret {
            _ if *site == self.name => Ok(self.clone()),
            Some(secret) => Ok(Self::derive(secret, self.fleet_certificate.clone(), site.clone())),
            None => Err(TrustError::NotPrimary(site.clone())),
        }
    }

    fn derive(fleet_secret: &Secret, fleet_certificate: Vec<u8>, name: SiteName) -> Self {
        let site_secret = fleet_secret.derive(SITE_SECRET, name.as_str().as_bytes());
        let site = SiteKey(site_secret.key(LOG_KEY).verifying_key().to_bytes()).site_id();
        let site_certificate =
            certificate::site(&fleet_secret.key(FLEET_AUTHORITY), site, &site_secret.key(SITE_AUTHORITY));
        Self { name, fleet_certificate, site_certificate, site_secret, fleet_secret: None }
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
        self.site_secret.key(LOG_KEY)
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
        self.identity_claiming(self.site(), node)
    }

    pub(crate) fn identity_claiming(&self, site: SiteId, node: NodeId) -> Identity {
        let issuer = (self.site(), &self.site_secret.key(SITE_AUTHORITY));
        let (certificate, key) = certificate::node(issuer, site, node);
        Identity::new(certificate, key, self.site_certificate.clone(), self.fleet_certificate.clone())
    }
}

pub(crate) fn fleet_of(fleet_certificate: &[u8]) -> FleetId {
    let hash = blake3::hash(fleet_certificate);
    FleetId(*hash.as_bytes().first_chunk().expect("a hash is longer than a fleet id"))
}
