//! Prepares a data directory: for a new fleet, from a token, or afresh after damage. Also makes seeds.

use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use hawser_model::{Founding, Genesis, NameRules, NodeId, SiteName, Tenure, Time, codec};
use hawser_net::{Names, NodeAddr, Remembered};
use hawser_seed::Seed;
use hawser_trust::{Credentials, Token};
use serde::{Deserialize, Serialize};

use crate::admission::{Application, Grant};
use crate::home::{Home, Identity};
use crate::neighbours::Surroundings;
use crate::{Error, format};

/// Long enough for a second name server to answer, when the first is silent.
const LOOK_UP_LIMIT: Duration = Duration::from_secs(6);

/// A node's one port, as `HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    /// What it binds.
    pub listen: String,
    /// What other nodes dial.
    pub advertise: String,
}

impl Addresses {
    /// Whether what it advertises is `0.0.0.0` or the like, which no other machine can dial.
    pub fn is_wildcard(&self) -> bool {
        self.advertise.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified())
    }

    /// Whether what it advertises is one of this machine's own addresses, as only those can be bound.
    fn is_of_this_machine(&self) -> bool {
        self.advertise.to_socket_addrs().into_iter().flatten().any(|it| UdpSocket::bind((it.ip(), 0)).is_ok())
    }

    /// Advertises, in place of a wildcard, the address from which this machine reaches one of `peers`.
    fn reachable_from(mut self, peers: &[String]) -> Self {
        if let Some(own) = self.advertise.parse::<SocketAddr>().ok().filter(|_| self.is_wildcard()) {
            // Connecting sends nothing, and only chooses a route.
            let route = |peer: &String| {
                let socket = UdpSocket::bind((own.ip(), 0))?;
                socket.connect(peer).and_then(|()| socket.local_addr())
            };
            if let Some(from) = peers.iter().find_map(|peer| route(peer).ok()) {
                self.advertise = SocketAddr::new(from.ip().to_canonical(), own.port()).to_string();
            }
        }
        self
    }
}

/// What a data directory has become.
#[derive(Clone, Debug)]
pub struct Prepared {
    /// The site that its node belongs to.
    pub site: SiteName,
    /// The nodes from which it will catch up. With none, it is its site's first.
    pub neighbours: Vec<String>,
}

/// Makes a new fleet, with the node in `dir` as the first of its primary site.
pub fn init(dir: &Path, site: SiteName, addresses: Addresses, names: NameRules) -> Result<Prepared, Error> {
    let home = Home::create(dir)?;
    let credentials = Credentials::found_fleet(site);
    let genesis = Genesis {
        fleet: credentials.fleet(),
        names,
        primary: credentials.member(vec![addresses.advertise.clone()]),
        tag_format: None,
        level: hawser_model::Release::THIS.highest,
        root_owner: (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw()),
    };
    let tenure = Tenure::first(credentials.site());
    let grant = Grant {
        credentials,
        genesis,
        tenure,
        primary_addresses: Vec::new(),
        neighbour_addresses: Vec::new(),
        founding: Founding::default(),
    };
    settle(&home, addresses, grant, None)
}

/// Redeems `token`, and makes `dir` the node that it invites. With `rebuild`, the site has lost all of
/// its nodes, and this one starts it again. With a `seed`, the site starts with what that holds.
pub async fn join(
    dir: &Path,
    addresses: Addresses,
    token: &str,
    rebuild: bool,
    seed: Option<&Path>,
) -> Result<Prepared, Error> {
    let token: Token = token.parse()?;
    let (existed, addresses) = (dir.exists(), addresses.reachable_from(token.addresses()));
    // Before the token is spent.
    let (seed, home) = (seed.map(open_seed).transpose()?, Home::create(dir)?);
    let mut application =
        Application { token, address: addresses.advertise.clone(), rebuild, may_repeat: false };
    let joined = async {
        let names = Names::default();
        let grant = match apply(&application, &names).await {
            Err(refusal @ Error::Refused(_))
                if seed.is_some()
                    && addresses.is_of_this_machine()
                    && !crate::rebuild::answers(&addresses.advertise) =>
            {
                application.may_repeat = true;
                apply(&application, &names).await.map_err(|_| refusal)?
            }
            other => other?,
        };
        let needed = grant.neighbour_addresses.iter().chain([&addresses.listen]).collect();
        look_up_ahead(&home, &names, needed).await?;
        settle(&home, addresses, grant, seed.as_ref())
    };
    joined.await.inspect_err(|_| home.abandon(existed))
}

/// The node's first start may be at sea.
async fn look_up_ahead(home: &Home, names: &Names, needed: Vec<&String>) -> Result<(), Error> {
    let began = Instant::now();
    names.keep_fresh(needed.iter().copied());
    for name in needed {
        let _ = names.look_up(name, LOOK_UP_LIMIT.saturating_sub(began.elapsed())).await;
    }
    let known = names.remembered();
    if known == Remembered::default() { Ok(()) } else { home.set_names(&known) }
}

/// Makes a seed in `to` from the stopped node in `dir`, and calls `copied` once that may run again.
pub fn seed(dir: &Path, to: &Path, copied: impl FnOnce()) -> Result<hawser_seed::Summary, Error> {
    let home = Home::open(dir)?;
    let Identity { credentials, genesis, .. } = home.identity()?;
    let key = |view: &hawser_tree::View| {
        credentials.with_authority(view.sealed_authorities()).commit_key(&genesis.primary.name)
    };
    let (existed, seed) = (to.exists(), Home::create(to)?);
    let made = hawser_seed::make(dir, to, key, || {
        drop(home);
        copied();
    });
    let made = made.map_err(Error::from).and_then(|made| seed.end_preparation().map(|()| made));
    made.inspect_err(|_| seed.abandon(existed))
}

/// Sets aside all that the node in `dir` has stored, and makes it a new, empty node of the same site.
/// Also returns where the old state has gone.
pub fn reset(dir: &Path) -> Result<(Prepared, PathBuf), Error> {
    let home = Home::open(dir)?;
    let (old, known) = (home.identity()?, home.surroundings().ok_or(Error::SurroundingsUnknown)?);
    let is_alone = known.voters.is_empty();
    if is_alone && known.may_be_primary {
        return Err(Error::OnlyPrimaryNode);
    }
    let aside = home.set_state_aside(&Time::from(SystemTime::now()).to_string().replace(':', ""))?;
    let prepared = Prepared { site: old.credentials.site_name().clone(), neighbours: known.voters.clone() };
    let to_found = is_alone.then(|| known.founding.after_reset());
    home.set_identity(&Identity { to_found, ..successor(old, known) })?;
    Ok((prepared, aside))
}

/// A new node of the same site, which knows what the old one last did.
pub(crate) fn successor(old: Identity, known: Surroundings) -> Identity {
    let mut primary_addresses = known.sites.get(&known.tenure.site).cloned().unwrap_or_default();
    primary_addresses
        .extend(old.primary_addresses.iter().filter(|_| old.tenure.site == known.tenure.site).cloned());
    primary_addresses.sort();
    primary_addresses.dedup();
    Identity {
        node: NodeId(rand::random()),
        tenure: known.tenure,
        primary_addresses,
        neighbour_addresses: known.voters,
        other_sites: known.sites.into_iter().collect(),
        to_found: None,
        ..old
    }
}

/// Has the node in `dir`, if it is its site's only one, start from what comes before the damage in its site log.
pub fn reset_log(dir: &Path) -> Result<(), Error> {
    let log = Home::open(dir)?.dir().join(hawser_site::LOG_DIR);
    hawser_sitelog::allow_cut(&log).map_err(crate::error::at(&log))
}

/// Redeems `token` for the site's newest keys, and gives them to the stopped node in `dir`.
pub async fn rekey(dir: &Path, token: &str) -> Result<SiteName, Error> {
    let (token, home): (Token, _) = (token.parse()?, Home::open(dir)?);
    let identity = home.identity()?;
    let (old, site) = (&identity.credentials, identity.credentials.site_name().clone());
    if *token.site() != site {
        return Err(Error::Refused(format!(
            "the token is for {}, and this node belongs to {site}",
            token.site()
        )));
    }
    // With no address, it takes no node's place and founds nothing.
    let application = Application { token, address: String::new(), rebuild: false, may_repeat: false };
    let Grant { credentials, .. } = apply(&application, &Names::new(home.names())).await?;
    if !credentials.may_replace(old) {
        return Err(Error::Refused(format!(
            "the inviting site has no newer keys for this node\nhint: at the primary, run `hawser site revoke \
             {site}` and then `hawser invite --site {site}`"
        )));
    }
    home.set_identity(&Identity { credentials, ..identity }).map(|()| site)
}

/// Replaces the fleet's authority at the stopped node in `dir`. Every other node then needs [`rekey`].
pub fn replace_authority(dir: &Path) -> Result<(), Error> {
    let home = Home::open(dir)?;
    let identity = home.identity()?;
    let is_primary =
        home.surroundings().is_some_and(|known| known.tenure.site == identity.credentials.site());
    let credentials = identity.credentials.with_new_authority().filter(|_| is_primary);
    home.set_identity(&Identity { credentials: credentials.ok_or(Error::NotOfPrimary)?, ..identity })
}

fn open_seed(dir: &Path) -> Result<Seed, Error> {
    let seed = Seed::open(dir)?;
    format::check(dir).map(|()| seed)
}

async fn apply(application: &Application, names: &Names) -> Result<Grant, Error> {
    let reply = hawser_net::ask_any_to_join(&application.token, names, &codec::encode(application)).await;
    let reply = reply.map_err(|failures| {
        let lines = failures.iter().map(|(address, error)| format!("{address}: {error}"));
        Error::InviterUnreachable(Vec::from_iter(lines).join("; "))
    })?;
    let unreadable = |error| Err(format!("the inviting site's reply cannot be read: {error}"));
    codec::decode(&reply).unwrap_or_else(unreadable).map_err(Error::Refused)
}

/// The identity is written last, so that a directory which has one is complete.
fn settle(home: &Home, addresses: Addresses, grant: Grant, seed: Option<&Seed>) -> Result<Prepared, Error> {
    let Grant { credentials, genesis, tenure, primary_addresses, neighbour_addresses, founding } = grant;
    let node = NodeId(rand::random());
    if neighbour_addresses.is_empty() {
        let me = NodeAddr { id: node, address: addresses.advertise.clone() };
        let founded = match seed {
            Some(seed) => {
                seed.plant(home.dir(), &genesis)?;
                hawser_site::found_on_seed(
                    home.dir(),
                    &me,
                    &credentials.member(vec![me.address.clone()]),
                    tenure,
                    founding,
                )
            }
            None => hawser_site::found_as(home.dir(), &me, founding),
        };
        founded.map_err(|error| crate::error::at(home.dir())(std::io::Error::other(error)))?;
    } else if seed.is_some() {
        return Err(Error::SeedTooLate(neighbour_addresses.join(", ")));
    }
    let prepared =
        Prepared { site: credentials.site_name().clone(), neighbours: neighbour_addresses.clone() };
    home.set_identity(&Identity {
        node,
        addresses,
        credentials,
        genesis,
        tenure,
        primary_addresses,
        neighbour_addresses,
        other_sites: Vec::new(),
        to_found: None,
    })?;
    Ok(prepared)
}
