//! The console's list of conflicts: a page of those that match a search, their two versions, and settling many at once.

use std::collections::HashMap;

use hawser_model::{Added, Content, Name, holds_values};
use hawser_tree::{Conflict, ConflictKind, Item, Resolution, View};
use hawser_wan::Waiting;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::access::Caller;
use crate::conflicts::{Visible, choices, plan, report};
use crate::serve::Node;
use crate::status::spell;
use crate::who::Who;
use crate::{ConflictReport, Deed};

const PER_PAGE: usize = 100;
const MAX_EXCUSES: usize = 100;

/// How much of an attribute's value is shown.
const VALUE_BYTES: usize = 200;

const GONE: &str = "it has been settled, or has changed";

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Search {
    /// Words that must all be in its paths, its kind, or its authors' names and sites.
    search: String,
    /// How many matches come before the page.
    skip: usize,
    /// Whether to give the ids of all matches.
    ids: bool,
    /// A path, percent-encoded, that it must be at or beneath.
    #[serde(default, with = "Added::<7342>")]
    pub at: String,
    /// Whether to give the choices of all matches.
    #[serde(default, with = "Added::<7362>")]
    choices: bool,
}

#[derive(Default, Serialize)]
pub(super) struct Page {
    total: usize,
    first: Vec<Entry>,
    ids: Vec<String>,
    /// The path of each of those.
    #[serde(with = "Added::<7343>")]
    paths: Vec<String>,
    /// The [keys](keys_of) of each.
    #[serde(with = "Added::<7363>")]
    keys: Vec<Vec<String>>,
    /// The choices of each, if they were asked for.
    #[serde(with = "Added::<7364>")]
    choices: Vec<Vec<String>>,
}

#[derive(Serialize)]
struct Entry {
    #[serde(flatten)]
    conflict: ConflictReport,
    original: Option<Version>,
    copy: Option<Version>,
    #[serde(with = "Added::<7365>")]
    keys: Vec<String>,
    /// If the conflict is between values: those that the thing has.
    #[serde(with = "Added::<7366>")]
    values: Vec<AttributeValue>,
}

#[derive(PartialEq, Serialize)]
struct AttributeValue {
    name: String,
    /// Its first bytes, as text.
    start: String,
    is_whole: bool,
    size: usize,
}

#[derive(Serialize)]
struct Version {
    saved: Deed,
    /// Only a regular file has one.
    size: Option<u64>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Side {
    Original,
    Copy,
}

#[derive(Default, Serialize)]
pub(super) struct Settled {
    settled: usize,
    left_out: usize,
    excuses: Vec<String>,
}

impl Side {
    fn of(self, view: &View, conflict: &Conflict) -> Option<Item> {
        match self {
            Self::Original => view.lookup(conflict.dir, conflict.path.last()?).ok(),
            Self::Copy => view.stat(conflict.ino).ok().filter(|_| conflict.copy_path.is_some()),
        }
    }

    fn describe(self, view: &View, conflict: &Conflict, who: &mut Who) -> Option<Version> {
        let item = self.of(view, conflict)?;
        Some(Version {
            saved: who.deed(view, view.writer_of(item.ino)?),
            size: content_of(&item).map(|it| it.size),
        })
    }
}

fn content_of(item: &Item) -> Option<Content> {
    if let hawser_model::Body::File(content) = item.body { Some(content) } else { None }
}

/// What a conflict is known again by when its id has changed. Its place outlasts a save and the move of a directory
/// above it, its inode outlasts its own move, and its path outlasts a directory that is made anew.
fn keys_of(conflict: &Conflict) -> Vec<String> {
    let mut keys = vec![format!("/{}", spell(&conflict.path))];
    keys.extend(conflict.path.last().map(|name| format!("{}/{name}", conflict.dir.0)));
    keys.extend((!conflict.is_of_lost_file()).then(|| conflict.ino.0.to_string()));
    keys
}

fn values_of(view: &View, conflict: &Conflict) -> Vec<AttributeValue> {
    let item = (conflict.kind == ConflictKind::AttributeAttribute).then(|| view.stat(conflict.ino));
    let Some(Ok(Item { attrs, .. })) = item else { return Vec::new() };
    let describe = |(name, value): (&Vec<u8>, &Vec<u8>)| AttributeValue {
        name: String::from_utf8_lossy(name).into_owned(),
        start: String::from_utf8_lossy(&value[..value.len().min(VALUE_BYTES)]).into_owned(),
        is_whole: value.len() <= VALUE_BYTES,
        size: value.len(),
    };
    attrs.xattrs.iter().filter(|(name, _)| holds_values(name)).map(describe).collect()
}

/// Case, how an accent is encoded, and which way a slash leans do not matter to a search.
fn folded(text: &str) -> String {
    String::from_utf8_lossy(&hawser_model::NameRules::Windows.key(text.as_bytes())).replace('\\', "/")
}

/// Its kind, and every path and person that its entry names, in the page's spelling.
fn words_of(view: &View, conflict: &Conflict, who: &mut Who) -> String {
    let paths = [&conflict.path].into_iter().chain(&conflict.copy_path).chain(&conflict.wanted);
    let mut words = Vec::from_iter(paths.map(|path| format!("/{}", spell(path))));
    let sides = [Side::Original, Side::Copy].map(|side| side.describe(view, conflict, who));
    let deeds =
        sides.into_iter().flatten().map(|it| it.saved).chain([who.deed(view, view.author_of(conflict))]);
    let person = |it: Deed| format!("{} at {}", it.user.unwrap_or(format!("user {}", it.uid)), it.site);
    words.extend(deeds.map(person).chain([conflict.kind.as_str().to_owned()]));
    folded(&words.join(" "))
}

/// An id is short, so one that two conflicts share names neither.
fn by_id(conflicts: &Visible) -> HashMap<String, Option<Conflict>> {
    let (view, mut all) = (conflicts.rows.tree(), HashMap::new());
    for kept in conflicts.list.iter() {
        all.entry(kept.id().to_string())
            .and_modify(|other| *other = None)
            .or_insert(Some(kept.conflict(&view)));
    }
    all
}

fn entry(view: &View, conflict: &Conflict, who: &mut Who) -> Entry {
    Entry {
        conflict: report(&Caller::ROOT, view, conflict, who),
        original: Side::Original.describe(view, conflict, who),
        copy: Side::Copy.describe(view, conflict, who),
        keys: keys_of(conflict),
        values: values_of(view, conflict),
    }
}

impl Node {
    pub(super) async fn search_conflicts(
        &self,
        at: &[Name],
        Search { search, skip, ids, choices: with_choices, .. }: Search,
    ) -> Result<Page, String> {
        let root = Caller::ROOT;
        let all = self.list_conflicts(&root, at).await?;
        Ok(block_in_place(|| {
            let (view, mut who, search) =
                (all.rows.tree().for_many_lookups(), Who::default(), folded(&search));
            let (mut page, is_plain) = (Page::default(), search.trim().is_empty());
            let wanted = skip..skip.saturating_add(PER_PAGE);
            for kept in all.list.iter().take(if is_plain && !ids { wanted.end } else { usize::MAX }) {
                if !is_plain {
                    let words = words_of(&view, &kept.conflict(&view), &mut who);
                    if !search.split_whitespace().all(|word| words.contains(word)) {
                        continue;
                    }
                }
                if wanted.contains(&page.total) {
                    page.first.push(entry(&view, &kept.conflict(&view), &mut who));
                }
                page.total += 1;
                if ids {
                    let conflict = kept.conflict(&view);
                    page.ids.push(kept.id().to_string());
                    page.paths.push(spell(&conflict.path));
                    page.keys.push(keys_of(&conflict));
                    page.choices.extend(with_choices.then(|| choices(&root, &view, &conflict)));
                }
            }
            Page { total: if is_plain { all.list.count() as usize } else { page.total }, ..page }
        }))
    }

    pub(super) async fn conflicting_content(&self, id: &str, side: Side) -> Result<Content, String> {
        let root = Caller::ROOT;
        let named = self.conflicts_with_ids(&root, &[id.to_owned()]).await?;
        let item = block_in_place(|| side.of(&named.rows.tree(), &by_id(&named).remove(id)??)).ok_or(GONE)?;
        Ok(content_of(&item).ok_or("that is not a regular file")?)
    }

    /// Each is settled only if it is still as its id says.
    pub(super) async fn resolve_all(
        &self,
        ids: &[String],
        how: &Resolution,
        progress: &watch::Sender<Waiting>,
    ) -> Result<Settled, String> {
        let (root, mut report) = (Caller::ROOT, Settled::default());
        let named = self.conflicts_with_ids(&root, ids).await?;
        let mut all = block_in_place(move || by_id(&named));
        for (done, wanted) in ids.iter().enumerate() {
            progress.send_replace(Waiting::Nodes(format!("the conflicts: {done} of {} done", ids.len())));
            let conflict = all.remove(wanted).flatten();
            let planned = block_in_place(|| {
                let rows = self.site.view();
                let conflict = conflict
                    .as_ref()
                    .filter(|it| rows.tree().conflict_id(it).to_string() == *wanted)
                    .ok_or(GONE)?;
                plan(&Caller::ROOT, &rows.tree(), conflict, how)
            });
            match async { self.carry_out(&Caller::ROOT, planned?).await }.await {
                Ok(()) => report.settled += 1,
                Err(why) => {
                    let name = conflict.map_or_else(|| wanted.clone(), |it| spell(&it.path));
                    report.left_out += 1;
                    report.excuses.push(format!("{name}: {}", why.lines().next().unwrap_or_default()));
                    report.excuses.truncate(MAX_EXCUSES);
                }
            }
        }
        Ok(report)
    }
}
