//! `hawser link`: the rules for a site's link, which every site knows, and its ledger, which that site is asked for.

use std::cmp::Reverse;
use std::time::{Duration, SystemTime};

use hawser_model::{
    LinkRule, LinkRules, MAX_RULE_ITEMS, MAX_RULE_PATH_BYTES, Rule, Selection, SiteId, SiteName, Time,
};
use hawser_tree::View;
use hawser_wan::{Carried, Contact, Ledger, UnknownSite};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::SiteReport;
use crate::serve::Node;
use crate::status::spell;
use crate::usage::folder_at;
use crate::who::{Who, site_name};

/// How long a site has to answer, if there is a link to it, and if the question can at best be relayed.
const ANSWER_LIMIT: Duration = Duration::from_secs(30);
const RELAYED_ANSWER_LIMIT: Duration = Duration::from_secs(4);

/// One site's link to all others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkReport {
    /// The site.
    pub site: String,
    /// No content crosses.
    pub paused: bool,
    /// Unless it is, nothing waits, and nothing counts toward the budget.
    pub metered: bool,
    /// Bounds on the rate.
    pub caps: Vec<CapReport>,
    /// For each calendar month, both ways together.
    pub budget_bytes: Option<u64>,
    /// The folders that go first.
    pub first: Vec<String>,
    /// The folders, each with a final `/`, and the patterns that wait for an unmetered link.
    pub waiting: Vec<String>,
    /// Whether the site has answered just now. If not, `months` are what it last told this node.
    pub answered: bool,
    /// When that was.
    pub as_of: Option<String>,
    /// The latest first.
    pub months: Vec<MonthReport>,
}

/// A bound on a link's rate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CapReport {
    /// `08:00`, in UTC.
    pub from: String,
    /// Likewise. The same means all day.
    pub until: String,
    /// Each way.
    pub bytes_per_second: u64,
}

/// What a link has carried in a month.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MonthReport {
    /// `2027-01`.
    pub month: String,
    /// From the site, with the log and all headers.
    pub sent_bytes: u64,
    /// To it, likewise.
    pub received_bytes: u64,
    /// The part of both that counts toward the budget.
    pub metered_bytes: u64,
    /// The content, by the first two names of its path, largest first.
    pub folders: Vec<ShareReport>,
    /// Likewise by who saved it.
    pub users: Vec<ShareReport>,
}

/// A folder's or a user's part of a month.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShareReport {
    /// The folder's path, or the user's name.
    pub name: String,
    /// The user.
    pub uid: Option<u32>,
    /// From the site.
    pub sent_bytes: u64,
    /// To it.
    pub received_bytes: u64,
}

impl Node {
    /// Makes all `changes` or none, and then reports.
    pub(crate) async fn link(&self, name: SiteName, changes: Vec<LinkRule>) -> Result<LinkReport, String> {
        let rows = self.fresh().await?;
        let is_named =
            |member: &hawser_model::Member| member.name.as_str().eq_ignore_ascii_case(name.as_str());
        let member = rows.tree().members().into_iter().find(is_named);
        let member = member.ok_or_else(|| UnknownSite(name).to_string())?;
        if !changes.is_empty() {
            changes.iter().try_for_each(|change| check(&rows.tree(), member.id, change))?;
            self.rule(changes.into_iter().map(|change| Rule::Link(member.id, change)).collect()).await?;
        }
        drop(rows);
        let contact = self.wan.contact().await.unwrap_or_default();
        let is_near = member.id == self.net.site() || contact.connected.contains(&member.id);
        let limit = if is_near { ANSWER_LIMIT } else { RELAYED_ANSWER_LIMIT };
        let answer = tokio::time::timeout(limit, self.wan.ledgers_of(member.id)).await.ok();
        Ok(block_in_place(|| self.link_report(member, answer)))
    }

    fn link_report(&self, member: hawser_model::Member, answer: Option<Vec<(String, Ledger)>>) -> LinkReport {
        let (store, bookmark, answered) =
            (self.site.content(), format!("link-{}", member.name), answer.is_some());
        let answer = answer.map(|months| (Time::from(SystemTime::now()), months));
        let known = answer
            .inspect(|it| store.set_bookmark(&bookmark, Some(it)))
            .or_else(|| store.bookmark(&bookmark));
        let (as_of, months) = known.unzip();
        let rules = self.site.view().tree().link_rules().remove(&member.id).unwrap_or_default();
        let clock = |minute: u16| format!("{:02}:{:02}", minute / 60, minute % 60);
        let selection = |selection| match selection {
            Selection::Folder(path) => spell(&path) + "/",
            Selection::Pattern(pattern) => pattern,
        };
        LinkReport {
            site: member.name.to_string(),
            paused: rules.paused,
            metered: !rules.unmetered,
            caps: (rules.caps.iter())
                .map(|it| CapReport {
                    from: clock(it.from),
                    until: clock(it.until),
                    bytes_per_second: it.rate,
                })
                .collect(),
            budget_bytes: rules.budget,
            first: rules.first.iter().map(|path| spell(path)).collect(),
            waiting: rules.waiting.into_iter().map(selection).collect(),
            answered,
            as_of: as_of.map(|time| time.to_string()),
            months: months.into_iter().flatten().map(month_report).collect(),
        }
    }
}

fn check(view: &View, site: SiteId, change: &LinkRule) -> Result<(), String> {
    if !Rule::Link(site, change.clone()).is_valid() {
        return Err(format!(
            "a list may have {MAX_RULE_ITEMS} items, each of up to {MAX_RULE_PATH_BYTES} bytes"
        ));
    }
    match change {
        LinkRule::First(folders) => folders.iter().try_for_each(|path| folder_at(view, path).map(drop)),
        LinkRule::Waiting(selections) => selections.iter().try_for_each(|selection| match selection {
            Selection::Folder(path) => folder_at(view, path).map(drop),
            Selection::Pattern(_) => Ok(()),
        }),
        _ => Ok(()),
    }
}

fn month_report((month, ledger): (String, Ledger)) -> MonthReport {
    fn shares(lines: impl Iterator<Item = (String, Option<u32>, Carried)>) -> Vec<ShareReport> {
        let mut lines = Vec::from_iter(lines);
        lines.sort_by_key(|(.., bytes)| Reverse(bytes.sum()));
        let share = |(name, uid, it): (_, _, Carried)| ShareReport {
            name,
            uid,
            sent_bytes: it.sent,
            received_bytes: it.received,
        };
        lines.into_iter().map(share).collect()
    }
    let name = |uid| Who::default().user(uid).unwrap_or(format!("user {uid}"));
    MonthReport {
        month,
        sent_bytes: ledger.total.sent,
        received_bytes: ledger.total.received,
        metered_bytes: ledger.metered_bytes,
        folders: shares(ledger.folders.into_iter().map(|(path, bytes)| (path, None, bytes))),
        users: shares(ledger.users.into_iter().map(|(uid, bytes)| (name(uid), Some(uid), bytes))),
    }
}

/// Fills in what `report` says of the site's link, and of the rules that hold work up.
pub(crate) fn report(view: &View, contact: &Contact, report: &mut SiteReport) {
    let Some(reading) = &contact.meter else { return };
    report.link_sent_bytes = Some(reading.carried.sent);
    report.link_received_bytes = Some(reading.carried.received);
    let has_backlog = report.incoming_files > 0 || report.outgoing_bytes > 0;
    for (site, LinkRules { paused, budget, waiting, unmetered, .. }) in view.link_rules() {
        let mut is_spent = reading.held_by.contains(&site) && budget.is_some();
        if site == view.site() {
            report.link_budget_bytes = budget;
            report.link_budget_used_bytes = budget.map(|_| reading.metered_bytes);
            is_spent = budget.is_some_and(|budget| reading.metered_bytes >= budget);
        } else {
            // A peer also holds because this site is paused.
            is_spent &= !view.link_rules().get(&view.site()).is_some_and(|own| own.paused);
        }
        let why = match () {
            () if paused => "is paused",
            () if is_spent && !unmetered => "has used up this month's budget",
            () if has_backlog && !unmetered && !waiting.is_empty() => {
                "is metered, and some files may be waiting"
            }
            () => continue,
        };
        let name = site_name(view, site);
        report.obstacles.push(format!("the link of {name} {why}; see `hawser link {name}`"));
    }
}
