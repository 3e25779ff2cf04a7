//! Who belongs to the fleet.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Csn, Level, NameRules, Release, Rule, SignedFounding, SiteId, Succession, Tenure};

const MAX_ADDRESSES: usize = 32;
const MAX_ADDRESS_BYTES: usize = 300;

/// Tells one fleet from another. Every signature covers it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FleetId(pub [u8; 16]);

crate::id::formatted_as!(FleetId, |id| "{:032x}", u128::from_be_bytes(id.0));

/// The Ed25519 public key that checks a site's signatures on its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteKey(pub [u8; 32]);

impl SiteKey {
    /// The id of a site that joins with this key. Never zero, which the root directory uses.
    pub fn site_id(&self) -> SiteId {
        let [a, b, c, d, ..] = *blake3::hash(&self.0).as_bytes();
        SiteId(u32::from_be_bytes([a, b, c, d]).max(1))
    }
}

/// What people call a site. It becomes part of file names, hence the small alphabet.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct SiteName(String);

/// The text is not a [`SiteName`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a site's name is 1 to 32 ASCII letters, digits, `-` or `_`")]
pub struct BadSiteName;

impl SiteName {
    /// The name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for SiteName {
    type Err = BadSiteName;

    fn from_str(name: &str) -> Result<Self, BadSiteName> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_';
        let valid = (1..=32).contains(&name.len()) && name.bytes().all(allowed);
        valid.then(|| Self(name.to_owned())).ok_or(BadSiteName)
    }
}

impl TryFrom<String> for SiteName {
    type Error = BadSiteName;

    fn try_from(name: String) -> Result<Self, BadSiteName> {
        name.parse().inspect_err(crate::codec::explain)
    }
}

crate::id::formatted_as!(SiteName, |name| "{}", name.0);

/// A site of the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its id.
    pub id: SiteId,
    /// Its name.
    pub name: SiteName,
    /// Checks its signatures.
    pub key: SiteKey,
    /// The advertised `HOST:PORT` of each of its nodes.
    pub addresses: Vec<String>,
}

/// What is fixed when a fleet is made. A joining site is told this, and learns the rest from the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The fleet.
    pub fleet: FleetId,
    /// Which names are the same.
    pub names: NameRules,
    /// The founding site. Its key checks all commits, also those of later primaries.
    pub primary: Member,
    /// The owner and group that the root directory starts with.
    pub root_owner: (u32, u32),
    /// For a fleet that is older than data format 55, what keeps its conflict copies under the names that they had.
    #[serde(with = "crate::Added::<5112>")]
    pub tag_format: Option<u8>,
    /// The level at which it began: the highest that its founder knew.
    #[serde(with = "crate::Added::<4910>")]
    pub level: Level,
}

/// A change to the fleet, carried by a log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FleetChange {
    /// The primary admits a site.
    Admit(Member),
    /// The author's site says where its nodes now are.
    Addresses(Vec<String>),
    /// The primary of this tenure begins to commit, or resumes after a cold start.
    OpenEpoch(u64, Tenure),
    /// The office of primary passes on.
    Succession(Succession),
    /// The primary ends a site's membership, for good.
    Retire(SiteId),
    /// The primary has a site's keys replaced by those of this generation.
    Rekey(SiteId, u32),
    /// The primary sets how long old versions, deleted files and the log are kept.
    Retain {
        /// The period.
        seconds: u64,
    },
    /// The author's site shows all that the commits up to here give, and so names nothing that they outdate.
    Acknowledge {
        /// The last of those commits.
        csn: Csn,
        /// The commit chain after it.
        chain: [u8; 32],
    },
    /// The primary lets every site drop the commits up to here from its log.
    Truncate {
        /// The last of those commits.
        csn: Csn,
        /// The commit chain after it.
        chain: [u8; 32],
    },
    /// A site has begun a new life, by its own word or by the primary's. Its earlier ones are refused from now on.
    Found {
        /// The site.
        site: SiteId,
        /// The new life.
        founding: SignedFounding,
        /// Where its first node is, if the primary says so.
        addresses: Vec<String>,
    },
    /// The author's site has honoured the token with this id. It is in the log so that it outlives a restore.
    Claim([u8; 16]),
    /// The author's site says what its oldest node runs.
    Runs(Release),
    /// The primary lets every site use what this level adds.
    Level(Level),
    /// The primary sets quotas, or rules for links. Any site may set those for its own link.
    Rules(Vec<Rule>),
    /// Like [`Self::Rekey`], with a key that only nodes of that generation have. Entries of the site that no such key
    /// has endorsed replace and remove nothing. A new authority gives the generation one more key.
    Revoke(SiteId, u32, SiteKey),
}

impl FleetChange {
    /// Whether its addresses and numbers are within bounds.
    pub fn is_valid(&self) -> bool {
        let addresses = match self {
            Self::Admit(member) => member.addresses.as_slice(),
            Self::Found { founding, .. } if !founding.founding.is_valid() => return false,
            Self::Rules(rules) => {
                return rules.len() <= crate::MAX_RULE_ITEMS && rules.iter().all(Rule::is_valid);
            }
            Self::Addresses(addresses) | Self::Found { addresses, .. } => addresses,
            _ => &[],
        };
        addresses.len() <= MAX_ADDRESSES && addresses.iter().all(|address| address.len() <= MAX_ADDRESS_BYTES)
    }
}
