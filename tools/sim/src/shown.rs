//! Everything that a site shows, read the way a program would. Reading it checks that it is a tree.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use hawser_model::{Body, Content, ContentId, Name, NameRules, Seen};
use hawser_tree::{At, Ino, Item, View};

use crate::check::{Checked, Promise::ValidTree, ensure};
use crate::history::Path;

/// Small, so that most listings take several pages.
const PAGE: usize = 3;

const CONFLICT_MARK: &str = " (conflict from ";

/// One shown file or directory.
#[derive(Clone, Debug)]
pub struct Node {
    /// Its name. The root has none.
    pub at: Option<At>,
    /// Its whole path.
    pub path: Path,
    /// What `stat` says.
    pub item: Item,
    /// The versions that show as this one thing.
    pub members: Vec<Seen>,
    /// Who saved those of them that the log has as saved over or deleted behind a closed directory, or with other readers than now.
    pub concealed: Vec<u32>,
}

/// What a site shows.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    /// Which names are the same.
    pub rules: NameRules,
    nodes: BTreeMap<Ino, Node>,
}

impl Tree {
    /// Walks all of `view`.
    pub fn read(view: &View) -> Checked<Self> {
        let mut tree = Self { rules: view.genesis().names, nodes: BTreeMap::new() };
        let root = view.stat(Ino::ROOT).map_err(|error| ValidTree.broken(format!("the root: {error}")))?;
        let mut unread = vec![Node {
            at: None,
            path: Path::new(),
            members: vec![root.seen],
            item: root,
            concealed: Vec::new(),
        }];
        while let Some(node) = unread.pop() {
            let (ino, path) = (node.item.ino, &node.path);
            ensure!(!tree.nodes.contains_key(&ino), ValidTree, "{path} is reached twice");
            ensure!(view.locate(ino) == node.at, ValidTree, "{path} is located at {:?}", view.locate(ino));
            ensure!(view.stat(ino).as_ref() == Ok(&node.item), ValidTree, "stat and lookup differ on {path}");
            if node.item.body.is_directory() {
                unread.extend(children(view, &node)?);
            }
            tree.nodes.insert(ino, node);
        }
        Ok(tree)
    }

    /// Every node, the root first.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values()
    }

    /// The node with an inode number.
    pub fn node(&self, ino: Ino) -> Option<&Node> {
        self.nodes.get(&ino)
    }

    /// What is in a directory.
    pub fn within(&self, dir: Ino) -> impl Iterator<Item = (&Name, &Node)> {
        self.nodes()
            .filter_map(move |node| node.at.as_ref().filter(|at| at.dir == dir).map(|at| (&at.name, node)))
    }

    /// What has a name.
    pub fn holder(&self, at: &At) -> Option<&Node> {
        self.within(at.dir).find(|(name, _)| self.rules.same(name, &at.name)).map(|(_, node)| node)
    }

    /// What is at a path.
    pub fn find(&self, path: &str) -> Option<&Node> {
        if path.is_empty() { self.node(Ino::ROOT) } else { self.holder(&self.resolve(path)?) }
    }

    /// The directory and the last name of a path, which need not exist itself.
    pub fn resolve(&self, path: &str) -> Option<At> {
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        let dir = self.find(parent)?.item.ino;
        let exact = Name::new(name).ok().map(|name| At { dir, name });
        if !name.contains(CONFLICT_MARK) || exact.as_ref().is_some_and(|at| self.holder(at).is_some()) {
            return exact;
        }
        let alike = self.within(dir).find(|(other, _)| untagged(&other.to_string()) == untagged(name));
        alike.and_then(|(_, node)| node.at.clone()).or(exact)
    }

    /// Whether anything holds `body`.
    pub fn holds(&self, body: &Body) -> bool {
        self.nodes().any(|node| node.item.body == *body)
    }

    /// Everything but the root as `dir/`, `file=text` or `link->target`, sorted, without conflict tags.
    pub fn listing(&self) -> Vec<String> {
        let named = self.nodes().filter(|node| node.at.is_some());
        let mut lines: Vec<_> = named.map(|node| untagged(&node.path) + &describe(&node.item.body)).collect();
        lines.sort();
        lines
    }
}

impl fmt::Display for Tree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines = self.nodes().skip(1).map(|node| node.path.clone() + &describe(&node.item.body));
        f.debug_list().entries(lines.collect::<BTreeSet<_>>()).finish()
    }
}

fn children(view: &View, parent: &Node) -> Checked<Vec<Node>> {
    let dir = parent.item.ino;
    let (mut nodes, mut keys, mut cursor) = (Vec::new(), BTreeSet::new(), None);
    loop {
        let page = view.list(dir, cursor.as_ref(), PAGE);
        let page = page.map_err(|error| ValidTree.broken(format!("listing {}: {error}", parent.path)))?;
        for listed in page.names {
            let path = join(&parent.path, &listed.name.to_string());
            let key = view.genesis().names.key(listed.name.as_bytes()).into_owned();
            ensure!(keys.insert(key), ValidTree, "{path} is listed twice");
            let item = view.lookup(dir, &listed.name);
            let item = item.map_err(|error| ValidTree.broken(format!("{path} is listed, but: {error}")))?;
            let agree = (item.ino, item.body.kind()) == (listed.ino, listed.kind);
            ensure!(agree, ValidTree, "list and lookup differ on {path}");
            let members =
                Vec::from_iter(view.members_of(item.ino).into_iter().flatten().map(|(seen, _)| seen));
            let versions = members.iter().filter_map(|seen| view.find(&view.object(seen.object)?, *seen));
            let concealed = versions.filter(|found| {
                found.version.concealed_by.iter().any(|barrier| Some(*barrier) != item.attrs.file_barrier())
                    || !found.version.confined_to.is_empty()
            });
            let concealed = concealed.map(|found| found.version.by.uid).collect();
            nodes.push(Node { at: Some(At { dir, name: listed.name }), path, item, members, concealed });
        }
        cursor = page.next;
        if cursor.is_none() {
            return Ok(nodes);
        }
    }
}

/// The path of `name` in `directory`.
pub fn join(directory: &str, name: &str) -> Path {
    if directory.is_empty() { name.to_owned() } else { format!("{directory}/{name}") }
}

/// `path` with only the site left in each conflict mark.
pub fn untagged(path: &str) -> String {
    let mut parts = path.split(CONFLICT_MARK);
    let mut plain = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let site = part.split([' ', ')']).next().unwrap_or_default();
        plain += &format!("{CONFLICT_MARK}{site}{}", part.find(')').map_or("", |end| &part[end..]));
    }
    plain
}

/// The content whose bytes are `text`. One that ends in `#` is padded to the size of a database's page.
pub fn content(text: &str) -> Content {
    let mut id = [0; 32];
    id[..text.len()].copy_from_slice(text.as_bytes());
    Content { id: ContentId(id), size: if text.ends_with('#') { 512 } else { text.len() as u64 } }
}

/// What follows a path in a listing.
pub fn describe(body: &Body) -> String {
    match body {
        Body::Directory => "/".to_owned(),
        Body::File(content) => format!("={}", String::from_utf8_lossy(&content.id.0).trim_end_matches('\0')),
        Body::Symlink(target) => format!("->{}", String::from_utf8_lossy(target)),
        Body::Special(_) => "|".to_owned(),
    }
}
