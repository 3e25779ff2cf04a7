//! An administrator's changes to the fleet: its primary, and its members.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::{Content, FleetChange, Member, ObjectId, SiteId, SiteName, Succession};
use hawser_replica::{Command, Log};
use hawser_tree::View;
use hawser_trust::Credentials;
use hawser_wan::{HistoryError, Scrutiny, Waiting};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::home::{Home, Identity};
use crate::serve::Node;

/// A refused retirement names so many of the versions that it would put at risk.
const UNPROVEN_NAMED: usize = 20;

/// A change to the fleet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FleetOrder {
    /// At the primary: begins to hand the office to this site.
    HandOver(SiteName),
    /// At the primary: keeps the office after all.
    CancelHandOver,
    /// Makes this site the primary, with keys that hold the fleet's authority unless it has that itself.
    TakeOver(Option<Box<Credentials>>),
    /// At the primary: ends this site's membership.
    Retire(SiteName),
    /// At the primary: voids this site's keys.
    Revoke(SiteName),
    /// Like [`Self::Retire`], even if the old versions and deleted files that it has cannot be fetched.
    RetireLosingHistory(SiteName),
    /// At the primary: commits the highest level that every site knows.
    RaiseLevel,
}

/// A change, and what it would do in words.
type Plan = (FleetChange, String);

impl Node {
    /// Says what `order` would do. If it is `confirmed`, does it, and returns what there is to add, if anything.
    pub(crate) async fn order_fleet(
        &self,
        order: FleetOrder,
        confirmed: bool,
        progress: &watch::Sender<Waiting>,
    ) -> Result<String, String> {
        self.require_current().await?;
        let (rows, contact) = (self.fresh().await?, self.wan.contact().await.unwrap_or_default());
        let may_lose_history = matches!(order, FleetOrder::RetireLosingHistory(_));
        let (change, plan) = block_in_place(|| {
            let reached = [contact.connected, contact.on_demand].concat();

            Planner { view: rows.tree(), log: rows.log(), ours: self.credentials(), reached }.plan(order)
        })?;
        drop(rows);
        if !confirmed {
            return Ok(plan);
        }
        let remark = match change {
            FleetChange::Retire(site) => self.take_history_of(site, may_lose_history, progress).await?,
            _ => String::new(),
        };
        tracing::warn!(plan, remark, "an administrator is changing the fleet");
        self.site.execute(Command::Fleet(change)).await.map_err(|refusal| refusal.to_string())?;
        Ok(remark)
    }

    /// Fetches all that `site` has and this site has no sound copy of. Fails if some would leave with it, unless it `may_lose` that.
    async fn take_history_of(
        &self,
        site: SiteId,
        may_lose: bool,
        progress: &watch::Sender<Waiting>,
    ) -> Result<String, String> {
        let name = name_of(&self.site.view().tree(), site);
        let refusal = |error: &HistoryError, versions: &str| {
            format!(
                "{name} has not been retired: it may have saves, old versions or deleted files that this site lacks, or \
                 files that are damaged here, and {error}{versions}\n\
                 hint: run this again once `hawser status` shows it as connected. If it is gone for good, add --lose-history"
            )
        };
        let fetched = match may_lose {
            true => self.wan.salvage_history_of(site, progress).await,
            false => self.wan.fetch_history_of(site, Scrutiny::Disk, progress).await,
        };
        match fetched {
            Ok(()) => Ok(String::new()),
            Err(error @ HistoryError::Away) if !may_lose => {
                match &self.wan.unproven_without(site).await[..] {
                    [] => Ok(format!(
                        "{name} did not answer. The old versions and deleted files that it saved are here or at other sites."
                    )),
                    versions => Err(refusal(&error, &block_in_place(|| self.list_unproven(versions)))),
                }
            }
            Err(error) if may_lose => Ok(format!(
                "{name} may have old versions or deleted files that this site lacks, and {error}. Any that only it has \
                 can now be had only there, with `hawser history --cat`."
            )),
            Err(HistoryError::Failed(why)) => Err(format!(
                "{name} has not been retired: what it has and this site lacks could not be fetched: {why}\n\
                 hint: put that right, and run this again"
            )),
            Err(error) => Err(refusal(&error, "")),
        }
    }

    fn list_unproven(&self, versions: &[(ObjectId, Content)]) -> String {
        let rows = self.site.view();
        let label = |&(object, content): &(ObjectId, Content)| rows.tree().label_of(object, content);
        let labels = BTreeSet::from_iter(versions.iter().take(UNPROVEN_NAMED).map(label));
        let (count, labels) = (versions.len(), Vec::from_iter(labels).join(", "));
        format!(". No site within reach has a sound copy of {count} version(s), among them: {labels}")
    }

    /// Fails at a site that has been superseded, which no longer speaks for anybody.
    pub(crate) async fn require_current(&self) -> Result<(), String> {
        match self.site.is_superseded().await {
            true => Err(hawser_tree::CallError::Superseded.to_string()),
            false => Ok(()),
        }
    }

    /// This node's keys, with the fleet's authority if the log has brought that to its site.
    pub(crate) fn credentials(&self) -> Credentials {
        let rows = self.site.view();
        let sealed = hawser_replica::is_started(&rows).then(|| rows.tree().sealed_authorities());
        self.identity.credentials.with_authority(sealed.unwrap_or_default())
    }

    /// For a primary that hands out keys. After its authority has been replaced, those of each site that was
    /// ever revoked differ from the ones in the log, and the site's work would pass for a thief's.
    pub(crate) async fn publish_endorsing_keys(&self) -> Result<(), String> {
        let (rows, ours) = (self.site.view(), self.credentials());
        let mut changes = Vec::new();
        if hawser_replica::is_started(&rows) && rows.tree().is_primary() {
            let view = rows.tree();
            for Member { id, name, .. } in view.members() {
                let known = view.endorsing_keys(id);
                let change = known.first().and_then(|_| revocation(&ours, &name, view.key_generation(id)));
                changes.extend(
                    change.filter(|it| !matches!(it, FleetChange::Revoke(.., key) if known.contains(key))),
                );
            }
        }
        drop(rows);
        for change in changes {
            self.site.execute(Command::Fleet(change)).await.map_err(|refusal| refusal.to_string())?;
        }
        Ok(())
    }

    /// Adds the authority to the identity file once it has come, so that a backup of that file has it.
    pub(crate) async fn keep_authority(&self, home: &Home) {
        while !self.identity.credentials.has_authority() {
            let credentials = self.credentials();
            if credentials.has_authority() {
                match block_in_place(|| home.set_identity(&Identity { credentials, ..self.identity.clone() }))
                {
                    Ok(()) => return,
                    Err(error) => tracing::warn!(%error, "cannot record the fleet's authority"),
                }
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

/// What a change of primary is waiting for, if one is under way.
pub(crate) fn succession(view: &View, log: &Log) -> Option<String> {
    match view.regime().heir {
        Some(heir) if heir == view.site() => Some(format!(
            "this site to fetch {} more file(s), and become the primary",
            view.totals().owed_files
        )),
        Some(heir) => {
            Some(format!("{} to fetch all that is committed, and become the primary", name_of(view, heir)))
        }
        None if log.has_heard_from_primary() => None,
        None => Some(format!("the first commit of {} as the primary", name_of(view, view.primary()))),
    }
}

pub(crate) fn name_of(view: &View, site: SiteId) -> String {
    view.member(site).map_or_else(|| site.to_string(), |member| member.name.to_string())
}

struct Planner<'a> {
    view: View<'a>,
    log: Log<'a>,
    ours: Credentials,
    reached: Vec<SiteId>,
}

impl Planner<'_> {
    fn plan(&self, order: FleetOrder) -> Result<Plan, String> {
        let (primary, during) = (name_of(&self.view, self.view.primary()), self.view.regime().tenure);
        match order {
            FleetOrder::TakeOver(keys) => self.take_over(keys.as_deref().unwrap_or(&self.ours)),
            _ if !self.view.is_primary() => {
                Err(format!("only the primary site can do that\nhint: run this at {primary}"))
            }
            FleetOrder::HandOver(name) => self.hand_over(&self.other(&name)?),
            FleetOrder::CancelHandOver => {
                let heir = self.view.regime().heir.ok_or("no handover is under way")?;
                let plan = format!(
                    "{primary} stays the primary. {} keeps the fleet's authority.",
                    name_of(&self.view, heir)
                );
                Ok((FleetChange::Succession(Succession::Nominate { during, heir: None }), plan))
            }
            FleetOrder::Retire(name) | FleetOrder::RetireLosingHistory(name) => {
                Ok(self.retire(&self.other(&name)?))
            }
            FleetOrder::RaiseLevel => crate::levels::plan_raise(&self.view, &self.log),
            FleetOrder::Revoke(name) => self.revoke(&self.other(&name)?),
        }
    }

    fn other(&self, name: &SiteName) -> Result<Member, String> {
        match self.view.members_ever().into_iter().find(|member| member.name == *name) {
            None => {
                Err(format!("the fleet has no site called `{name}`\nhint: `hawser status` lists its sites"))
            }
            Some(member) if member.id == self.view.site() => {
                Err(format!("{name} is this site, and the primary"))
            }
            Some(member) if self.view.is_retired(member.id) => Err(format!("{name} has been retired")),
            Some(member) => Ok(member),
        }
    }

    fn hand_over(&self, Member { id, name, .. }: &Member) -> Result<Plan, String> {
        let theirs = self.ours.for_generation(name, self.view.key_generation(*id)).ok();
        let sealed = theirs.and_then(|theirs| self.ours.seal_authority(&theirs));
        let heir = Some((*id, sealed.ok_or("this node does not hold the fleet's authority")?));
        let mut plan = format!(
            "{name} will become the primary, once it holds every committed file. No commit changes.\n\
             Until then work goes on, but newly saved files stay tentative.\n\
             {name} is given the fleet's authority for good, and this site keeps it too: guard both."
        );
        if !self.reached.contains(id) {
            plan += &format!("\n{name} cannot be reached from here just now, so this may take long.");
        }
        Ok((FleetChange::Succession(Succession::Nominate { during: self.view.regime().tenure, heir }), plan))
    }

    fn take_over(&self, keys: &Credentials) -> Result<Plan, String> {
        let (view, site) = (&self.view, self.ours.site_name());
        if keys.fleet() != self.ours.fleet() {
            return Err("that identity file is from another fleet".to_owned());
        } else if !keys.shares_authority_with(&self.ours) {
            return Err("the fleet's authority has been replaced, and that identity file has another than this node\n\
                        hint: give a backup from the same time as this node's keys".to_owned());
        }
        let (key, sealed) = keys.commit_key(&view.genesis().primary.name).zip(keys.seal_authority(&self.ours)).ok_or(
            "that takes the fleet's authority\nhint: give --authority FILE, with a backup of the file `identity` \
             from a node of the primary site",
        )?;
        let primary = name_of(view, view.primary());
        if self.reached.contains(&view.primary()) && !self.log.has_lost_authority() {
            return Err(format!(
                "the primary, {primary}, is running\nhint: run `hawser primary hand-over {site}` there instead"
            ));
        } else if view.key_generation(view.site()) != self.ours.generation() {
            return Err("this site's keys have been revoked\nhint: see `hawser rekey --help`".to_owned());
        }
        let is_away = |member: &Member| {
            ![view.site(), view.primary()].contains(&member.id) && !self.reached.contains(&member.id)
        };
        let away: Vec<_> = view.members().into_iter().filter(is_away).map(|it| it.name.to_string()).collect();
        let mut plan = format!(
            "{site} will become the primary by force, in place of {primary}.\n\
             Commits that no site within reach has will be taken back where they turn up, and made again later.\n\
             {} committed file(s) have not arrived here, and will be tentative until some site supplies them.\n\
             Saves that only {primary} holds are lost unless it returns.",
            view.totals().owed_files
        );
        if !away.is_empty() {
            plan += &format!("\nNot within reach: {}.", away.join(", "));
        }
        Ok((hawser_replica::take_over(&self.log, &key, sealed), plan))
    }

    fn retire(&self, Member { id, name, .. }: &Member) -> Plan {
        let unsent = self.view.wants(None).filter(|want| want.author == *id).count();
        let mut plan = format!(
            "{name} will leave the fleet for good. Every site that hears of it refuses its nodes, and its name \
             cannot be used again.\n\
             {unsent} file(s) that it saved have not arrived here. Those that no other site has will be missing, and \
             show their previous versions until the bytes turn up.\n\
             What it has not sent stays on its disks: see `hawser site unsent --help`."
        );
        let others = self.view.wants(None).filter(|want| want.author != *id).count();
        if others > 0 {
            plan += &format!(
                "\n{others} file(s) of other sites have not arrived either, and it may have the only copies."
            );
        }
        if self.reached.contains(id) {
            plan += &format!(
                "\nIt is running. To lose nothing, stop work there and run `hawser wait --site {name}` first.\n\
                 Its old versions and deleted files will be fetched before it leaves, so keep it running until then."
            );
        } else {
            plan += "\nIt cannot be reached, so old versions and deleted files that only it has cannot be fetched. \
                     If it can still run, start it first.";
        }
        if self.view.has_authority(*id) {
            plan += "\nIts disks hold the fleet's authority, which this does not void: erase them, or see `hawser rekey --help`.";
        }
        (FleetChange::Retire(*id), plan)
    }

    fn revoke(&self, Member { id, name, .. }: &Member) -> Result<Plan, String> {
        if self.view.has_authority(*id) {
            return Err(format!(
                "{name} has held the fleet's authority, so a thief could make new keys too\nhint: replace the authority: see `hawser rekey --help`"
            ));
        }
        let plan = format!(
            "The keys of every node of {name} will be void. Every site that hears of it refuses them.\n\
             {name} goes on working, but is cut off until its remaining nodes have new keys. For each of them, run \
             `hawser invite --site {name}` here, and give the token to `hawser rekey` there."
        );
        let generation = self.view.key_generation(*id) + 1;
        if self.view.level() < hawser_model::Level::ENDORSEMENTS {
            let caveat = "\nWhat a thief passes to a site that has not heard will take full effect. \
                          To prevent that, run `hawser raise-level` first, or revoke again afterwards.";
            return Ok((FleetChange::Rekey(*id, generation), plan + caveat));
        }
        let change = revocation(&self.ours, name, generation);
        Ok((change.ok_or_else(|| hawser_replica::FleetError::NotPrimary.to_string())?, plan))
    }
}

/// What voids the keys of `site` before `generation`, if `ours` can make its keys.
fn revocation(ours: &Credentials, site: &SiteName, generation: u32) -> Option<FleetChange> {
    let theirs = ours.for_generation(site, generation).ok()?;
    let key = hawser_model::SiteKey(theirs.endorsing_key()?.verifying_key().to_bytes());
    Some(FleetChange::Revoke(theirs.site(), generation, key))
}
