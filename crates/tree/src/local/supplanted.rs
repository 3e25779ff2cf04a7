//! Deletes that were half of a replacement, as in `rm -r hulls; cp -r new hulls` or `mv hull aside; cp new hull; rm aside`.
//!
//! Invariant: **a passing [record](super::unread) becomes lasting if other bytes are put wherever its version was found**, before or after the delete.
//!
//! So each is listed under its [routes](Route), for as long as it exists. Nothing here asks which program filled the place.
//!
//! If whoever deleted the version had an earlier one, it becomes a conflict copy beside their own bytes. That is how a stale editor
//! saves a document that is a directory. Within one directory [the name](super::departures) sees to that.

use hawser_model::{Body, Level, Name, Seen};
use serde::{Deserialize, Serialize};

use super::departures::{has_work, hash_of};
use super::save::UNLINKED_SLOTS;
use super::unread::{Agent, rotates_backup};
use super::{Journal, Unseen};
use crate::shown::face::Face;
use crate::storage::{Key, Table, decode_row, load};
use crate::{At, Call, Ino, RenameMode, Tree, View};

/// This begins the rows of `Table::Meta` that list the versions by route. All that lead through one directory are adjacent.
const BY_ROUTE: &[u8] = b"emptied route";
/// And this those that have each version's routes.
const BY_VERSION: &[u8] = b"emptied version";

/// So many of a route's names are in its key.
const NAMES_IN_KEY: usize = 32;

/// Former paths share this many rows of `Table::Unlinked`, of which each has its latest few.
const ROWS: u64 = 1 << 14;
const PER_ROW: usize = 8;

/// Few enough to fit an entry.
const OPENED_AT_ONCE: usize = 1024;

/// A way to a file: the names that lead there from a directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Route {
    from: Ino,
    names: Vec<Name>,
}

/// A route that led to `body`, until that went unread.
#[derive(Serialize, Deserialize)]
struct EmptiedRoute {
    route: Route,
    body: Body,
    /// The version that has the record.
    version: Seen,
    missed: Option<Missed>,
}

/// A version that was deleted by a program which had an earlier one.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Missed {
    /// The program's user.
    pub uid: u32,
    pub unseen: Unseen,
}

/// A path from which this site has moved a directory, or another site's file unread.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct FormerPath {
    of: Ino,
    path: Vec<Name>,
}

impl View<'_> {
    /// A name's routes: from its directory, wherever that is moved, and from the root, whichever directory that leads to.
    fn routes_at(&self, at: &At) -> Vec<Route> {
        let above = self.path(at.dir).filter(|_| at.dir != Ino::ROOT);
        let starts = [(at.dir, Vec::new())].into_iter().chain(above.map(|above| (Ino::ROOT, above)));
        starts.map(|(from, above)| Route { from, names: [above, vec![at.name.clone()]].concat() }).collect()
    }

    /// Those of a file, and those that it had before it or a directory above it was moved.
    pub(super) fn routes_to(&self, file: Ino) -> Vec<Route> {
        let at = self.locate(file).filter(|_| self.level() >= Level::LASTING_RECORDS);
        let mut routes = at.map(|at| self.routes_at(&at)).unwrap_or_default();
        let Some(path) = routes.last().map(|it| it.names.clone()) else { return routes };
        let upwards = std::iter::successors(Some(file), |ino| Some(self.locate(*ino)?.dir));
        for (depth, ino) in (1..=path.len()).rev().zip(upwards) {
            let former = self.former_paths_beside(ino).into_iter().filter(|it| it.of == ino);
            routes.extend(
                former.map(|it| Route { from: Ino::ROOT, names: [&it.path[..], &path[depth..]].concat() }),
            );
        }
        routes
    }

    /// Whether one of the `routes` to `was` leads to other bytes by now.
    pub(super) fn is_supplanted(&self, was: &Face, routes: &[Route]) -> bool {
        routes.iter().filter_map(|it| self.work_on(it)).any(|it| it.body != was.body)
    }

    /// The file that a route leads to, if that has any bytes.
    fn work_on(&self, Route { from, names }: &Route) -> Option<Face> {
        let (name, above) = names.split_last()?;
        let dir = above.iter().try_fold(*from, |dir, name| Some(self.lookup(dir, name).ok()?.ino))?;
        let file = self.file_named(&At { dir, name: name.clone() })?;
        has_work(file.leader()).then(|| file.leader().clone())
    }

    /// All that share a row with those of `ino`.
    fn former_paths_beside(&self, ino: Ino) -> Vec<FormerPath> {
        load(self.rows, Table::Unlinked, row_of(ino)).unwrap_or_default()
    }

    /// How the keys of a route begin, and of all that go on from it.
    fn start_of_keys(&self, Route { from, names }: &Route) -> Key {
        let hashes = names.iter().take(NAMES_IN_KEY).map(|name| hash_of(&self.key(name)));
        hashes.fold(Key::new().bytes(BY_ROUTE).number(from.0), |key, hash| key.number(hash))
    }

    fn key_of_route(&self, route: &Route, version: Seen) -> Key {
        self.start_of_keys(route).number(hash_of(&(route, version)))
    }
}

impl Tree<'_> {
    /// Notes the paths that `call` is about to move things from.
    pub(super) fn note_former_paths(&mut self, call: &Call) {
        let Call::Rename { from, to, mode, remover, .. } = call else { return };
        for at in [from].into_iter().chain((*mode == RenameMode::Exchange).then_some(to)) {
            let view = self.view();
            let is_unread = |face: &Face| {
                remover.is_none_or(|it| it.read != face.seen)
                    && (face.author.site != view.site() || view.decoded(face.seen.object).adopted.is_some())
            };
            if view.level() >= Level::LASTING_RECORDS
                && view.file_named(at).is_none_or(|it| is_unread(it.leader()))
                && let Ok(item) = view.lookup(at.dir, &at.name)
                && let Some(path) = view.path(item.ino)
            {
                let (former, mut row) =
                    (FormerPath { of: item.ino, path }, view.former_paths_beside(item.ino));
                row.retain(|it| *it != former);
                row.push(former);
                self.put_list(Table::Unlinked, &row_of(item.ino), &row[row.len().saturating_sub(PER_ROW)..]);
            }
        }
    }

    /// Lists the record of `version`, which has gone from `routes` as `body`.
    pub(super) fn list_routes(
        &mut self,
        version: Seen,
        body: &Body,
        routes: &[Route],
        missed: &Option<Missed>,
    ) {
        self.forget_routes(version);
        self.put_list(Table::Meta, &key_of_version(version), routes);
        for route in routes {
            let row =
                EmptiedRoute { route: route.clone(), body: body.clone(), version, missed: missed.clone() };
            let key = self.view().key_of_route(route, version);
            self.txn.put(Table::Meta, key, &row);
        }
    }

    /// The passing record of `version` is never to become lasting, or has done so.
    pub(super) fn forget_routes(&mut self, version: Seen) {
        let routes: Option<Vec<Route>> = load(self.view().rows, Table::Meta, key_of_version(version));
        let Some(routes) = routes else { return };
        for route in routes {
            let key = self.view().key_of_route(&route, version);
            self.txn.delete(Table::Meta, key);
        }
        self.txn.delete(Table::Meta, key_of_version(version));
    }

    /// Gives a version that has been missed its copy, if one of its `routes` leads to the work of that user in another directory.
    pub(super) fn copy_missed(
        &mut self,
        Missed { uid, unseen }: Missed,
        routes: &[Route],
        journal: &mut dyn Journal,
    ) {
        let (view, was) = (self.view(), &unseen.face);
        let is_successor = |now: &Face| {
            (now.author.site, now.author.uid) == (view.site(), uid)
                && now.place.parent != was.place.parent
                && now.body != was.body
        };
        let is_settled = view.unread_record(was.seen).is_some_and(|it| !it.is_open);
        if let Some(now) = routes.iter().filter_map(|it| view.work_on(it)).find(is_successor)
            && !is_settled
            && view.has_bytes_of(was)
        {
            self.add_copy(uid, unseen, &now.place, journal);
        }
    }

    /// Call it after `call`, for each of its names that had no bytes before.
    pub(super) fn settle_routes(
        &mut self,
        (uid, call, agent): (u32, &Call, Agent),
        at: &At,
        journal: &mut dyn Journal,
    ) {
        let (view, is_rename) = (self.view(), matches!(call, Call::Rename { .. }));
        let is_filled = match view.file_named(at) {
            Some(file) => has_work(file.leader()),
            None => is_rename && view.lookup(at.dir, &at.name).is_ok(),
        };
        if !is_filled || view.level() < Level::LASTING_RECORDS {
            return;
        }
        let (mut settled, mut supplanted, mut to_copy) = (Vec::new(), Vec::new(), Vec::new());
        for start in view.routes_at(at).iter().map(|it| view.start_of_keys(it)) {
            for (_, row) in view.rows.scan(Table::Meta, start.as_ref(), start.as_ref()) {
                let EmptiedRoute { route, body, version, missed } = decode_row(Table::Meta, &row);
                match view.work_on(&route).map(|it| it.body) {
                    None => {}
                    // What is renamed back from a backup's name may be this site's own file by then, and is still unread.
                    Some(now) if now == body && is_rename => {}
                    Some(now) if now == body || agent == Agent::Command || rotates_backup(call) => {
                        settled.push(version)
                    }
                    Some(_) => {
                        supplanted.push(version);
                        to_copy.extend(missed.map(|it| (it, route)));
                    }
                }
            }
        }
        supplanted.sort();
        supplanted.dedup();
        settled.iter().chain(&supplanted).for_each(|version| self.forget_routes(*version));
        for versions in supplanted.chunks(OPENED_AT_ONCE) {
            let ops = Vec::from_iter(versions.iter().filter_map(|it| self.view().opening_record(*it)));
            if !ops.is_empty() {
                journal.append(self, uid, ops);
            }
        }
        to_copy.into_iter().for_each(|(missed, route)| self.copy_missed(missed, &[route], journal));
    }
}

fn key_of_version(version: Seen) -> Key {
    Key::new().bytes(BY_VERSION).version(version.object.0).version(version.version)
}

fn row_of(ino: Ino) -> Key {
    Key::new().number(13 * UNLINKED_SLOTS + ino.0 % ROWS)
}
