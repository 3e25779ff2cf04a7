//! Who writes where. What a path may show depends on that, so clients and checks share this map.
//!
//! | Under `check/` | Written by | So that |
//! |---|---|---|
//! | `own/SITE/N-K/plan.dwg` | one process | its versions have one order, and any conflict is needless |
//! | `own/SITE/board/plan.dwg`, `log`, `ledger`, `claims/` | every node of one site | the nodes must agree |
//! | `own/SITE/dials/N-KIND` | one process | its changes of names and attributes have one order |
//! | `own/SITE/books/` | that site, with SQLite | every commit must stay, whoever reads |
//! | `own/SITE/logs/N` | one process, which never syncs | its lines have one order |
//! | `archive/NODE/plan.dwg` | one process, which restores old versions | it must show what was restored |
//! | `disputed/K/plan.dwg` | one process at each site, which settles conflicts | each says what it discarded |
//! | `disputed/locked-K/plan.dwg` | whoever holds its lock, at each site | versions arrive under locks |
//! | `homes/` | several users | nobody ever opens a secret up |
//! | `fuzz/` | everyone, with any call | only errors, waits and sameness are judged |
//! | `shared/K/plan.dwg` | one editor at each site | each save names the version that its author saw |
//! | `tree/` | everyone | moves, deletes and names collide |
//! | `notes/SITE/` | that site, in a run's finale | no save depends on another |
//! | `hoard/` | whoever is to fill a disk | |

use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The directory of the mount under which everything happens. Recorded paths start below it.
pub const ROOT: &str = "check";
/// Where Hawser puts a save that has no other place, as seen from [`ROOT`].
pub const RECOVERED: &str = "../Recovered";
/// What Hawser adds to the name of a conflict copy begins so.
const CONFLICT: &str = " (conflict from ";
const UNFINISHED: &str = " (unfinished from ";
/// Holds the [`Fleet`], so that a client need only be told which node it is on.
pub const FLEET_FILE: &str = "fleet.json";
/// How many documents each node has to itself. The first is large.
pub const OWN_DOCUMENTS: usize = 3;
/// How many documents all sites edit.
pub const SHARED_DOCUMENTS: usize = 12;

/// How many documents have their conflicts settled.
pub const DISPUTED_DOCUMENTS: usize = 3;
/// How many documents are edited under a lock.
pub const LOCKED_DOCUMENTS: usize = 2;
/// The users who keep secrets. Each has a group of the same number.
pub const TENANTS: [u32; 2] = [7001, 7002];
/// A user who has none, and whose files anybody may read.
pub const VISITOR: u32 = 7003;
/// Where any user may make, replace and move things.
pub const COMMON: &str = "homes/common";
/// Where Hawser puts a directory that two users have each taken to a private place.
pub const QUARANTINE: &str = "../Quarantine";

/// The sites, the primary first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fleet(pub Vec<SitePlan>);

/// One site. Its nodes are called `NAME-1`, `NAME-2` and so on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SitePlan {
    /// Its name.
    pub name: String,
    /// How many nodes it has.
    pub nodes: usize,
}

impl FromStr for SitePlan {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parsed = text.split_once('=').and_then(|(name, nodes)| Some((name, nodes.parse().ok()?)));
        match parsed {
            Some((name, nodes)) if nodes > 0 => Ok(Self { name: name.into(), nodes }),
            _ => Err("give a site as NAME=NODES, such as bergen=3".into()),
        }
    }
}

impl SitePlan {
    /// The names of its nodes.
    pub fn node_names(&self) -> Vec<String> {
        (1..=self.nodes).map(|number| format!("{}-{number}", self.name)).collect()
    }
}

impl Fleet {
    /// The site that commits at first.
    pub fn primary(&self) -> &str {
        self.0.first().map_or("", |site| &site.name)
    }

    /// How many nodes a site has.
    pub fn size_of(&self, site: &str) -> usize {
        self.0.iter().find(|plan| plan.name == site).map_or(1, |plan| plan.nodes)
    }

    /// The names of all nodes.
    pub fn nodes(&self) -> Vec<String> {
        self.0.iter().flat_map(SitePlan::node_names).collect()
    }

    /// Every document that only one site writes.
    pub fn owned_documents(&self) -> Vec<String> {
        let own = |node: String| (0..OWN_DOCUMENTS).map(move |index| own_document(&node, index));
        self.nodes().into_iter().flat_map(own).chain(self.0.iter().map(|site| board(&site.name))).collect()
    }
}

/// The site of a node called `SITE-N`.
pub fn site_of(node: &str) -> &str {
    node.rsplit_once('-').map_or(node, |(site, _)| site)
}

/// A node's place in its site, from 0.
pub fn index_of(node: &str) -> usize {
    node.rsplit_once('-').and_then(|(_, number)| number.parse::<usize>().ok()?.checked_sub(1)).unwrap_or(0)
}

/// A document that one editor has to itself.
pub fn own_document(node: &str, index: usize) -> String {
    format!("own/{}/{}-{index}/plan.dwg", site_of(node), index_of(node) + 1)
}

/// A document that every node of the site replaces.
pub fn board(site: &str) -> String {
    format!("own/{site}/board/plan.dwg")
}

/// A document that every site edits.
pub fn shared_document(index: usize) -> String {
    format!("shared/{index}/plan.dwg")
}

/// A document that every site edits, and whose conflicts every site settles.
pub fn disputed_document(index: usize) -> String {
    format!("disputed/{index}/plan.dwg")
}

/// A document that every node edits, under a lock.
pub fn locked_document(index: usize) -> String {
    format!("disputed/locked-{index}/plan.dwg")
}

/// A document whose old versions one node restores.
pub fn archive(node: &str) -> String {
    format!("archive/{node}/plan.dwg")
}

/// A file that one node appends to, and keeps open.
pub fn open_log(node: &str) -> String {
    format!("own/{}/logs/{}", site_of(node), index_of(node) + 1)
}

/// Whether this is an [`open_log`].
pub fn is_open_log(path: &str) -> bool {
    matches!(Area::of(path), Area::Own(_)) && parent_of(path).ends_with("/logs") && !is_conflict_copy(path)
}

/// The directory that only this user may enter.
pub fn home(user: u32) -> String {
    format!("homes/{user}")
}

/// Where a site saves files that nobody changes afterwards.
pub fn notes(site: &str) -> String {
    format!("notes/{site}")
}

/// Whether this is one of the [`notes`], or their directory.
pub fn is_note(path: &str) -> bool {
    path.starts_with("notes/")
}

/// Something that the nodes of one site add to, and never take from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Collection {
    /// Lines written with `O_APPEND`.
    Log,
    /// Lines written under a lock, at the offset where the writer found the end.
    Ledger,
    /// Files made with `O_EXCL`.
    Claims,
    /// Rows of an SQLite database with a rollback journal.
    Rollback,
    /// Rows of one with a write-ahead log. Only a site's first node adds to it.
    Wal,
}

impl Collection {
    /// Each of them.
    pub const ALL: [Self; 5] = [Self::Log, Self::Ledger, Self::Claims, Self::Rollback, Self::Wal];
    /// Those that are no databases.
    pub const PLAIN: [Self; 3] = [Self::Log, Self::Ledger, Self::Claims];

    /// Whether SQLite keeps it.
    pub fn is_database(self) -> bool {
        !Self::PLAIN.contains(&self)
    }

    /// Where a site keeps it.
    pub fn path(self, site: &str) -> String {
        let name = format!("{self:?}").to_lowercase();
        if self.is_database() {
            format!("own/{site}/books/{name}/rows.db")
        } else {
            format!("own/{site}/{name}")
        }
    }

    /// The one at this path.
    pub fn at(path: &str) -> Option<Self> {
        let Area::Own(site) = Area::of(path) else { return None };
        Self::ALL.into_iter().find(|collection| collection.path(site) == path)
    }
}

/// A number that is kept in a name or an attribute. One node changes it, and it begins as 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dial {
    /// The name of the only file in a directory.
    Name,
    /// The name of the only directory in a directory. It holds a file.
    Folder,
    /// The name of an empty directory, which is made before its predecessor is removed.
    Stock,
    /// The target of a symbolic link, which is replaced by a rename.
    Link,
    /// A file's owner.
    Owner,
    /// A file's modification time.
    Time,
    /// A file's extended attribute.
    Attribute,
}

impl Dial {
    /// Each of them.
    pub const ALL: [Self; 7] =
        [Self::Name, Self::Folder, Self::Stock, Self::Link, Self::Owner, Self::Time, Self::Attribute];

    /// Where a node keeps it.
    pub fn path(self, node: &str) -> String {
        format!("own/{}/dials/{}{}", site_of(node), index_of(node) + 1, self.suffix())
    }

    /// The one at this path.
    pub fn at(path: &str) -> Option<Self> {
        Self::around(path).filter(|&(dial, _)| dial == path)?;
        Self::ALL.into_iter().find(|dial| path.ends_with(&dial.suffix()))
    }

    /// The path of the dial that this path leads to or through, and the number that comes next in it.
    pub fn around(path: &str) -> Option<(&str, Option<u64>)> {
        let (_, below) = path.strip_prefix("own/")?.split_once("/dials/")?;
        let mut names = below.split('/');
        let end = path.len() - below.len() + names.next()?.len();
        Some((&path[..end], names.next().and_then(|name| name.parse().ok())))
    }

    fn suffix(self) -> String {
        format!("-{self:?}").to_lowercase()
    }
}

/// Which part of the layout a path is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Area<'a> {
    /// Only this site writes there.
    Own(&'a str),
    /// Documents that all sites edit.
    Shared,
    /// Anything goes.
    Tree,
    /// Documents that all sites edit, while they settle conflicts or hold locks.
    Disputed,
    /// Documents whose old versions are restored.
    Archive,
    /// Several users' files.
    Homes,
    /// The fuzzers'.
    Fuzz,
    /// Notes, the hoard, and the top of the layout.
    Other,
}

impl<'a> Area<'a> {
    /// The area of a path.
    pub fn of(path: &'a str) -> Self {
        let mut parts = path.split('/');
        match (parts.next(), parts.next()) {
            (Some("own"), Some(site)) => Self::Own(site),
            (Some("shared"), _) => Self::Shared,
            (Some("tree"), _) => Self::Tree,
            (Some("disputed"), _) => Self::Disputed,
            (Some("archive"), _) => Self::Archive,
            (Some("homes"), _) => Self::Homes,
            (Some("fuzz"), _) => Self::Fuzz,
            _ => Self::Other,
        }
    }
}

/// The last part of a path.
pub fn name_of(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

/// All but the last part of a path.
pub fn parent_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

/// A name for a file in `tree/` that no other has. It keeps it wherever it is moved.
pub fn unique_name(number: u32) -> String {
    format!("f{number:08x}.txt")
}

/// The number in a [`unique_name`], or in the name of its conflict copy.
pub fn unique_number(path: &str) -> Option<u32> {
    u32::from_str_radix(name_of(path).strip_prefix('f')?.get(..8)?, 16).ok()
}

/// What all versions of one file have in common, whatever they are called now: a document's
/// directory, the path of a dial or a log, or a unique name. Files in `tree/` whose names may clash count as one.
pub fn file_key(path: &str) -> &str {
    match Area::of(path) {
        _ if let Some((dial, _)) = Dial::around(path) => before_conflict(dial),
        _ if is_open_log(before_conflict(path)) => before_conflict(path),
        Area::Own(_) | Area::Shared | Area::Disputed | Area::Archive => parent_of(path),
        Area::Tree if unique_number(path).is_some() => &name_of(path)[..9],
        Area::Tree => "tree",
        Area::Homes | Area::Fuzz | Area::Other => path,
    }
}

fn before_conflict(path: &str) -> &str {
    path.split_once(CONFLICT).map_or(path, |(name, _)| name)
}

/// Whether Hawser gave this name to a new file that no program has finished.
pub fn is_marked_unfinished(path: &str) -> bool {
    name_of(path).contains(UNFINISHED)
}

/// Whether Hawser gave this name to a conflict copy.
pub fn is_conflict_copy(path: &str) -> bool {
    name_of(path).contains(CONFLICT)
}
