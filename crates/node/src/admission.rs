//! The inviting side of a join: issues tokens, and redeems each of them once.
//!
//! The fleet's log records which have been used. A site that is restored forgets that, and cannot tell a restore from
//! a restart, so no token outlives a restart of its whole site.
//!
//! A site without a majority can record nothing, and may be waiting for
//! the very node that is to join, with a new disk. So a token that it issues is *confined* to one node's memory.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use hawser_model::{FleetChange, Founding, Genesis, Member, SiteName, Tenure, Time, codec};
use hawser_replica::{Command, FleetError, Refusal};
use hawser_site::Role;
use hawser_trust::{Credentials, Token, TrustError};
use serde::{Deserialize, Serialize};

use crate::home::Identity;
use crate::serve::Node;

/// After a hiccup or an election.
const MAJORITY_BACK_WITHIN: Duration = Duration::from_secs(10);

/// Well within the time for which a joining node waits.
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(20);

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What a joining node sends.
#[derive(Serialize, Deserialize)]
pub(crate) struct Application {
    pub(crate) token: Token,
    pub(crate) address: String,
    pub(crate) rebuild: bool,
    /// It has a seed, whose planting may have failed after an earlier grant. It is set only after a refusal.
    #[serde(with = "hawser_model::Added::<6241>")]
    pub(crate) may_repeat: bool,
}

/// What it is given.
#[derive(Serialize, Deserialize)]
pub(crate) struct Grant {
    pub(crate) credentials: Credentials,
    pub(crate) genesis: Genesis,
    pub(crate) tenure: Tenure,
    pub(crate) primary_addresses: Vec<String>,
    /// Empty if it is to start its site.
    pub(crate) neighbour_addresses: Vec<String>,
    /// What it is to start it as.
    pub(crate) founding: Founding,
}

impl Node {
    pub(crate) async fn invite(&self, site: SiteName, lifetime: Duration) -> Result<Token, String> {
        let is_own = site == *self.identity.credentials.site_name();
        let cold_start = tokio::select! {
            biased;
            () = async { while !(is_own && self.lacks_majority()) { tokio::time::sleep(LOOK_EVERY).await } } => None,
            rows = self.fresh() => Some(rows?.cold_start()),
        };
        if cold_start.is_none() && self.has_lost_its_only_partner() {
            return Err("this site has two voters, and one alone cannot admit a node\n\
                hint: start the other. If its disk is lost, run `hawser recover` here first, and then invite the new node"
                .to_owned());
        }
        // A joining node tries them in order, and this one is known to be up.
        let mut addresses = vec![self.identity.addresses.advertise.clone()];
        let others = self.site.nodes().into_iter().filter(|node| node.member.id != self.identity.node);
        let is_confined = cold_start.is_none();
        addresses.extend(
            others.filter(|node| node.role != Role::Down && !is_confined).map(|node| node.member.address),
        );
        let expires = Time(Time::from(SystemTime::now()).0 + lifetime.as_nanos() as i128);
        let ours = self.credentials_to_invite(&site)?;
        if !is_confined {
            self.publish_endorsing_keys().await?;
        }
        let (rows, theirs) = (self.site.view(), ours.for_site(&site).map_err(|error| error.to_string())?);
        // A node that has just been given new keys may not have heard of the revocation yet.
        let generation = key_generation(&rows, &theirs).max(theirs.generation());
        let token = ours.invite(site, generation, addresses, expires).map_err(|error| error.to_string())?;
        if let Some(cold_start) = cold_start {
            return Ok(ours.tie_to_start(token, cold_start));
        }
        self.confined_tokens.lock().push(token.id());
        Ok(ours.confine(token))
    }

    fn lacks_majority(&self) -> bool {
        let voters = Vec::from_iter(self.site.nodes().into_iter().filter(|node| node.voter));
        voters.len() > 1 && 2 * voters.iter().filter(|node| node.applying).count() <= voters.len()
    }

    /// A newcomer stands in for a lost node only in elections. To make it a member takes a majority of the old ones.
    fn has_lost_its_only_partner(&self) -> bool {
        let voters = Vec::from_iter(self.site.nodes().into_iter().filter(|node| node.voter));
        voters.len() == 2 && voters.iter().any(|node| node.role == Role::Down)
    }

    async fn loss_of_majority(&self) {
        tokio::time::sleep(MAJORITY_BACK_WITHIN).await;
        while !self.lacks_majority() {
            tokio::time::sleep(MAJORITY_BACK_WITHIN).await;
        }
    }

    /// Records the use of a token, or says why it is no good.
    async fn claim(&self, token: &Token) -> Result<hawser_site::View, &'static str> {
        const USED: &str = "the token has already been used";
        let rows = self.site.fresh().await;
        if rows.tree().is_claimed(&token.id().0) {
            return Err(USED);
        } else if rows.cold_start() != token.cold_start() {
            return Err(
                "the inviting site has restarted since it issued the token, and cannot be sure that it is unused",
            );
        }
        drop(rows);
        // A primary that has just started may have been restored, and first hears what the sites within reach have.
        let is_listening = |rows: hawser_site::View| rows.log().is_primary() && !rows.log().is_committing();
        let began = Instant::now();
        while is_listening(self.site.view()) && began.elapsed() < CAUGHT_UP_WITHIN {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        if self.site.claim(token.id().0).await { Ok(self.site.fresh().await) } else { Err(USED) }
    }

    /// Uses a token up, and returns the rows to judge it by.
    async fn spend(&self, token: &Token) -> Result<hawser_site::View, String> {
        let refusal = if token.is_confined() {
            if self.confined_tokens.lock().extract_if(.., |id| *id == token.id()).count() > 0 {
                return Ok(self.site.view());
            }
            "the token has already been used, or the node that issued it has restarted"
        } else {
            tokio::select! {
                claimed = self.claim(token) => match claimed {
                    Ok(rows) => return Ok(rows),
                    Err(refusal) => refusal,
                },
                () = self.loss_of_majority() => "the inviting site has lost its majority since it issued the token",
            }
        };
        Err(format!("{refusal}: ask for a new one with `hawser invite`"))
    }

    /// A site that was the primary keeps the fleet's secret, but may not know who has been revoked since.
    fn credentials_to_invite(&self, site: &SiteName) -> Result<Credentials, String> {
        let (rows, ours) = (self.site.view(), self.credentials());
        if ours.generation() < key_generation(&rows, &ours) {
            return Err("this node's keys have been revoked\nhint: see `hawser rekey --help`".to_owned());
        } else if site == ours.site_name() || !hawser_replica::is_started(&rows) {
            return Ok(ours);
        }
        let view = rows.tree();
        if !view.is_primary() {
            return Err(TrustError::NotPrimary(site.clone()).to_string());
        } else if view.members_ever().iter().any(|member| member.name == *site && view.is_retired(member.id))
        {
            return Err(format!("site `{site}` has been retired, and its name cannot be used again"));
        }
        Ok(ours)
    }

    /// Answers an [`Application`], which anybody may have sent.
    pub(crate) async fn admit(&self, request: &[u8]) -> Vec<u8> {
        let verdict = match codec::decode(request) {
            Ok(application) => self.judge(application).await,
            Err(error) => Err(format!("the request to join was not understood: {error}")),
        };
        if let Err(reason) = &verdict {
            tracing::warn!(reason, "refused a request to join");
        }
        codec::encode(&verdict)
    }

    async fn judge(
        &self,
        Application { token, address, rebuild, may_repeat }: Application,
    ) -> Result<Grant, String> {
        let (ours, genesis) = (&self.credentials(), self.identity.genesis.clone());
        let (_, credentials) = ours.honour(&token, SystemTime::now().into()).map_err(|e| e.to_string())?;
        let (site, name) = (credentials.site(), credentials.site_name());
        if site == ours.site() && rebuild {
            return Err(format!(
                "site `{name}` is running, so it needs no rebuilding: join without --rebuild"
            ));
        }
        if address == self.identity.addresses.advertise {
            return Err(format!("{address} is the inviting node's own address: give the new node another"));
        }
        // Before the token is spent too, so that it is still good for the command that is advised.
        let is_foreign = site != ours.site();
        let rebuild =
            rebuild || may_repeat && is_foreign && is_join_repeated(&self.site.view(), site, &address);
        if is_foreign && rebuild && self.wan.is_running(site).await != Some(false) {
            return Err(format!(
                "site `{name}` is running, so it needs no rebuilding: join without --rebuild, at an address of its own"
            ));
        } else if is_foreign && !rebuild {
            published_nodes(&self.site.view(), &credentials, &address)?;
        }
        let rows = self.spend(&token).await?;
        self.credentials_to_invite(name)?;
        // A node at the same address is this one's predecessor.
        let own_nodes = || {
            let all =
                self.members().map(|node| node.address).chain([self.identity.addresses.advertise.clone()]);
            Vec::from_iter(BTreeSet::from_iter(all.filter(|other| *other != address)))
        };
        // A node that has restarted has no rows to show until its site has a majority again.
        if !hawser_replica::is_started(&rows) {
            let Identity { tenure, primary_addresses, .. } = self.identity.clone();
            let (neighbour_addresses, founding) = (own_nodes(), Founding::default());
            return Ok(Grant {
                credentials,
                genesis,
                tenure,
                primary_addresses,
                neighbour_addresses,
                founding,
            });
        }
        let (tenure, generation) = (rows.tree().regime().tenure, rows.tree().key_generation(site));
        if token.generation() < generation {
            return Err(format!(
                "the token was issued before the keys of `{name}` were revoked: ask for a new one with `hawser invite`"
            ));
        }
        let credentials = ours.for_generation(name, generation).map_err(|error| error.to_string())?;
        let (neighbour_addresses, founding) = match is_foreign {
            true => self.place(&rows, &credentials, &address, rebuild).await?,
            false => (own_nodes(), Founding::default()),
        };
        tracing::info!(site = %name, address, "admitted a node");
        let primary_addresses = if ours.site() == tenure.site {
            token.addresses().to_vec()
        } else {
            let told =
                self.identity.primary_addresses.iter().filter(|_| self.identity.tenure.site == tenure.site);
            let published = rows.tree().member(tenure.site).map(|member| member.addresses);
            told.cloned().chain(published.unwrap_or_default()).collect()
        };
        Ok(Grant { credentials, genesis, tenure, primary_addresses, neighbour_addresses, founding })
    }

    /// Gives a node of another site its neighbours, or lets it found that site. Of two that apply at once,
    /// the log lets only one do that.
    async fn place(
        &self,
        rows: &hawser_site::View,
        theirs: &Credentials,
        address: &str,
        rebuild: bool,
    ) -> Result<(Vec<String>, Founding), String> {
        let (site, name, addresses) = (theirs.site(), theirs.site_name(), vec![address.to_owned()]);
        let (change, founding) = if rows.tree().member(site).is_none_or(|member| member.name != *name) {
            (FleetChange::Admit(theirs.member(addresses)), Founding::default())
        } else if rebuild {
            let last = rows.tree().founding_of(site).map(|last| last.founding);
            let next = last.unwrap_or_default().next(rand::random());
            let founding = hawser_replica::sign_founding(theirs.fleet(), next, &theirs.signing_key());
            (FleetChange::Found { site, founding, addresses }, next)
        } else {
            return Ok((published_nodes(rows, theirs, address)?, Founding::default()));
        };
        match self.site.execute(Command::Fleet(change)).await {
            Ok(_) => Ok((Vec::new(), founding)),
            Err(Refusal::Fleet(FleetError::AlreadyFounded)) => {
                Ok((published_nodes(&self.site.view(), theirs, address)?, Founding::default()))
            }
            Err(refusal) => Err(format!("site `{name}` cannot join: {refusal}")),
        }
    }
}

/// Whether `site` was founded at `address`, and nothing has ever come from it. That join may have failed after its grant.
fn is_join_repeated(rows: &hawser_site::View, site: hawser_model::SiteId, address: &str) -> bool {
    hawser_replica::is_started(rows)
        && rows.tree().member(site).is_some_and(|member| member.addresses == [address])
        && rows.log().held().of_site(site).heads().next().is_none()
}

/// The nodes that one at `address` is to join. Empty only if the fleet has no such site.
fn published_nodes(rows: &hawser_site::View, of: &Credentials, address: &str) -> Result<Vec<String>, String> {
    let member = hawser_replica::is_started(rows).then(|| rows.tree().member(of.site())).flatten();
    let Some(Member { name, mut addresses, .. }) = member else { return Ok(Vec::new()) };
    addresses.retain(|other| other != address);
    if addresses.is_empty() {
        return Err(format!(
            "site `{name}` has one node, and that has this address, {address}\nhint: if this is a further node, give it \
             an address of its own. If that node is lost, with any saves that had not left it, add --rebuild"
        ));
    }
    Ok(addresses)
}

/// The oldest generation of a site's keys that is not known to have been revoked.
fn key_generation(rows: &hawser_site::View, of: &Credentials) -> u32 {
    if hawser_replica::is_started(rows) { rows.tree().key_generation(of.site()) } else { 0 }
}
