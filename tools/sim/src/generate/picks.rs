//! Draws the parts of a step: who takes it, where, and on which of the things that the site shows.

use hawser_model::Kind;
use hawser_tree::Resolution;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::mixes::HIDEOUTS;
use super::{Generator, USERS};
use crate::history::{Act, PRIMARY, Path, SiteIndex, Text, User};
use crate::programs::Program;
use crate::shown::{Node, Tree, join};
use crate::world::World;

impl Generator {
    pub(super) fn user(&mut self) -> User {
        self.first_user + self.rng.random_range(0..USERS)
    }

    pub(super) fn hideout(&mut self) -> &'static str {
        HIDEOUTS.choose(&mut self.rng).expect("not empty").0
    }

    /// In a large fleet a few sites do most of the work, or they would seldom touch the same thing.
    pub(super) fn site(&mut self) -> SiteIndex {
        let among = if self.rng.random() { self.setup.sites } else { self.setup.sites.min(5) };
        self.rng.random_range(0..among)
    }

    pub(super) fn peer(&mut self, site: SiteIndex) -> SiteIndex {
        if self.primary_away && site == PRIMARY {
            return site;
        }
        loop {
            let peer = self.site();
            if peer != site && !(self.primary_away && peer == PRIMARY) {
                return peer;
            }
        }
    }

    pub(super) fn linked(&mut self, world: &World, site: SiteIndex) -> SiteIndex {
        let away = |end: SiteIndex| self.primary_away && end == PRIMARY;
        let peers: Vec<_> = world.peers(site).filter(|peer| !away(site) && !away(*peer)).collect();
        peers.choose(&mut self.rng).copied().unwrap_or(site)
    }

    pub(super) fn text(&mut self) -> Text {
        self.saves += 1;
        match self.rng.random_bool(self.twins) {
            true => (*["", "same", "same", "twin"].choose(&mut self.rng).expect("not empty")).to_owned(),
            false => format!("v{}", self.saves),
        }
    }

    pub(super) fn program(&mut self) -> Program {
        *Program::ALL.choose(&mut self.rng).expect("not empty")
    }

    pub(super) fn resolution(&mut self, world: &World, site: SiteIndex) -> Option<Act> {
        if self.writer.is_some() || !self.rng.random_bool(self.tidy) {
            return None;
        }
        let view = world.view(site);
        let Some(path) = self.pick(world.shown(site), |node| view.has_conflict(node.item.ino)) else {
            return view.lasting_unread().next().map(|_| Act::DismissUnread);
        };
        Some(Act::Resolve(path, self.rng.random_range(0..Resolution::ALL.len())))
    }

    pub(super) fn editor(&mut self, world: &World, site: SiteIndex) -> Vec<Act> {
        let (file, program) = (self.file(world, site), self.program());
        [vec![Act::Load(file.clone())], program.save(&file, &self.text()), program.save(&file, &self.text())]
            .concat()
    }

    /// One file makes way for another, whose name is then left empty, or taken by the first or by a new file.
    pub(super) fn renumbering(&mut self, world: &World, site: SiteIndex) -> Vec<Act> {
        let (one, two, spare) = (self.file(world, site), self.file(world, site), self.place(world, site));
        let last = match self.rng.random_range(0..4) {
            0 => Act::Rename(spare.clone(), one.clone()),
            1 => Act::Write(one.clone(), self.text()),
            2 => Act::Swap(spare.clone(), two.clone()),
            _ => Act::Release,
        };
        vec![Act::Rename(two.clone(), spare), Act::Rename(one, two), last]
    }

    pub(super) fn attribute(&mut self, world: &World, site: SiteIndex) -> Act {
        let path = if self.rng.random_ratio(1, 20) { Path::new() } else { self.anything(world, site) };
        let value = self.rng.random::<bool>().then(|| self.rng.random_range(0..2).to_string());
        match self.rng.random_range(0..6) {
            0 | 1 => Act::Chmod(path, *[0o644, 0o755, 0o700].choose(&mut self.rng).expect("not empty")),
            2 => Act::Chown(path, self.rng.random_range(0..2)),
            3 => Act::Touch(path, self.rng.random_range(-5..1_000_000)),
            4 => Act::Xattr(path, "security.NTACL".into(), value),
            _ => Act::Xattr(path, "user.note".into(), value),
        }
    }

    /// A name in a directory, free or not. Now and then it is one that a conflict copy has somewhere.
    pub(super) fn place(&mut self, world: &World, site: SiteIndex) -> Path {
        if self.rng.random_ratio(1, 12) {
            let elsewhere = self.site();
            if let Some(copy) = self.pick(world.shown(elsewhere), |node| node.item.is_copy) {
                return copy;
            }
        }
        let deep = self.rng.random_ratio(3, 4);
        let directory = self.pick(world.shown(site), |node| deep && node.item.body.is_directory());
        join(&directory.unwrap_or_default(), self.names.choose(&mut self.rng).expect("not empty"))
    }

    pub(super) fn file(&mut self, world: &World, site: SiteIndex) -> Path {
        let file = self.pick(world.shown(site), |node| node.item.body.kind() == Kind::File);
        file.unwrap_or_else(|| self.place(world, site))
    }

    /// A file that is a conflict copy or has one, if there is any.
    pub(super) fn contested(&mut self, world: &World, site: SiteIndex) -> Path {
        let view = world.view(site);
        let is_it = |node: &Node| node.item.body.kind() == Kind::File && view.has_conflict(node.item.ino);
        self.pick(world.shown(site), is_it).unwrap_or_else(|| self.file(world, site))
    }

    pub(super) fn directory(&mut self, world: &World, site: SiteIndex) -> Path {
        let directory = self.pick(world.shown(site), |node| node.item.body.is_directory());
        directory.unwrap_or_else(|| self.place(world, site))
    }

    pub(super) fn anything(&mut self, world: &World, site: SiteIndex) -> Path {
        self.pick(world.shown(site), |_| true).unwrap_or_else(|| self.place(world, site))
    }

    pub(super) fn pick(&mut self, tree: &Tree, wanted: impl Fn(&Node) -> bool) -> Option<Path> {
        let nodes: Vec<_> = tree.nodes().filter(|node| node.at.is_some() && wanted(node)).collect();
        nodes.choose(&mut self.rng).map(|node| node.path.clone())
    }
}
