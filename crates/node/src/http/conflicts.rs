//! The console's list of conflicts: a page of those that match a search, their two versions, and settling many at once.

use std::collections::HashMap;

use hawser_model::{Added, Content, Name, holds_values};
use hawser_tree::{Conflict, ConflictKind, Item, Resolution, View};
use hawser_wan::Waiting;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::access::Caller;
use crate::conflicts::{choices, id, is_within, plan, report};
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

#[derive(Serialize)]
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
fn by_id(view: &View) -> HashMap<String, Option<Conflict>> {
    let mut all = HashMap::new();
    for conflict in view.conflicts() {
        all.entry(id(view, &conflict)).and_modify(|other| *other = None).or_insert(Some(conflict));
    }
    all
}

impl Node {
    pub(super) async fn search_conflicts(
        &self,
        at: &[Name],
        Search { search, skip, ids, choices: with_choices, .. }: Search,
    ) -> Result<Page, String> {
        let rows = self.fresh().await?;
        Ok(block_in_place(|| {
            let (view, mut who, search) = (rows.tree(), Who::default(), folded(&search));
            let mut found = view.conflicts();
            found.retain(|conflict| is_within(&view, conflict, at));
            if !search.is_empty() {
                found.retain(|conflict| {
                    let words = words_of(&view, conflict, &mut who);
                    search.split_whitespace().all(|word| words.contains(word))
                });
            }
            let entry = |conflict| Entry {
                conflict: report(&Caller::ROOT, &view, conflict, &mut who),
                original: Side::Original.describe(&view, conflict, &mut who),
                copy: Side::Copy.describe(&view, conflict, &mut who),
                keys: keys_of(conflict),
                values: values_of(&view, conflict),
            };
            let all = || found.iter().filter(|_| ids);
            Page {
                total: found.len(),
                first: found.iter().skip(skip).take(PER_PAGE).map(entry).collect(),
                ids: all().map(|conflict| id(&view, conflict)).collect(),
                paths: all().map(|conflict| spell(&conflict.path)).collect(),
                keys: all().map(keys_of).collect(),
                choices: all().filter(|_| with_choices).map(|it| choices(&Caller::ROOT, &view, it)).collect(),
            }
        }))
    }

    pub(super) async fn conflicting_content(&self, id: &str, side: Side) -> Result<Content, String> {
        let rows = self.fresh().await?;
        let item = block_in_place(|| side.of(&rows.tree(), &by_id(&rows.tree()).remove(id)??)).ok_or(GONE)?;
        Ok(content_of(&item).ok_or("that is not a regular file")?)
    }

    /// Each is settled only if it is still as its id says.
    pub(super) async fn resolve_all(
        &self,
        ids: &[String],
        how: &Resolution,
        progress: &watch::Sender<Waiting>,
    ) -> Result<Settled, String> {
        let (rows, mut report) = (self.fresh().await?, Settled::default());
        let mut all = block_in_place(move || by_id(&rows.tree()));
        for (done, wanted) in ids.iter().enumerate() {
            progress.send_replace(Waiting::Nodes(format!("the conflicts: {done} of {} done", ids.len())));
            let conflict = all.remove(wanted).flatten();
            let planned = block_in_place(|| {
                let rows = self.site.view();
                let conflict = conflict.as_ref().filter(|it| id(&rows.tree(), it) == *wanted).ok_or(GONE)?;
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
