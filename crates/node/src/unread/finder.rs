//! Finds a record of unread work in the history of its path, as far as one caller may know that.

use std::collections::BTreeMap;
use std::rc::Rc;

use hawser_model::{Body, Name, Seen, VersionId};
use hawser_tree::{Ascent, PastVersion, Standing, Unread, View, attributed_name};

use crate::access::Caller;
use crate::conflicts::is_same;
use crate::history::{Spot, first_saves};
use crate::who::{short_id, site_name};

/// So many folders, and so many histories, are remembered.
const REMEMBERED: usize = 1024;

/// A record that the caller may know of.
pub(super) struct Found {
    pub record: Unread,
    pub is_lasting: bool,
    pub path: Vec<Name>,
    pub past: PastVersion,
    /// The earliest save of those bytes.
    pub first: PastVersion,
    /// The file has them again.
    pub is_back: bool,
    /// The caller could come to it by listing directories.
    pub can_find: bool,
}

/// A path that the caller may follow.
pub(super) struct Reached {
    pub spot: Spot,
    /// They could also list every directory above it, from the path that they have typed on.
    can_find: bool,
}

struct History {
    can_find: bool,
    current: Vec<Body>,
    /// Each version, with the earliest save of its bytes.
    saves: BTreeMap<VersionId, (PastVersion, PastVersion)>,
}

pub(super) struct Finder<'a> {
    caller: &'a Caller,
    pub view: &'a View<'a>,
    under: &'a [Name],
    folders: BTreeMap<Vec<Name>, Option<Rc<Reached>>>,
    histories: BTreeMap<Vec<Name>, Option<History>>,
}

impl<'a> Finder<'a> {
    /// For the records at or `under` a path.
    pub fn new(caller: &'a Caller, view: &'a View<'a>, under: &'a [Name]) -> Self {
        Self { caller, view, under, folders: BTreeMap::new(), histories: BTreeMap::new() }
    }

    pub fn find(&mut self, record: Unread, is_lasting: bool) -> Option<Found> {
        let path = path_in_history(self.view, record.version)?;
        path.get(..self.under.len()).filter(|start| is_same(self.view, start, self.under))?;
        if !self.histories.contains_key(&path) {
            let history = self.history(&path);
            remember(&mut self.histories, &path, history);
        }
        let History { can_find, current, saves } = self.histories[&path].as_ref()?;
        let (past, first) = saves.get(&record.version.version)?.clone();
        let is_back = current.contains(&past.version.body);
        Some(Found { record, is_lasting, path, past, first, is_back, can_find: *can_find })
    }

    /// Like [`Spot::trail`], for many paths in few folders.
    pub fn reach(&mut self, path: &[Name]) -> Option<Reached> {
        let Some((name, above)) = path.split_last() else {
            return Some(Reached { spot: Spot::root(self.caller, self.view).ok()?, can_find: true });
        };
        let known = (0..=above.len()).rfind(|depth| self.folders.contains_key(&above[..*depth]));
        for depth in known.map_or(0, |depth| depth + 1)..=above.len() {
            let folder = self.reach(&above[..depth]).map(Rc::new);
            remember(&mut self.folders, &above[..depth], folder);
        }
        let dir = self.folders[above].clone()?;
        let can_find = dir.can_find && (above.len() < self.under.len() || !dir.spot.dirs.is_empty());
        Some(Reached { spot: dir.spot.step(self.caller, self.view, name).ok()?, can_find })
    }

    fn history(&mut self, path: &[Name]) -> Option<History> {
        let Reached { spot, can_find } = self.reach(path)?;
        let history = Vec::from_iter(spot.versions(self.caller, self.view));
        let current = history.iter().filter(|it| it.standing == Standing::Current);
        let saves = history.iter().zip(first_saves(&history));
        Some(History {
            can_find,
            current: current.map(|it| it.version.body.clone()).collect(),
            saves: saves.map(|(past, first)| (past.version.id, (past.clone(), first.clone()))).collect(),
        })
    }
}

fn remember<T>(known: &mut BTreeMap<Vec<Name>, T>, path: &[Name], value: T) {
    if known.len() >= REMEMBERED {
        known.clear();
    }
    known.insert(path.to_vec(), value);
}

impl Found {
    /// Whether reports have it.
    pub fn is_listed(&self) -> bool {
        self.can_find && !self.is_back
    }

    /// What its version is called beside the file. It has the id, since a site may have saved several in one second.
    pub fn name_beside(&self, view: &View) -> Name {
        let by = self.first.version.by;
        let label = format!("{} {}", site_name(view, by.site), short_id(&self.past.version.id));
        attributed_name(&self.path[self.path.len() - 1], &label, by.time())
    }
}

/// Where the file of `version` is shown, or was deleted from.
pub(super) fn path_in_history(view: &View, version: Seen) -> Option<Vec<Name>> {
    let (mut seen, mut below, mut ascent) = (version, Vec::new(), Ascent::default());
    loop {
        if let Some(path) = view.shown_after(seen).and_then(|ino| view.path(ino)) {
            return Some(path.into_iter().chain(below.into_iter().rev()).collect());
        }
        let branch = view.branch_of(seen)?;
        let parent = ascent.pass(branch.place.parent);
        below.push(branch.pinned_from.unwrap_or(branch.place.name));
        seen = Seen { object: parent, version: parent.0 };
    }
}
