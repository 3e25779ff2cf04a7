//! Explains conflicts, and settles them.

mod list;
mod listed;

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Name, SiteName};
use hawser_replica::{Command, Refusal};
use hawser_tree::{CallError, Conflict, ConflictId, ConflictKind, Plan, Resolution, Stamp, View};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::access::Caller;
use crate::serve::Node;
use crate::status::spell;
use crate::who::{Who, digest, site_name};
use crate::{ConflictReport, Deed, ResolveReport};
pub(crate) use list::Visible;
pub(crate) use listed::Listed;
use listed::Shown;

/// Names a conflict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Which {
    /// By [`ConflictReport::id`], which names none once either version has changed.
    Id(String),
    /// By its path or its copy's.
    At(Vec<Name>),
}

impl Node {
    /// All at once, for a command line of an earlier release.
    pub(crate) async fn conflicts(
        &self,
        caller: &Caller,
        under: &[Name],
    ) -> Result<Vec<ConflictReport>, String> {
        let visible = self.list_conflicts(caller, under).await?;
        Ok(block_in_place(|| visible.pages().flatten().collect()))
    }

    /// What a wait for this site and `sites`, or else for all, has left out. It counts the files whose directories the caller could enter,
    /// and names those that they could also find.
    pub(crate) fn remark_on_missing(&self, caller: &Caller, sites: &[SiteName]) -> Option<String> {
        const MOST_NAMED: usize = 20;
        let rows = self.site.view();
        let view = rows.tree();
        let is_meant = |site| {
            sites.is_empty()
                || site == view.site()
                || view.member(site).is_some_and(|it| sites.contains(&it.name))
        };
        let mut files = BTreeMap::new();
        block_in_place(|| {
            for (at, site) in view.places_of_missing() {
                if let Some(dir) = view.path(at.dir)
                    && is_meant(site)
                    && caller.may_find(&view, at.dir, usize::MAX)
                {
                    files.insert(spell(&[dir, vec![at.name]].concat()), caller.may_list(&view, at.dir));
                }
            }
        });
        let named = files.iter().filter(|(_, may_name)| **may_name).map(|(path, _)| path.clone());
        let mut named = Vec::from_iter(named.take(MOST_NAMED));
        let unnamed = files.len() - named.len();
        named.extend((unnamed > 0).then(|| format!("{unnamed} not named here")));
        (!files.is_empty()).then(|| {
            format!("the newest version of {} file(s) is missing: {}", files.len(), named.join(", "))
        })
    }

    pub(crate) async fn resolve(
        &self,
        caller: &Caller,
        which: &Which,
        how: &Resolution,
    ) -> Result<ResolveReport, String> {
        let named = match which {
            Which::At(path) => self.select_conflicts(caller, path, |all, view| all.at(view, path)).await?,
            Which::Id(id) => self.conflicts_with_ids(caller, std::slice::from_ref(id)).await?,
        };
        let (listed, rules) = (&self.listed_conflicts, named.rows.tree().genesis().names);
        let (path, is_last, (plan, report)) = block_in_place(|| {
            let view = named.rows.tree();
            let conflict =
                choose(named.list.iter().map(|it| named.conflict(&view, it)).collect(), which, how)?;
            let discards = !matches!(how, Resolution::KeepBoth(_) | Resolution::Dismiss);
            let needs_a_look = discards && matches!(which, Which::At(_));
            let was_shown = listed.has_shown(rules, caller.uid, &conflict.path, &digests(&view, &conflict));
            let path = spell(&conflict.path);
            if needs_a_look && was_shown == Some(false) {
                return Err(format!(
                    "{path} or its copy has changed since you listed it\nhint: look again, with `hawser conflicts`"
                ));
            }
            let decision = decide(caller, &view, &conflict, how)?;
            if needs_a_look && was_shown.is_none() {
                return Err(format!(
                    "you have not listed {path} on this node, so this could discard a save that you have not seen\nhint: look first, with `hawser conflicts`"
                ));
            }
            let (_, at_path) = self.conflicts.read(|all, view| {
                let rivals = all.at(view, &conflict.path);
                rivals.iter().filter(|it| it.conflict(view).path == conflict.path).count()
            });
            Ok((conflict.path, at_path <= 1, decision))
        })?;
        drop(named);
        self.carry_out(caller, plan).await?;
        listed.note_settled(rules, caller.uid, &path, is_last);
        Ok(report)
    }

    pub(crate) async fn conflicts_with_ids<'a>(
        &'a self,
        caller: &'a Caller,
        ids: &[String],
    ) -> Result<Visible<'a>, String> {
        let ids = BTreeSet::from_iter(ids.iter().filter_map(|id| ConflictId::parse(id)));
        self.select_conflicts(caller, &[], |all, _| all.with_ids(&ids)).await
    }

    pub(crate) async fn carry_out(&self, caller: &Caller, plan: Plan) -> Result<(), String> {
        match self
            .site
            .execute(hawser_site::with_planted_fault(Command::CarryOut { uid: caller.uid, plan }))
            .await
        {
            Ok(_) => Ok(()),
            Err(Refusal::Call(CallError::Changed | CallError::Exists | CallError::NotFound)) => {
                Err("somebody changed it at the same moment\nhint: look again, and repeat the command".into())
            }
            Err(refusal) => Err(refusal.to_string()),
        }
    }
}

/// By the fleet's rules for names.
pub(crate) fn is_same(view: &View, one: &[Name], other: &[Name]) -> bool {
    view.genesis().names.same_path(one, other)
}

pub(crate) fn plan(
    caller: &Caller,
    view: &View,
    conflict: &Conflict,
    how: &Resolution,
) -> Result<Plan, String> {
    let plan = view.plan(conflict, how).map_err(|unfit| unfit.to_string())?;
    if caller.may_call(view, &plan.calls[0]) { Ok(plan) } else { Err("permission denied".to_owned()) }
}

fn choose(mut named: Vec<Conflict>, which: &Which, how: &Resolution) -> Result<Conflict, String> {
    let is_about_copies = !matches!(how, Resolution::Redo | Resolution::Dismiss);
    let is_apt = |conflict: &Conflict| conflict.copy_path.is_some() == is_about_copies;
    if named.iter().any(is_apt) {
        named.retain(is_apt);
    }
    match (&named[..], which) {
        ([one], _) => Ok(one.clone()),
        ([], Which::Id(id)) => {
            Err(format!("there is no conflict {id}: it has been settled, or has changed\n{SEE_LIST}"))
        }
        ([], Which::At(path)) => Err(format!("{} has no open conflict\n{SEE_LIST}", spell(path))),
        (several, _) => {
            let path = spell(&several[0].path);
            Err(format!("{path} has {} conflicts\nhint: give --id, from `hawser conflicts`", several.len()))
        }
    }
}

fn decide(
    caller: &Caller,
    view: &View,
    conflict: &Conflict,
    how: &Resolution,
) -> Result<(Plan, ResolveReport), String> {
    let path = spell(&conflict.path);
    let plan = plan(caller, view, conflict, how).map_err(|why| format!("{path}: {why}\n{SEE_LIST}"))?;
    let summary = match (how, &plan.calls[0]) {
        (Resolution::KeepOriginal, _) => format!("Kept {path}, and deleted the copy."),
        (Resolution::KeepCopy, _) => format!("The copy is now {path}."),
        (Resolution::KeepBoth(_), hawser_tree::Call::Rename { to, .. }) => {
            format!("Kept both. The copy is now called {}.", to.name)
        }
        (Resolution::Redo, _) if let Some(wanted) = &conflict.wanted => {
            format!("Moved {path} to {}.", spell(wanted))
        }
        (Resolution::Redo, _) => format!("Deleted {path}."),
        _ => format!("Closed the record, and left {path} as it is."),
    };
    Ok((plan, ResolveReport { path, summary }))
}

const SEE_LIST: &str = "hint: `hawser conflicts` shows what can be done";

fn digests(view: &View, conflict: &Conflict) -> Shown {
    let holder = conflict.path.last().and_then(|name| view.lookup(conflict.dir, name).ok());
    let [own, holder] =
        [view.stat(conflict.ino).ok(), holder].map(|item| digest(&item.map(|it| it.body)) as u32);
    let side = digest(&(conflict.kind, conflict.site, own, &conflict.copy_path)) as u32;
    Shown { id: view.conflict_id(conflict), side, own, holder }
}

/// The ways in which the caller can settle it just now.
pub(crate) fn choices(caller: &Caller, view: &View, conflict: &Conflict) -> Vec<String> {
    let open = Resolution::ALL.into_iter().filter(|how| plan(caller, view, conflict, how).is_ok());
    open.map(|how| how.as_str().to_owned()).collect()
}

pub(crate) fn report(caller: &Caller, view: &View, conflict: &Conflict, who: &mut Who) -> ConflictReport {
    let Deed { site, uid, user, time } = who.deed(view, view.author_of(conflict));
    ConflictReport {
        id: view.conflict_id(conflict).to_string(),
        kind: conflict.kind.as_str().to_owned(),
        path: spell(&conflict.path),
        copy_path: conflict.copy_path.as_deref().map(spell),
        wanted_path: conflict.wanted.as_deref().map(spell),
        summary: summary(view, conflict, who),
        choices: choices(caller, view, conflict),
        site,
        uid,
        user,
        time,
    }
}

pub(crate) fn summary(view: &View, conflict: &Conflict, who: &mut Who) -> String {
    let by = view.author_of(conflict);
    explain(view, conflict, by, who) + &remark_on_name(view, conflict, by)
}

/// Warns of a copy that is named after another site than the one whose work it holds.
fn remark_on_name(view: &View, conflict: &Conflict, by: Stamp) -> String {
    if by.site == conflict.site {
        return String::new();
    }
    let [writer, keeper] = [by.site, conflict.site].map(|site| site_name(view, site));
    format!(" Whatever its name says, the copy holds {writer}'s work, which {keeper} only kept.")
}

fn explain(view: &View, conflict: &Conflict, by: Stamp, who: &mut Who) -> String {
    let mut name = |by: Stamp| {
        format!("{} at {}", who.user(by.uid).unwrap_or(format!("user {}", by.uid)), site_name(view, by.site))
    };
    let person = name(by);
    let holder = conflict.path.last().and_then(|name| view.lookup(conflict.dir, name).ok());
    let writer = holder.and_then(|holder| view.writer_of(holder.ino));
    let other = writer.map(|writer| writer.site).filter(|site| *site != by.site);
    let author = other.map_or("another site".to_owned(), |author| site_name(view, author));
    let to = conflict.wanted.as_deref().map_or(String::new(), |wanted| format!(" to {}", spell(wanted)));
    match conflict.kind {
        ConflictKind::EditEdit | ConflictKind::SameName if other.is_none() => match writer.map(name) {
            Some(writer) => {
                format!("The copy is by {person}, and what has the name is by {writer}. Both are kept.")
            }
            None => format!("The copy is by {person}. What had the name has been moved or deleted."),
        },
        ConflictKind::EditEdit => {
            format!(
                "{person} saved it, and so did {author}, each unaware of the other. Both versions are kept."
            )
        }
        ConflictKind::SameName => {
            format!("{person} gave this name to one thing, and {author} to another. Both are kept.")
        }
        ConflictKind::EditDelete => {
            format!("{person} deleted it, unaware that {author} had saved it. The delete was undone.")
        }
        ConflictKind::MoveDelete => {
            format!(
                "{person} deleted it, unaware that another site had moved it here. The delete was undone."
            )
        }
        ConflictKind::KeepDelete => format!(
            "{person} deleted it, unaware that another site had settled a conflict by keeping it, or with keys that were revoked. The delete was undone."
        ),
        ConflictKind::MoveReplace => format!(
            "{person} moved another file over it, but that move was skipped. So it has not been replaced."
        ),
        ConflictKind::DirectoryKept => format!(
            "{person} removed this directory while another site was working in it. It stays, with just that work."
        ),
        ConflictKind::MoveMove => {
            format!(
                "{person} moved it{to}, but another site had moved it first. That second move was skipped."
            )
        }
        ConflictKind::MoveCycle => format!(
            "{person} moved it{to}, which another site had moved inside it. A directory cannot hold itself, so \
             the move was skipped."
        ),
        ConflictKind::ChangeReplace => format!(
            "{person} renamed it{to} and put a new file in its place, while another site moved it or changed its \
             attributes. That change went to the new file. Check whether it was meant for the renamed one."
        ),
        ConflictKind::AttributeAttribute => format!(
            "{person} set an extended attribute or a stream of it that another site had set too. It has both values, one \
             under a name with \"(conflict\" in it. `getfattr -d`, or `dir /r` on Windows, lists them."
        ),
        ConflictKind::Recovered => format!(
            "{person} saved it, working from an old backup, long after it had been deleted. That save is kept here."
        ),
        ConflictKind::LostSave if conflict.missing.is_some() => format!(
            "{person} saved it, and that version is missing: no site within reach of the primary has its bytes. The \
             newest one that can be had is shown, if there is any. The missing one comes back by itself if a site, a \
             bundle or an old disk brings it."
        ),
        ConflictKind::LostSave if conflict.is_of_lost_file() => format!(
            "{person} saved it, and the bytes were lost with that site's disks. Nothing is left of that save."
        ),
        ConflictKind::LostSave => format!(
            "{person} replaced it with a version whose bytes could not be found, so it was brought back."
        ),
    }
}
