//! `hawser usage` and `hawser quota`. A user is told only of their own files, and of folders that they could list.

use std::cmp::Reverse;
use std::collections::HashMap;

use hawser_model::{Account, FleetChange, Kind, Level, Name, Rule};
use hawser_replica::Command;
use hawser_site::{Quota, Sums};
use hawser_tree::{Amount, Ino, View};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::access::{Caller, PathError};
use crate::serve::Node;
use crate::status::spell;
use crate::who::Who;

/// How many of the largest names in a folder are reported.
const MAX_CHILDREN: usize = 1000;
/// In a folder with more names than this, only the first files are looked at one by one. All count toward the totals.
const MAX_NAMES: usize = 100_000;

/// Who and what takes the room at or under a path. Sizes are the files' lengths, before compression and whatever they share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageReport {
    /// From the tree's root, which is `.`.
    pub path: String,
    /// Only the caller's own files are counted, since it is no administrator.
    pub own_files_only: bool,
    /// The size of the files that the site shows.
    pub bytes: u64,
    /// How many they are.
    pub files: u64,
    /// By owner, largest first.
    pub users: Vec<UserUsage>,
    /// The largest folders and files that are directly in it, largest first.
    pub children: Vec<ChildUsage>,
}

/// One owner's part of a [`UsageReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UserUsage {
    /// The owner.
    pub uid: u32,
    /// That user's name, if this machine knows it.
    pub user: Option<String>,
    /// The size of the files.
    pub bytes: u64,
    /// How many they are.
    pub files: u64,
}

/// One name's part of a [`UsageReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChildUsage {
    /// The name.
    pub name: String,
    /// Whether it is a folder.
    pub folder: bool,
    /// The size of the files at or beneath it.
    pub bytes: u64,
    /// How many they are.
    pub files: u64,
}

/// One quota: a user's, or else a folder's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QuotaReport {
    /// The user.
    pub uid: Option<u32>,
    /// That user's name, if this machine knows it.
    pub user: Option<String>,
    /// The folder.
    pub path: Option<String>,
    /// What the files may have.
    pub limit_bytes: u64,
    /// What they have, as this site shows them.
    pub used_bytes: u64,
}

impl QuotaReport {
    /// Whether nine tenths are used.
    pub fn is_nearly_full(&self) -> bool {
        self.used_bytes >= self.limit_bytes - self.limit_bytes / 10
    }
}

/// What a quota is asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QuotaFor {
    /// The files that a user owns.
    User(u32),
    /// Those beneath a folder.
    Folder(Vec<Name>),
}

impl Node {
    pub(crate) async fn usage(&self, caller: &Caller, path: &[Name]) -> Result<UsageReport, String> {
        self.fresh().await?;
        let report =
            block_in_place(|| self.site.with_sums(|sums, rows| usage(caller, sums, &rows.tree(), path)));
        let mut report = report.map_err(|error| format!("{}: {error}", spell(path)))?;
        block_in_place(|| report.users.iter_mut().for_each(|it| it.user = Who::default().user(it.uid)));
        Ok(report)
    }

    pub(crate) async fn quotas(&self, caller: &Caller) -> Result<Vec<QuotaReport>, String> {
        self.fresh().await?;
        self.site.recount_quotas().await;
        Ok(block_in_place(|| self.quota_reports(caller, |_| true)))
    }

    /// The fullest first.
    pub(crate) fn quota_reports(
        &self,
        caller: &Caller,
        is_wanted: fn(&QuotaReport) -> bool,
    ) -> Vec<QuotaReport> {
        let rows = self.site.view();
        let view = rows.tree();
        let report =
            |(account, Quota { limit_bytes, used_bytes, .. })| {
                let report = QuotaReport { uid: None, user: None, path: None, limit_bytes, used_bytes };
                match account {
                    _ if !is_wanted(&report) => None,
                    Account::User(uid) => (caller.is_administrator() || caller.uid == uid)
                        .then(|| QuotaReport { uid: Some(uid), user: Who::default().user(uid), ..report }),
                    Account::Folder(folder) => {
                        let dir = view.inodes_of(folder).pop().filter(|dir| caller.may_list(&view, *dir))?;
                        Some(QuotaReport { path: Some(spell(&view.path(dir)?)), ..report })
                    }
                }
            };
        let mut reports = Vec::from_iter(self.site.quotas().into_iter().filter_map(report));
        let fullness = |it: &QuotaReport| (it.used_bytes as f64 + 1.0) / (it.limit_bytes as f64 + 1.0);
        reports.sort_by(|a, b| {
            fullness(b).total_cmp(&fullness(a)).then((a.uid, &a.path).cmp(&(b.uid, &b.path)))
        });
        reports
    }

    pub(crate) async fn set_quota(&self, of: QuotaFor, limit: Option<u64>) -> Result<(), String> {
        let rows = self.fresh().await?;
        let rules = match of {
            QuotaFor::User(uid) => vec![Rule::Quota(Account::User(uid), limit)],
            QuotaFor::Folder(path) => {
                let view = rows.tree();
                let dir = folder_at(&view, &path)?;
                let members = view.members_of(dir).map_err(|error| error.to_string())?;
                let own =
                    members.first().filter(|_| limit.is_some()).map(|(seen, _)| Account::Folder(seen.object));
                // Folders that have merged may each have had a quota, and so may those whose place it has.
                let holds_here =
                    |it: &Account| matches!(it, Account::Folder(it) if view.under_quota_of(*it) == Some(dir));
                let old = view.quotas().into_iter().map(|(account, _)| account);
                let lifted =
                    old.filter(|it| holds_here(it) && Some(*it) != own).map(|it| Rule::Quota(it, None));
                own.map(|it| Rule::Quota(it, limit)).into_iter().chain(lifted).collect()
            }
        };
        self.rule(rules).await
    }

    /// Logs all of `rules`, or none.
    pub(crate) async fn rule(&self, rules: Vec<Rule>) -> Result<(), String> {
        let level = self.fresh().await?.tree().level();
        if level < Level::RULES {
            return Err(format!(
                "that needs {}, and the fleet is at {level}\nhint: once every node has been upgraded, run `hawser \
                 raise-level` at the primary",
                Level::RULES
            ));
        }
        let ruled = self.site.execute(Command::Fleet(FleetChange::Rules(rules))).await;
        ruled.map(drop).map_err(|refusal| format!("{refusal}\nhint: `hawser status` names the primary"))
    }
}

pub(crate) fn folder_at(view: &View, path: &[Name]) -> Result<Ino, String> {
    let item = Caller::ROOT.resolve(view, path).and_then(|ino| Ok(view.stat(ino)?));
    let item = item.map_err(|error| format!("{}: {error}", spell(path)))?;
    item.body.is_directory().then_some(item.ino).ok_or_else(|| format!("{} is not a folder", spell(path)))
}

fn usage(caller: &Caller, sums: &Sums, view: &View, path: &[Name]) -> Result<UsageReport, PathError> {
    let (ino, owner) = (caller.resolve(view, path)?, (!caller.is_administrator()).then_some(caller.uid));
    let of_file = |ino| {
        let file = view.stat(ino).ok().filter(|file| owner.is_none_or(|owner| owner == file.attrs.uid))?;
        Some((file.attrs.uid, Amount { bytes: file.body.bytes_apart().map_or(0, |it| it.size), files: 1 }))
    };
    let members = Vec::from_iter(view.members_of(ino)?.iter().map(|(seen, _)| seen.object));
    let mut found = sums.break_down(&members, owner);
    if !view.stat(ino)?.body.is_directory() {
        found.users.extend(of_file(ino).inspect(|(_, amount)| found.total = *amount));
    } else if !caller.may_list(view, ino) {
        return Err(PathError::Denied);
    }
    let mut children = HashMap::<(Name, bool), Amount>::new();
    for (folder, amount) in largest(found.folders, MAX_CHILDREN) {
        if let Some(at) = view.inodes_of(folder).pop().and_then(|dir| view.locate(dir)) {
            *children.entry((at.name, true)).or_default() += amount;
        }
    }
    let files = view.list_all(ino).take(MAX_NAMES).filter(|it| it.kind != Kind::Directory);
    children.extend(files.filter_map(|it| Some(((it.name, false), of_file(it.ino)?.1))));
    let user = |(uid, Amount { bytes, files })| UserUsage { uid, user: None, bytes, files };
    let child = |((name, folder), Amount { bytes, files }): ((Name, _), _)| ChildUsage {
        name: name.to_string(),
        folder,
        bytes,
        files,
    };
    Ok(UsageReport {
        path: spell(path),
        own_files_only: owner.is_some(),
        bytes: found.total.bytes,
        files: found.total.files,
        users: largest(found.users, usize::MAX).map(user).collect(),
        children: largest(children, MAX_CHILDREN).map(child).collect(),
    })
}

fn largest<K: Ord>(amounts: HashMap<K, Amount>, most: usize) -> impl Iterator<Item = (K, Amount)> {
    let mut amounts = Vec::from_iter(amounts);
    amounts.sort_by(|a, b| (Reverse(a.1.bytes), &a.0).cmp(&(Reverse(b.1.bytes), &b.0)));
    amounts.into_iter().take(most)
}
