use std::collections::BTreeSet;
use std::ops::Deref;

use hawser_fs::{Access, Caller, Edit, FileSystem, HandleId, Metadata};
use hawser_site::testing::Group;
use hawser_tree::Ino;

pub const USER: Caller = Caller { uid: 1000, gid: 100, umask: 0, thread: 0 };
pub const READ: Access = Access {
    read: true,
    write: false,
    append: false,
    truncate: false,
    no_follow: false,
    execute: false,
    drop_set_id: false,
    by_descriptor: false,
};
pub const UPDATE: Access = Access { write: true, ..READ };
pub const REWRITE: Access = Access { read: false, truncate: true, ..UPDATE };
pub const APPEND: Access = Access { read: false, append: true, ..UPDATE };
/// The lock owner of a process that takes no locks.
pub const NOBODY: u64 = 0;

/// One node's file system, with shorthand for files in the root directory.
#[derive(Clone)]
pub struct Node {
    fs: FileSystem,
}

pub async fn site<const NODES: usize>() -> (Group, [Node; NODES]) {
    let group = Group::start(NODES).await;
    let nodes = std::array::from_fn(|index| Node::of(&group, index));
    for node in &nodes {
        node.metadata(Ino::ROOT).await.unwrap();
    }
    (group, nodes)
}

impl Deref for Node {
    type Target = FileSystem;

    fn deref(&self) -> &FileSystem {
        &self.fs
    }
}

impl Node {
    pub fn of(group: &Group, index: usize) -> Self {
        Self { fs: FileSystem::new(group.site(index)) }
    }

    pub async fn stat(&self, name: &str) -> Metadata {
        self.lookup(Ino::ROOT, name.as_bytes()).await.unwrap()
    }

    /// In order, and without the dots.
    pub async fn names(&self) -> Vec<String> {
        let listing = self.read_dir(USER, self.open_dir(Ino::ROOT), 0).await.unwrap();
        let names = listing.items().skip(2).map(|(_, item)| String::from_utf8(item.name.clone()).unwrap());
        names.collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub async fn open_name(&self, name: &str, access: Access) -> HandleId {
        self.open(USER, self.stat(name).await.ino, access).await.unwrap().handle
    }

    pub async fn write(&self, handle: HandleId, offset: u64, data: impl AsRef<[u8]>) {
        self.edit(handle, Edit::Write { offset, data: data.as_ref().to_vec().into() }, false).await.unwrap()
    }

    pub async fn append(&self, handle: HandleId, data: &str) {
        self.edit(handle, Edit::Append(data.to_owned().into()), false).await.unwrap()
    }

    pub async fn text(&self, handle: HandleId) -> String {
        String::from_utf8(self.read(handle, 0, 1 << 20).await.unwrap().into()).unwrap()
    }

    pub async fn finish(&self, handle: HandleId) {
        self.close(handle, NOBODY).await.unwrap();
        self.release(handle).await.unwrap();
    }

    pub async fn put(&self, name: &str, text: &str) -> Ino {
        let opened = self.create(USER, Ino::ROOT, name.as_bytes(), 0o644, REWRITE).await.unwrap();
        self.write(opened.handle, 0, text).await;
        self.finish(opened.handle).await;
        opened.metadata.ino
    }

    /// What all the files hold, in the order of their names.
    pub async fn texts(&self) -> Vec<String> {
        let mut texts = Vec::new();
        for name in self.names().await {
            texts.push(self.get(&name).await);
        }
        texts
    }

    pub async fn get(&self, name: &str) -> String {
        let handle = self.open_name(name, READ).await;
        let text = self.text(handle).await;
        self.finish(handle).await;
        text
    }
}
