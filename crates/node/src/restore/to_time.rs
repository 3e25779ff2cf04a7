//! Putting a path back as it was at some time, by carrying out a [`Route`].
//!
//! Invariant: all that it does are ordinary changes by the caller, each on the premise that its subject is as the route found it.
//! So what it replaces stays in the history, a save that is made meanwhile stays as it is, and it may stop at any point.
//! A route that somebody has confirmed is followed only if working it out again gives the same.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, SystemTime};

use hawser_content::Purpose;
use hawser_model::{Added, Body, Name, SiteName, Time, UNKNOWN_USER, codec};
use hawser_past::{Changes, InUse, Put, Removal, Route};
use hawser_tree::{Ino, Item, Plan, Stamp, View};
use hawser_wan::{UnknownSite, Waiting};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;

use super::comparison::Goal;
use super::steps::{Batch, Progress, Step, at_rest};
use super::{FILES_AT_ONCE, Restorer, WRITING};
use crate::RestoreReport;
use crate::access::Caller;
use crate::serve::Node;
use crate::status::spell;
use crate::who::site_name;

/// How many steps a preview names.
const MAX_NAMED: usize = 10_000;

/// A time to go back to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GoBack {
    /// Changes that were made after this second are undone.
    pub at: Time,
    /// Only this user's.
    pub by: Option<u32>,
    /// Only this site's.
    pub site: Option<SiteName>,
    /// Where to make a copy, leaving the path itself as it is.
    pub to: Option<Vec<Name>>,
    /// Without this, nothing is changed.
    pub confirmed: bool,
    /// The [plan](GoBackReport::plan) that has been confirmed. If there is another by now, nothing is changed.
    #[serde(with = "Added::<8801>")]
    pub plan: Option<String>,
}

/// What going back would do, and what it did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GoBackReport {
    /// The time.
    pub at: String,
    /// How many things have been deleted, or are to be copied.
    pub to_bring_back: u64,
    /// How many have another name, other bytes or other attributes.
    pub to_change: u64,
    /// How many have been made since.
    pub to_remove: u64,
    /// The first 10,000 steps, in words.
    pub steps: Vec<String>,
    /// What has been done, and what cannot be.
    pub outcome: RestoreReport,
    /// If anything has been done in place: how to undo it.
    pub undo: Option<Undo>,
    /// A hash of all the steps, with the bytes and attributes that each would replace.
    #[serde(with = "Added::<8802>")]
    pub plan: Option<String>,
}

impl GoBack {
    /// Whether the node carries this out, given that it plans what `report` says.
    pub fn allows(&self, report: &GoBackReport) -> bool {
        self.confirmed && (self.plan.is_none() || self.plan == report.plan)
    }
}

/// The arguments of a restore that undoes another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Undo {
    /// From the tree's root.
    pub path: String,
    /// The same, exactly, even if it is not UTF-8.
    pub path_bytes: Vec<u8>,
    /// The time.
    pub at: String,
    /// The user.
    pub by: u32,
    /// The site.
    pub site: String,
}

impl Node {
    pub(crate) async fn go_back(
        &self,
        caller: &Caller,
        path: &[Name],
        wish: &GoBack,
        progress: &watch::Sender<Waiting>,
    ) -> Result<GoBackReport, String> {
        if wish.at > SystemTime::now().into() {
            return Err(format!("{} is in the future", wish.at));
        }
        self.fresh().await?;
        self.wan.await_logged(|_| true).await;
        let (unsaved, written) = match wish.to {
            None => tokio::join!(self.unsaved(), self.being_written()),
            Some(_) => Default::default(),
        };
        let (rows, began) = (self.fresh().await?, Time::from(SystemTime::now()));
        let route = block_in_place(|| {
            let is_busy = &|file: &Item| at_rest(&rows.tree(), file, &written).is_err();
            route(caller, &rows, path, wish, began, InUse { unsaved: &unsaved, is_busy })
        });
        let (route, unclaimed) = route.map_err(|error| format!("{}: {error}", spell(path)))?;
        let site = site_name(&rows.tree(), rows.tree().site());
        let open = block_in_place(|| still_open(caller, &rows.tree(), path, unsaved, &route));
        drop(rows);

        let report =
            RestoreReport { path: spell(wish.to.as_deref().unwrap_or(path)), ..RestoreReport::default() };
        let mut restorer =
            Restorer { node: self, caller, progress, report, dates: Default::default(), goals: Vec::new() };
        route.left_out.iter().for_each(|(path, excuse)| restorer.leave_out(path, &excuse.to_string()));
        open.iter().for_each(|path| restorer.leave_out(path, WRITING));
        unclaimed.iter().for_each(|path| restorer.leave_out(path, UNCLAIMED));
        let preview = block_in_place(|| preview(&route));
        if wish.allows(&preview) {
            // Its own changes must be of a later second than all before them, so that they can be undone alone.
            tokio::time::sleep(Duration::from_secs(1) - Duration::from_nanos(began.parts().1.into())).await;
            restorer.follow(&route).await?;
            restorer.compare();
        }
        let undo = (restorer.report.restored > 0 && wish.to.is_none()).then(|| Undo {
            path: spell(extent(&route)),
            path_bytes: Vec::from_iter(extent(&route).iter().map(Name::as_bytes)).join(&b'/'),
            at: began.to_string(),
            by: caller.uid,
            site,
        });
        Ok(GoBackReport { at: wish.at.to_string(), outcome: restorer.report, undo, ..preview })
    }
}

const UNCLAIMED: &str =
    "it was changed through NFS, which did not say by whom; to undo that too, use --by '(unknown)'";

/// With it come the paths that the wish's user may have changed too.
fn route(
    caller: &Caller,
    rows: &hawser_site::View,
    path: &[Name],
    wish: &GoBack,
    now: Time,
    in_use: InUse,
) -> Result<(Route, Vec<Vec<Name>>), String> {
    let (view, reader) = (rows.tree(), caller.as_reader());
    let id_of = |name: &SiteName| {
        let member = view.members_ever().into_iter().find(|it| it.name == *name);
        member.map(|it| it.id).ok_or_else(|| UnknownSite(name.clone()).to_string())
    };
    let site = wish.site.as_ref().map(id_of).transpose()?;
    let changes =
        Changes::read_all(&rows.log(), &view, path, wish.at, now).map_err(|error| error.to_string())?;
    crate::changes::require_known(caller, &view, path, &changes)?;
    let is_undone =
        |by: Stamp| wish.by.is_none_or(|uid| uid == by.uid) && site.is_none_or(|it| it == by.site);
    let rewind = changes.undo(&view, is_undone);
    let mut unclaimed = Vec::new();
    if wish.by.is_some_and(|uid| uid != UNKNOWN_USER) {
        let is_unclaimed = |by: Stamp| by.uid == UNKNOWN_USER && site.is_none_or(|it| it == by.site);
        let route = changes.undo(&view, is_unclaimed).route_in_place(reader, in_use);
        unclaimed.extend(route.puts.into_iter().map(|put| put.path));
    }
    let Some(to) = &wish.to else { return Ok((rewind.route_in_place(reader, in_use), unclaimed)) };
    let (_, dir) = to.split_last().ok_or("a copy cannot take the place of the whole tree")?;
    let dir = caller.resolve(&view, dir).map_err(|error| format!("{}: {error}", spell(dir)))?;
    let route =
        rewind.route_to_copy(reader, dir, to).ok_or_else(|| format!("it did not exist at {}", wish.at))?;
    Ok((route, unclaimed))
}

/// The paths of the `unsaved` files at or under `top` that the route says nothing of, since no log has their writes yet.
fn still_open(
    caller: &Caller,
    view: &View,
    top: &[Name],
    mut unsaved: HashSet<Ino>,
    route: &Route,
) -> BTreeSet<Vec<Name>> {
    let changed = route.puts.iter().flat_map(|put| &put.now).map(|(item, _)| item);
    for item in changed.chain(route.removals.iter().map(|it| &it.item)) {
        unsaved.remove(&item.ino);
    }
    let rules = view.genesis().names;
    let is_inside =
        |path: &Vec<Name>| top.len() <= path.len() && path.iter().zip(top).all(|(a, b)| rules.same(a, b));
    let known =
        unsaved.into_iter().filter(|ino| view.locate(*ino).is_some_and(|at| caller.may_list(view, at.dir)));
    let mut paths: BTreeSet<_> = known.filter_map(|ino| view.path(ino)).filter(is_inside).collect();
    for (path, _) in &route.left_out {
        paths.remove(path);
    }
    paths
}

fn preview(route: &Route) -> GoBackReport {
    let describe = |put: &Put| {
        let Some((item, from)) = &put.now else { return format!("bring back  {}", spell(&put.path)) };
        let also = if item.body == put.thing.body { "" } else { ", with its earlier content" };
        match (put.moves, also) {
            (true, _) => format!("move back   {} to {}{also}", spell(from), spell(&put.path)),
            (false, "") => format!("set back    the attributes or date of {}", spell(&put.path)),
            (false, _) => format!("revert      {}", spell(&put.path)),
        }
    };
    let removals = route.removals.iter().map(|it| format!("remove      {}", spell(&it.path)));
    let to_change = route.puts.iter().filter(|put| put.now.is_some()).count() as u64;
    GoBackReport {
        to_bring_back: route.puts.len() as u64 - to_change,
        to_change,
        to_remove: route.removals.len() as u64,
        steps: route.puts.iter().map(describe).chain(removals).take(MAX_NAMED).collect(),
        plan: Some(hash_of(route)),
        ..GoBackReport::default()
    }
}

fn hash_of(route: &Route) -> String {
    let mut hasher = blake3::Hasher::new();
    for Put { now, path, thing, .. } in &route.puts {
        let now = now.as_ref().map(|(item, path)| (path, &item.body, &item.attrs));
        hasher.update(&codec::encode(&(now, Some((path, &thing.body, &thing.attrs)))));
    }
    for Removal { item, path, .. } in &route.removals {
        hasher.update(&codec::encode(&(Some((path, &item.body, &item.attrs)), None::<()>)));
    }
    hasher.finalize().to_hex()[..32].to_owned()
}

/// The longest path that has all of a route's steps at or under it.
fn extent(route: &Route) -> &[Name] {
    let puts = route.puts.iter().flat_map(|put| put.now.iter().map(|(_, path)| path).chain([&put.path]));
    let paths = puts.chain(route.removals.iter().map(|it| &it.path)).map(Vec::as_slice);
    hawser_past::shared_start(paths)
}

impl Restorer<'_> {
    async fn follow(&mut self, route: &Route) -> Result<(), String> {
        let puts = route.puts.iter().enumerate().map(|(index, put)| Step::Put(index, put));
        let steps = Vec::from_iter(puts.chain(route.removals.iter().map(Step::Remove)));
        let moving =
            route.puts.iter().filter(|put| put.moves).flat_map(|put| &put.now).map(|(item, _)| item.ino);
        let leaving = moving.chain(route.removals.iter().map(|it| it.item.ino)).collect();
        let mut progress = Progress { made: HashMap::new(), leaving, stand_ins: HashMap::new() };

        // Steps go together, unless that has just been refused: then each goes alone, to find the one at fault.
        let (mut done, mut alone_until) = (0, 0);
        while done < steps.len() {
            self.progress
                .send_replace(Waiting::Nodes(format!("the restore: {done} of {} done", steps.len())));
            let limit = if done < alone_until { 1 } else { FILES_AT_ONCE };
            let next = &steps[done..steps.len().min(done + limit)];
            match self.take(next, &mut progress).await {
                (count, Ok(())) => done += count,
                (1, Err(excuse)) => {
                    self.leave_out(next[0].path(), &excuse);
                    next[0].subject().map(|item| progress.leaving.remove(&item.ino));
                    done += 1;
                }
                (count, Err(_)) => alone_until = done + count,
            }
        }
        for (folder, remake, path) in &route.remakes {
            if let Some(dir) = progress.find(*remake) {
                self.hand_on_quota(*folder, dir, path).await?;
            }
        }
        self.set_dates().await
    }

    /// Tries the first few of `steps` as one, and says how many.
    async fn take(&mut self, steps: &[Step<'_>], progress: &mut Progress) -> (usize, Result<(), String>) {
        let (mut batch, mut pins, mut claims) = (Batch::default(), Vec::new(), Vec::new());
        let unsaved = self.node.being_written().await;
        for step in steps {
            let add = async {
                // A program that runs from the file would go on in another's code.
                let claim = match (self.node.fs.get(), step.subject().filter(|_| step.new_body().is_some())) {
                    (Some(fs), Some(file)) => Some(fs.claim_for_writing(file.ino).await),
                    _ => None,
                };
                let is_running = claim.as_ref().is_some_and(Option::is_none);
                claims.push(claim);
                let part = self.read(|view| self.prepare(view, *step, progress, &unsaved, is_running))?;
                pins.push(self.recall(step.new_body().unwrap_or(&Body::Directory)).await?);
                Ok(batch.add(part))
            };
            match add.await {
                Ok(true) => {}
                Err(excuse) if batch.steps == 0 => return (1, Err(excuse)),
                // It may depend on one before it.
                Ok(false) | Err(_) => break,
            }
        }
        let steps = &steps[..batch.steps];
        let contents = Vec::from_iter(steps.iter().filter_map(|step| step.new_body()?.bytes_apart()));
        let carry_out = async {
            self.node.site.secure_all(&contents, Purpose::Save).await.map_err(|error| error.to_string())?;
            if !batch.clearing.calls.is_empty() {
                batch.clearing.premises.extend(batch.plan.premises.iter().cloned());
                self.node.carry_out(self.caller, Plan { is_final: true, ..batch.clearing }).await?;
            }
            self.node.carry_out(self.caller, Plan { is_final: true, ..batch.plan }).await
        };
        let outcome = carry_out.await;
        if outcome.is_ok() {
            block_in_place(|| {
                let rows = self.node.site.view();
                steps.iter().for_each(|step| self.note_taken(&rows.tree(), *step, progress));
            });
        }
        (steps.len(), outcome)
    }

    fn note_taken(&mut self, view: &View, step: Step, progress: &mut Progress) {
        self.report.restored += 1;
        step.subject().map(|item| progress.leaving.remove(&item.ino));
        let (index, put) = match step {
            Step::Put(index, put) => (index, put),
            Step::Remove(removal) => {
                return self.goals.push((removal.path.clone(), Goal::Gone(removal.item.ino)));
            }
        };
        // The top of the tree has no name to be found by.
        let goal =
            progress.find(put.folder).filter(|_| !put.path.is_empty()).map(|dir| self.goal_of(dir, put));
        self.goals.extend(goal.map(|goal| (put.path.clone(), goal)));
        if put.is_beside {
            self.note_other_name(&put.path);
        }
        let Some(item) = progress.find(put.folder).and_then(|dir| view.lookup(dir, &put.thing.name).ok())
        else {
            return;
        };
        if (put.is_narrowed || item.attrs != put.thing.attrs)
            && self.report.altered.len() < super::MAX_EXCUSES
        {
            self.report.altered.push(spell(&put.path));
        }
        if put.now.is_none() && item.body.is_directory() {
            progress.stand_ins.extend(put.thing.attrs.barrier().map(|barrier| (item.ino, barrier)));
        }
        let is_dated = put.now.as_ref().is_none_or(|(found, _)| found.mtime != put.thing.mtime);
        if is_dated && item.body.is_directory() && self.owns(&item.attrs) {
            progress.made.insert(index, item.ino);
            self.dates.insert(item.ino, put.thing.mtime);
        }
    }
}
