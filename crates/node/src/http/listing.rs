//! One page of a directory, with each name's state. Its cost does not depend on the size of the directory or the tree.

use std::collections::HashMap;

use hawser_model::{Added, Kind, MAX_NAME_BYTES, Name};
use hawser_tree::{Cursor, Listed};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use serde::Serialize;
use tokio::task::block_in_place;

use crate::access::{Caller, PathError};
use crate::beneath::all_committed;
use crate::history::kind_of;
use crate::serve::Node;
use crate::status::spell;
use crate::who::site_name;
use crate::{State, Unfinished};

const NAMES_PER_PAGE: usize = 100;

#[derive(Serialize)]
pub(super) struct Listing {
    items: Vec<Item>,
    /// The query that asks for the next page.
    next: Option<String>,
    /// How many files are on their way, here or beneath. A new one is no item yet. `None` if that is not known.
    #[serde(with = "Added::<7341>")]
    incoming_files: Option<u64>,
}

#[derive(Serialize)]
struct Item {
    name: String,
    /// Its very bytes, percent-encoded.
    key: String,
    kind: &'static str,
    size: u64,
    modified: String,
    site: String,
    state: State,
    /// As in [`crate::PathReport`].
    all_committed: Option<bool>,
    incoming: bool,
    conflict: bool,
    damaged: bool,
    beneath: Option<Unfinished>,
}

pub(super) fn encode(bytes: &[u8]) -> String {
    percent_encode(bytes, NON_ALPHANUMERIC).to_string()
}

fn just_before(Cursor(key): Cursor) -> Option<Cursor> {
    let (last, start) = key.split_last()?;
    Some(Cursor([start, &[last.checked_sub(1)?], &[u8::MAX; MAX_NAME_BYTES]].concat()))
}

impl Node {
    /// The names that sort after `from`, and that itself if it `is_included`.
    pub(super) async fn listing(
        &self,
        path: &[Name],
        from: &[u8],
        is_included: bool,
    ) -> Result<Listing, String> {
        let ((unsaved, silent), rows) = (self.unsaved_and_silent().await, self.fresh().await?);
        let list = || {
            let view = rows.tree();
            let dir = Caller::ROOT.resolve(&view, path)?;
            let after = (!from.is_empty()).then(|| Cursor(view.genesis().names.key(from).into_owned()));
            let after = if is_included { after.and_then(just_before) } else { after };
            let page = view.list(dir, after.as_ref(), NAMES_PER_PAGE)?;
            let beneath = self.beneath(&Caller::ROOT, &rows, &unsaved, dir);
            let names_all = beneath.as_ref().is_some_and(|it| {
                it.complete
                    && it.total.tentative == it.children.iter().map(|it| it.unfinished.tentative).sum::<u64>()
            });
            let counted = beneath.as_ref().filter(|it| it.complete || it.total.incoming_files > 0);
            let incoming_files = counted.map(|it| it.total.incoming_files);
            let children = beneath.into_iter().flat_map(|beneath| beneath.children);
            let unfinished: HashMap<_, _> = children.map(|child| (child.name, child.unfinished)).collect();
            let damaged =
                self.site.damaged_paths().filter_map(|file| file.strip_prefix(path)?.first().cloned());
            let damaged = std::collections::BTreeSet::from_iter(damaged);
            let describe = |Listed { name, ino, kind }: Listed| {
                let item = view.stat(ino)?;
                let is_committed = rows.is_committed(ino)? && !unsaved.contains(&ino);
                let is_settled = is_committed && !rows.log().has_tentative_attrs(ino)?;
                let beneath = unfinished.get(&name.to_string()).copied().filter(|_| kind == Kind::Directory);
                let is_complete = silent.is_empty() && (names_all || kind != Kind::Directory);
                let state = State::of(&rows, is_committed, unsaved.contains(&ino));
                Ok(Item {
                    key: encode(name.as_bytes()),
                    kind: kind_of(&item.body),
                    size: item.body.bytes_apart().map_or(0, |content| content.size),
                    modified: item.mtime.to_string(),
                    site: site_name(&view, item.author),
                    state,
                    incoming: view.is_incoming(ino),
                    conflict: view.has_conflict(ino),
                    damaged: damaged.contains(&name),
                    all_committed: all_committed(is_settled, beneath, is_complete)
                        .filter(|_| state != State::Unknown),
                    beneath,
                    name: name.to_string(),
                })
            };
            let items = page.names.into_iter().map(describe).collect::<Result<_, PathError>>()?;
            Ok::<_, PathError>(Listing { items, incoming_files, next: page.next.map(|next| encode(&next.0)) })
        };
        block_in_place(list).map_err(|error| format!("{}: {error}", spell(path)))
    }
}
