//! What a name has stood for, as far as the caller may know.
//!
//! History goes by path: a file's versions are those of what has the name now, followed by those of
//! whatever was deleted from that name, also in deleted directories that had the same path.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use hawser_content::Pin;
use hawser_model::{Body, Content, Kind, Name, ObjectId, Seen, codec};
use hawser_tree::{CallError, Ino, Item, MAX_VERSIONS, PastVersion, Remains, Standing, View};
use hawser_wan::Waiting;
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::access::{Caller, PathError};
use crate::serve::Node;
use crate::status::spell;
use crate::who::{Who, short_id};
use crate::{DeletedReport, HistoryReport, VersionReport};

/// The most deleted names of one directory that are listed.
const MAX_DELETED: usize = 10_000;

/// The most earlier holders of one name whose versions are listed. A lock file has thousands.
const MAX_HOLDERS: usize = 100;

/// All that has had one path.
#[derive(Clone)]
pub(crate) struct Spot {
    pub shown: Option<Item>,
    /// Those that the caller may have back, the last to be deleted first.
    pub deleted: Vec<Remains>,
    /// The directory objects here, shown or deleted, that the caller could list.
    pub dirs: Vec<ObjectId>,
}

/// The bytes of a version, which stay on this node until this is dropped.
pub(crate) struct OldFile {
    pub content: Content,
    _pin: Pin,
}

impl Spot {
    /// The root, and each step of `path`.
    pub fn trail(caller: &Caller, view: &View, path: &[Name]) -> Result<Vec<Self>, PathError> {
        let mut trail = vec![Self::root(caller, view)?];
        for name in path {
            trail.push(trail[trail.len() - 1].step(caller, view, name)?);
        }
        Ok(trail)
    }

    pub fn root(caller: &Caller, view: &View) -> Result<Self, PathError> {
        Ok(Self::new(caller, view, Some(view.stat(Ino::ROOT)?), Vec::new()))
    }

    /// To a name in the directories here.
    pub fn step(&self, caller: &Caller, view: &View, name: &Name) -> Result<Self, PathError> {
        if self.shown_dir().is_some_and(|dir| !caller.may_search(&dir.attrs)) {
            return Err(PathError::Denied);
        }
        let shown = self.shown_dir().and_then(|dir| view.lookup(dir.ino, name).ok());
        let deleted = self.dirs.iter().flat_map(|dir| view.restorable(*dir, Some(name))).collect();
        let spot = Self::new(caller, view, shown, deleted);
        if spot.shown.is_none() && spot.deleted.is_empty() {
            Err(CallError::NotFound.into())
        } else {
            Ok(spot)
        }
    }

    pub fn new(caller: &Caller, view: &View, shown: Option<Item>, mut deleted: Vec<Remains>) -> Self {
        deleted.retain(|remains| may_have(caller, view, remains));
        deleted.sort_by_key(|remains| Reverse(remains.order()));
        let listable = shown.iter().filter(|item| item.body.is_directory() && caller.may_browse(&item.attrs));
        let members = listable.flat_map(|item| view.members_of(item.ino).unwrap_or_default());
        let gone = deleted.iter().filter(|remains| remains.branch.head.body.is_directory());
        let mut dirs: Vec<_> =
            members.map(|(seen, _)| seen.object).chain(gone.map(|remains| remains.seen.object)).collect();
        dirs.sort();
        dirs.dedup();
        Self { shown, deleted, dirs }
    }

    pub fn shown_dir(&self) -> Option<&Item> {
        self.shown.as_ref().filter(|item| item.body.is_directory())
    }

    /// Where the file that is shown has its past. A draft has none of its own, and may have closed the file to the caller.
    fn shown_lines(&self, caller: &Caller, view: &View) -> Vec<Seen> {
        let Some(file) = self.shown.as_ref().filter(|item| !item.body.is_directory()) else {
            return Vec::new();
        };
        let is_open = caller.may_read(&file.attrs);
        let members = view.members_of(file.ino).unwrap_or_default().into_iter();
        members.map(|(seen, _)| view.base_of_draft(seen).filter(|_| is_open).unwrap_or(seen)).collect()
    }

    /// Those of the files here that the caller may know of, newest first.
    pub fn versions(&self, caller: &Caller, view: &View) -> impl Iterator<Item = PastVersion> {
        self.versions_of_last(usize::MAX, caller, view)
    }

    /// Likewise, of the file that is shown and so many earlier `holders` of its name.
    fn versions_of_last(
        &self,
        holders: usize,
        caller: &Caller,
        view: &View,
    ) -> impl Iterator<Item = PastVersion> {
        let shown = self.shown_lines(caller, view).into_iter();
        let deleted = self.deleted.iter().filter(|remains| !remains.branch.head.body.is_directory());
        let lines = shown.chain(deleted.map(|remains| remains.seen).take(holders));
        let mut listed = HashSet::new();
        lines
            .flat_map(|seen| view.versions(seen, caller.as_reader()))
            .filter(move |past| listed.insert(past.version.id))
    }

    /// The deleted file that `past` is a version of, unless it is one of the file that is shown.
    pub fn deleted_with(&self, caller: &Caller, view: &View, past: &PastVersion) -> Option<&Remains> {
        let has_it =
            |seen| view.versions(seen, caller.as_reader()).any(|it| it.version.id == past.version.id);
        if self.shown_lines(caller, view).into_iter().any(has_it) {
            return None;
        }
        self.deleted.iter().find(|remains| has_it(remains.seen))
    }

    /// The version with this id, if the caller may have its bytes.
    pub fn version(&self, caller: &Caller, view: &View, id: &str) -> Result<PastVersion, String> {
        let past = self.versions(caller, view).find(|past| short_id(&past.version.id) == id);
        let past = past.ok_or_else(|| format!("it has no version {id}\nhint: see `hawser history`"))?;
        if past.is_readable {
            Ok(past)
        } else {
            Err("permission denied: old versions are for those who may change a file".into())
        }
    }
}

pub(crate) fn may_have(caller: &Caller, view: &View, Remains { branch, by, .. }: &Remains) -> bool {
    let (reader, involved) = (caller.as_reader(), [branch.head.by.uid, by.uid]);
    let is_allowed = match branch.head.body {
        Body::Directory => caller.may_browse(&branch.attrs),
        _ => reader.may_recover(&branch.attrs, &involved),
    };
    is_allowed && view.was_within_reach(&branch.head, &branch.attrs, branch.place.parent, reader)
}

impl Node {
    pub(crate) async fn history(&self, caller: &Caller, path: &[Name]) -> Result<HistoryReport, String> {
        let rows = self.with_recent_changes(caller, path).await?;
        let report = || {
            let (view, mut who) = (rows.tree(), Who::default());
            let is_unknown =
                matches!(Spot::trail(caller, &view, path), Err(PathError::Tree(CallError::NotFound)));
            let moved_to = is_unknown.then(|| crate::changes::moved_to(caller, &rows, path)).flatten();
            let moved_from = moved_to.as_ref().map(|_| spell(path));
            let path = moved_to.as_deref().unwrap_or(path);
            let spot = Spot::trail(caller, &view, path)?.pop().expect("a trail has the root");
            let versions =
                Vec::from_iter(spot.versions_of_last(MAX_HOLDERS, caller, &view).take(MAX_VERSIONS));
            let is_closed = |item: &Item| match item.body {
                Body::Directory => !caller.may_browse(&item.attrs),
                _ => !caller.may_read(&item.attrs) && versions.is_empty(),
            };
            if spot.shown.as_ref().is_some_and(is_closed) {
                return Err(PathError::Denied);
            }
            let (deleted, complete) = deleted_names(caller, &view, &spot, &mut who);
            let holders = spot.deleted.iter().filter(|it| !it.branch.head.body.is_directory()).count();
            let complete = complete && holders <= MAX_HOLDERS && versions.len() < MAX_VERSIONS;
            let saves = versions.iter().zip(first_saves(&versions));
            let versions =
                saves.map(|(past, first)| self.version_report(&view, past, first, &mut who)).collect();
            Ok(HistoryReport { path: spell(path), versions, deleted, complete, moved_from })
        };
        block_in_place(report).map_err(|error| format!("{}: {error}", spell(path)))
    }

    /// Gets a version's bytes, from another site if need be.
    pub(crate) async fn open_version(
        &self,
        caller: &Caller,
        path: &[Name],
        id: &str,
        progress: &watch::Sender<Waiting>,
    ) -> Result<OldFile, String> {
        let open = async {
            let rows = self.fresh().await?;
            let past = block_in_place(|| {
                let trail = Spot::trail(caller, &rows.tree(), path).map_err(|error| error.to_string())?;
                trail[path.len()].version(caller, &rows.tree(), id)
            })?;
            drop(rows);
            let Body::File(content) = past.version.body else {
                return Err("it is not a regular file".into());
            };
            let pin = self.wan.recall(content, progress).await.map_err(|error| error.to_string())?;
            Ok(OldFile { content, _pin: pin })
        };
        open.await.map_err(|error: String| format!("{}: {error}", spell(path)))
    }

    /// A view whose log has what was saved or deleted at `path` a moment ago.
    pub(crate) async fn with_recent_changes(
        &self,
        caller: &Caller,
        path: &[Name],
    ) -> Result<hawser_site::View, String> {
        let rows = self.fresh().await?;
        let unlogged = block_in_place(|| unlogged_at(caller, &rows.tree(), path));
        if unlogged.as_ref().is_some_and(HashSet::is_empty) {
            return Ok(rows);
        }
        drop(rows);
        self.wan.await_logged(|object| unlogged.as_ref().is_none_or(|it| it.contains(object))).await;
        self.fresh().await
    }

    pub(crate) fn version_report(
        &self,
        view: &View,
        past: &PastVersion,
        first: &PastVersion,
        who: &mut Who,
    ) -> VersionReport {
        let PastVersion { version, standing, .. } = past;
        let (state, deleted) = match standing {
            Standing::Incoming => ("incoming", None),
            Standing::Missing => ("missing", None),
            Standing::Current => ("current", None),
            Standing::Superseded => ("old", None),
            Standing::Deleted(by) => ("deleted", Some(who.deed(view, *by))),
        };
        let content = version.body.bytes_apart();
        VersionReport {
            id: short_id(&version.id),
            state: state.to_owned(),
            kind: kind_of(&version.body).to_owned(),
            size: content.map_or(0, |content| content.size),
            here: content.is_none_or(|content| self.site.content().holds(content).is_ok_and(|held| held)),
            saved: who.deed(view, first.version.by),
            deleted,
            kept: (first.version.id != version.id).then(|| who.deed(view, version.by)),
        }
    }
}

/// For each of `versions`, the first with its bytes and its modification time. To settle a conflict is to make the side that is
/// kept a new version, and whoever does that has written none of it.
pub(crate) fn first_saves(versions: &[PastVersion]) -> impl Iterator<Item = &PastVersion> {
    let key = |past: &PastVersion| codec::encode(&(&past.version.body, past.version.mtime));
    let mut first = BTreeMap::new();
    for past in versions {
        let earliest = first.entry(key(past)).or_insert(past);
        if past.version.lamport < earliest.version.lamport {
            *earliest = past;
        }
    }
    versions.iter().map(move |past| first[&key(past)])
}

/// The objects whose drafts bear on the history of `path`: what is shown there, and what has just left its directory, or
/// has left it if it is a directory. `None` if the way there is itself in doubt.
fn unlogged_at(caller: &Caller, view: &View, path: &[Name]) -> Option<HashSet<ObjectId>> {
    let way = &path[..path.len().saturating_sub(1)];
    let trail = Spot::trail(caller, view, path).or_else(|_| Spot::trail(caller, view, way)).ok()?;
    if trail
        .iter()
        .zip(way)
        .any(|(spot, name)| spot.dirs.iter().any(|dir| !view.vacated_by(*dir, name).is_empty()))
    {
        return None;
    }
    let is_unlogged =
        |item: &&Item| view.object(item.seen.object).is_none_or(|it| view.find(&it, item.seen).is_none());
    let shown = trail.get(path.len()).into_iter().flat_map(|spot| &spot.shown).filter(is_unlogged);
    let dirs = trail.iter().skip(way.len()).flat_map(|spot| &spot.dirs);
    // What has only been renamed to and from other names has no bearing.
    let bears = |dir: ObjectId, id: &ObjectId| {
        view.inodes_of(*id).is_empty()
            || view.object(*id).is_some_and(|it| it.has_forked())
            || path.last().is_some_and(|name| {
                view.vacated_by(dir, name).contains(id)
                    || view.places_of(*id).iter().any(|it| it.name == *name)
            })
    };
    Some(
        dirs.flat_map(|dir| view.left_dir(*dir).filter(|id| bears(*dir, id)))
            .chain(shown.map(|item| item.seen.object))
            .collect(),
    )
}

/// The names in a directory that stand for nothing now, with their last holders, and whether that is all of them.
fn deleted_names(caller: &Caller, view: &View, spot: &Spot, who: &mut Who) -> (Vec<DeletedReport>, bool) {
    let is_free = |name: &Name| spot.shown_dir().is_none_or(|dir| view.lookup(dir.ino, name).is_err());
    let (mut last, mut complete) = (BTreeMap::<Name, Remains>::new(), true);
    for remains in
        spot.dirs.iter().flat_map(|dir| view.restorable(*dir, None)).filter(|it| may_have(caller, view, it))
    {
        let name = remains.name().clone();
        if last.get(&name).map_or_else(|| is_free(&name), |other| other.order() < remains.order()) {
            if last.len() == MAX_DELETED {
                complete = false;
                break;
            }
            last.insert(name, remains);
        }
    }
    let report = |(name, Remains { branch, by, .. }): (Name, Remains)| DeletedReport {
        name: name.to_string(),
        kind: kind_of(&branch.head.body).to_owned(),
        size: branch.head.body.bytes_apart().map_or(0, |content| content.size),
        deleted: who.deed(view, by),
    };
    (last.into_iter().map(report).collect(), complete)
}

pub(crate) fn kind_of(body: &Body) -> &'static str {
    kind_name(body.kind())
}

pub(crate) fn kind_name(kind: Kind) -> &'static str {
    match kind {
        Kind::Directory => "directory",
        Kind::File => "file",
        Kind::Symlink => "symlink",
        _ => "special",
    }
}
