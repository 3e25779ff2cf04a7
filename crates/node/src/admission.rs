//! The inviting side of a join: issues tokens, and redeems each of them once.

use std::time::{Duration, SystemTime};

use hawser_model::{FleetChange, Genesis, SiteName, Tenure, Time, codec};
use hawser_replica::Command;
use hawser_site::Role;
use hawser_trust::{Credentials, Token, TrustError};
use serde::{Deserialize, Serialize};

use crate::serve::Node;

/// What a joining node sends.
#[derive(Serialize, Deserialize)]
pub(crate) struct Application {
    pub(crate) token: Token,
    pub(crate) address: String,
    pub(crate) rebuild: bool,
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
}

impl Node {
    pub(crate) fn invite(&self, site: SiteName, lifetime: Duration) -> Result<Token, String> {
        // A joining node tries them in order, and this one is known to be up.
        let mut addresses = vec![self.identity.addresses.advertise.clone()];
        let others = self.site.nodes().into_iter().filter(|node| node.member.id != self.identity.node);
        addresses.extend(others.filter(|node| node.role != Role::Down).map(|node| node.member.address));
        let expires = Time(Time::from(SystemTime::now()).0 + lifetime.as_nanos() as i128);
        self.credentials_to_invite(&site)?.invite(site, addresses, expires).map_err(|error| error.to_string())
    }

    /// A site that was the primary keeps the fleet's secret, but may not know who has been revoked since.
    fn credentials_to_invite(&self, site: &SiteName) -> Result<Credentials, String> {
        let (rows, ours) = (self.site.view(), self.credentials());
        if site == ours.site_name() || !hawser_replica::is_started(&rows) {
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

    async fn judge(&self, Application { token, address, rebuild }: Application) -> Result<Grant, String> {
        let (ours, genesis) = (&self.credentials(), self.identity.genesis.clone());
        let (id, credentials) = ours.honour(&token, SystemTime::now().into()).map_err(|e| e.to_string())?;
        let (site, name) = (credentials.site(), credentials.site_name());
        if site == ours.site() && rebuild {
            return Err(format!(
                "site `{name}` is running, so it needs no rebuilding: join without --rebuild"
            ));
        }
        if address == self.identity.addresses.advertise {
            return Err(format!("{address} is the inviting node's own address: give the new node another"));
        }
        if !self.site.claim(id.0).await {
            return Err("the token has already been used: ask for a new one with `hawser invite`".to_owned());
        }

        let rows = self.site.fresh().await;
        self.credentials_to_invite(name)?;
        let (tenure, generation) = (rows.tree().regime().tenure, rows.tree().key_generation(site));
        let credentials = ours.for_generation(name, generation).map_err(|error| error.to_string())?;
        let addresses_of = |site| {
            if site == ours.site() {
                Some(self.members().map(|node| node.address).collect())
            } else {
                rows.tree().member(site).filter(|_| !rebuild).map(|member| member.addresses)
            }
        };
        let primary_addresses = rows.tree().member(tenure.site).map(|member| member.addresses);
        // A node at the same address is this one's predecessor. If it was the only one, so is this.
        let mut neighbour_addresses: Vec<String> = addresses_of(site).unwrap_or_default();
        neighbour_addresses.retain(|other| *other != address);
        if rows.tree().member(site).is_none_or(|member| member.name != *name) {
            let admit = Command::Fleet(FleetChange::Admit(credentials.member(vec![address.clone()])));
            self.site
                .execute(admit)
                .await
                .map_err(|refusal| format!("site `{name}` cannot join: {refusal}"))?;
        }
        tracing::info!(site = %name, address, "admitted a node");
        let primary_addresses = if ours.site() == tenure.site {
            token.addresses().to_vec()
        } else {
            let told =
                self.identity.primary_addresses.iter().filter(|_| self.identity.tenure.site == tenure.site);
            told.cloned().chain(primary_addresses.unwrap_or_default()).collect()
        };
        Ok(Grant { credentials, genesis, tenure, primary_addresses, neighbour_addresses })
    }
}
