//! The conflicts that one user may know of, at one moment.

use hawser_model::Name;
use hawser_tree::storage::Remembered;
use hawser_tree::{Conflict, ConflictList, KeptConflict, KeptConflicts, View};
use tokio::task::block_in_place;

use super::{digests, report};
use crate::ConflictReport;
use crate::access::Caller;
use crate::serve::Node;
use crate::who::Who;

/// So many reports are in memory at once.
const PER_PAGE: usize = 200;

pub(crate) struct Visible<'a> {
    node: &'a Node,
    caller: &'a Caller,
    under: &'a [Name],
    pub rows: hawser_site::View,
    pub list: ConflictList,
}

impl Node {
    /// Those at or under a path.
    pub(crate) async fn list_conflicts<'a>(
        &'a self,
        caller: &'a Caller,
        under: &'a [Name],
    ) -> Result<Visible<'a>, String> {
        self.select_conflicts(caller, under, |all, view| all.within(view, under)).await
    }

    /// Those that `select` picks, less all that the caller could not find by listing directories, from the path that they have `typed`.
    pub(crate) async fn select_conflicts<'a>(
        &'a self,
        caller: &'a Caller,
        typed: &'a [Name],
        select: impl FnOnce(&KeptConflicts, &View) -> ConflictList,
    ) -> Result<Visible<'a>, String> {
        self.fresh().await?;
        Ok(block_in_place(|| {
            let (rows, list) = self.conflicts.read(select);
            let list = list.in_folders(|folder| caller.may_find_through(&folder.rights, typed.len()));
            Visible { node: self, caller, under: typed, rows, list }
        }))
    }

    /// Those at or under a path in the directories that the caller could list, as this node knows them. It blocks.
    pub(crate) fn conflicts_to_count(&self, caller: &Caller, under: &[Name]) -> ConflictList {
        let (_, list) = self.conflicts.read(|all, view| all.within(view, under));
        list.in_folders(|folder| caller.may_find_through(&folder.rights, 0))
    }
}

impl Visible<'_> {
    /// It says where a skipped move was to go only if the caller could look there.
    pub fn conflict(&self, view: &View, kept: KeptConflict) -> Conflict {
        let may_see = |path: &Vec<Name>| crate::alarms::may_see(self.caller, view, path);
        let mut conflict = kept.conflict(view);
        Conflict { wanted: conflict.wanted.take().filter(may_see), ..conflict }
    }

    /// Lends `look` a view that suits a few hundred reports.
    pub fn look<T>(&self, look: impl FnOnce(&View) -> T) -> T {
        look(&View::new(&Remembered::new(&self.rows)).for_many_lookups())
    }

    /// Makes each page as it is asked for, and notes that the user has been shown it. That blocks.
    pub fn pages(&self) -> impl Iterator<Item = Vec<ConflictReport>> + Send {
        let rules = self.rows.tree().genesis().names;
        let mut listing = Some(self.node.listed_conflicts.begin(rules, self.caller.uid, self.under));
        let (mut rest, mut who) = (self.list.iter(), Who::default());
        std::iter::from_fn(move || {
            self.look(|view| {
                let page = Vec::from_iter(rest.by_ref().take(PER_PAGE).map(|it| self.conflict(view, it)));
                if page.is_empty() {
                    listing.take()?.end();
                    return None;
                }
                let shown = Vec::from_iter(page.iter().map(|it| (&it.path[..], digests(view, it))));
                listing.as_ref()?.note(shown.into_iter());
                Some(page.iter().map(|it| report(self.caller, view, it, &mut who)).collect())
            })
        })
    }
}
