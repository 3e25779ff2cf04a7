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
const ENDORSING_KEY: &str = "hawser 1 endorsing key";
const AUTHORITY_PAD: &str = "hawser 1 sealed authority";
const FIRST_SECRET_PAD: &str = "hawser 1 first fleet secret";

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
    /// Present once the fleet's secret has been replaced.
    renewal: Option<Renewal>,
}

/// What a fleet keeps of its first secret. Its id and the log keys follow from that, and can never change.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Renewal {
    /// How often the secret has been replaced.
    count: u32,
    fleet: FleetId,
    /// Only the present secret opens it.
    sealed_first_secret: [u8; 32],
}

impl Renewal {
    fn first_secret(renewal: Option<&Self>, present: &Secret) -> Secret {
        renewal.map_or(present.clone(), |it| present.pad(FIRST_SECRET_PAD, it.sealed_first_secret).into())
    }
}

impl Credentials {
    /// Makes a new fleet, and returns the credentials of its primary site.
    pub fn found_fleet(site: SiteName) -> Self {
        Self::as_authority(Secret::random(), None, site, 0)
    }

    /// The same site of the same fleet, under a new authority. No keys that the old one has made, or can make,
    /// are accepted by these, or by any that these hand out. `None` unless these have the fleet's secret.
    pub fn with_new_authority(&self) -> Option<Self> {
        let (first, secret) = (self.first_secret()?, Secret::random());
        let sealed_first_secret = secret.pad(FIRST_SECRET_PAD, first.bytes());
        let renewal = Renewal { count: self.renewals() + 1, fleet: self.fleet(), sealed_first_secret };
        Some(Self::as_authority(secret, Some(renewal), self.name.clone(), self.generation))
    }

    fn as_authority(fleet_secret: Secret, renewal: Option<Renewal>, site: SiteName, generation: u32) -> Self {
        let fleet_certificate = certificate::fleet(&fleet_secret.key(FLEET_AUTHORITY));
        let ordinary = Self::derive(&fleet_secret, fleet_certificate, renewal, site, generation);
        Self { fleet_secret: Some(fleet_secret), ..ordinary }
    }

    fn first_secret(&self) -> Option<Secret> {
        Some(Renewal::first_secret(self.renewal.as_ref(), self.fleet_secret.as_ref()?))
    }

    fn renewals(&self) -> u32 {
        self.renewal.as_ref().map_or(0, |renewal| renewal.count)
    }

    /// Whether both trust the same authority, and so can talk to each other.
    pub fn shares_authority_with(&self, other: &Self) -> bool {
        self.fleet_certificate == other.fleet_certificate
    }

    /// Whether these are later keys of the same site. Of two authorities that have replaced the same one, either is.
    pub fn may_replace(&self, old: &Self) -> bool {
        self.site_key() == old.site_key()
            && match self.shares_authority_with(old) {
                true => self.generation > old.generation,
                false => self.renewals() >= old.renewals(),
            }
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
                let (certificate, renewal) = (self.fleet_certificate.clone(), self.renewal.clone());
                Ok(Self::derive(secret, certificate, renewal, site.clone(), generation))
            }
            None => Err(TrustError::NotPrimary(site.clone())),
        }
    }

    fn derive(
        fleet_secret: &Secret,
        fleet_certificate: Vec<u8>,
        renewal: Option<Renewal>,
        name: SiteName,
        generation: u32,
    ) -> Self {
        let site_secret = fleet_secret.derive(SITE_SECRET, format!("{name}/{generation}").as_bytes());
        let log_key =
            Renewal::first_secret(renewal.as_ref(), fleet_secret).derive(LOG_KEY, name.as_str().as_bytes());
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
            renewal,
        }
    }

    /// Whether these include the fleet's secret.
    pub fn has_authority(&self) -> bool {
        self.fleet_secret.is_some()
    }

    /// The fleet's secret, for the holders of `heir` alone to read. A pad hides one message, and each secret makes its own site secrets.
    pub fn seal_authority(&self, heir: &Self) -> Option<SealedAuthority> {
        let secret = self.fleet_secret.as_ref()?;
        Some(SealedAuthority(heir.site_secret.pad(AUTHORITY_PAD, secret.bytes())))
    }

    /// These, with the fleet's secret too if one of `sealed` is that and was sealed for them.
    pub fn with_authority(&self, sealed: impl IntoIterator<Item = SealedAuthority>) -> Self {
        let mut opened =
            sealed.into_iter().map(|sealed| Secret::from(self.site_secret.pad(AUTHORITY_PAD, sealed.0)));
        let is_genuine = |secret: &Secret| {
            Renewal::first_secret(self.renewal.as_ref(), secret)
                .derive(LOG_KEY, self.name.as_str().as_bytes())
                .key(LOG_KEY)
                == self.signing_key()
        };
        Self { fleet_secret: self.fleet_secret.clone().or_else(|| opened.find(is_genuine)), ..self.clone() }
    }

    /// Signs commits, at whichever site is the primary. It is the log key of the site that founded the fleet.
    pub fn commit_key(&self, founder: &SiteName) -> Option<SigningKey> {
        Some(self.first_secret()?.derive(LOG_KEY, founder.as_str().as_bytes()).key(LOG_KEY))
    }

    /// How often the site's keys had been replaced when these were made.
    pub fn generation(&self) -> u32 {
        self.generation
    }

    /// The fleet, named by the hash of its first authority's certificate.
    pub fn fleet(&self) -> FleetId {
        self.renewal.as_ref().map_or_else(|| fleet_of(&self.fleet_certificate), |renewal| renewal.fleet)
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

    /// Once the site has been revoked, signs its log too. Unlike [`Self::signing_key`], no earlier generation has it.
    pub fn endorsing_key(&self) -> Option<SigningKey> {
        (self.generation > 0).then(|| self.site_secret.key(ENDORSING_KEY))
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
