//! What a command means to leave in the tree, and how the tree differs from that.
//!
//! Invariant: this knows nothing of the calls that were made. So a fault in making them cannot hide here too.

use hawser_model::{Attrs, Body, Time};

use crate::{At, Imported, Ino, Item, View};

/// How one file or directory is to be. What is `None` may be anything.
#[derive(Clone, Debug, Default)]
pub struct Target {
    /// Where.
    pub at: Option<At>,
    /// Its kind and bytes.
    pub body: Option<Body>,
    /// Its owner, rights and extended attributes.
    pub attrs: Option<Attrs>,
    /// Its modification time.
    pub mtime: Option<Time>,
}

impl Target {
    /// Exactly `thing`, in `dir`. A directory's time changes as it is filled.
    pub fn exactly(dir: Ino, Imported { name, body, mtime, attrs }: Imported) -> Self {
        let mtime = (!body.is_directory()).then_some(mtime);
        Self { at: Some(At { dir, name }), body: Some(body), attrs: Some(attrs), mtime }
    }
}

impl View<'_> {
    /// How `subject`, or else what is at the target's place, differs from `target`, in words.
    pub fn difference_from(&self, target: &Target, subject: Option<Ino>) -> Option<String> {
        let found = match (subject, &target.at) {
            (Some(ino), _) => self.stat(ino).ok().filter(|_| ino == Ino::ROOT || self.locate(ino).is_some()),
            (None, at) => at.as_ref().and_then(|at| self.lookup(at.dir, &at.name).ok()),
        };
        let Some(item) = found else { return Some("it is not there".into()) };
        let differences = self.differences(target, &item);
        (!differences.is_empty()).then(|| format!("it has {}", differences.join(", ")))
    }

    fn differences(&self, Target { at, body, attrs, mtime }: &Target, item: &Item) -> Vec<&'static str> {
        let is_elsewhere = |at: &At| self.locate(item.ino).is_some_and(|now| now != *at);
        let shown = item.attrs.clone().without_membership();
        let attrs = attrs.clone().map(Attrs::without_membership);
        let other =
            |differs: fn(&Attrs, &Attrs) -> bool| attrs.as_ref().is_some_and(|it| differs(it, &shown));
        let checks = [
            (at.as_ref().is_some_and(is_elsewhere), "another name"),
            (body.as_ref().is_some_and(|it| *it != item.body), "other content"),
            (other(|a, b| (a.uid, a.gid) != (b.uid, b.gid)), "another owner or group"),
            (other(|a, b| a.mode != b.mode), "another mode"),
            (other(|a, b| a.xattrs != b.xattrs), "other extended attributes"),
            (mtime.is_some_and(|it| it != item.mtime), "another date"),
        ];
        checks.into_iter().filter_map(|(differs, words)| differs.then_some(words)).collect()
    }
}
