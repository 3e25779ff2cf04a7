//! A short way to tell what sites did, and to say how it must end. Every checker watches each step.

use hawser_model::{Name, NameRules};
use hawser_sim::World;
use hawser_sim::history::{Act, PRIMARY, Setup, SiteIndex, Step};
use hawser_sim::shown::untagged;

pub const BERGEN: SiteIndex = PRIMARY;
pub const SKARV: SiteIndex = 1;
pub const TERNE: SiteIndex = 2;
pub const LUNDE: SiteIndex = 3;

pub fn mkdir(path: &str) -> Act {
    Act::Mkdir(path.into())
}

pub fn write(path: &str, text: &str) -> Act {
    Act::Write(path.into(), text.into())
}

pub fn mv(from: &str, to: &str) -> Act {
    Act::Rename(from.into(), to.into())
}

pub fn rm(path: &str) -> Act {
    Act::Unlink(path.into())
}

pub fn rmdir(path: &str) -> Act {
    Act::Rmdir(path.into())
}

/// Four sites: Bergen, which is the primary, and three vessels.
pub struct Story(pub World);

impl Story {
    /// All sites have seen `acts`, and have since lost touch.
    pub fn after(acts: &[Act]) -> Self {
        Self::with_names(NameRules::Exact, acts)
    }

    pub fn with_names(names: NameRules, acts: &[Act]) -> Self {
        Self(World::new(Setup::new(4, names)).unwrap()).at(BERGEN, acts).settle()
    }

    #[track_caller]
    pub fn step(mut self, step: Step) -> Self {
        if let Err(violation) = self.0.step(&step) {
            panic!("{step:?}: {violation}");
        }
        self
    }

    /// A user acts, and the site's drafts stay open.
    pub fn begin(self, site: SiteIndex, acts: &[Act]) -> Self {
        acts.iter().fold(self, |story, act| story.step(Step::Do(site, 0, act.clone())))
    }

    /// A user acts, and then leaves the site alone for a while.
    pub fn at(self, site: SiteIndex, acts: &[Act]) -> Self {
        self.begin(site, acts).step(Step::Wait(site, 5_000))
    }

    pub fn meet(self, a: SiteIndex, b: SiteIndex) -> Self {
        self.step(Step::Meet(a, b))
    }

    pub fn settle(self) -> Self {
        self.step(Step::Settle)
    }

    /// The sites reach the primary one after another, and then all reach each other.
    pub fn commit(self, order: &[SiteIndex]) -> Self {
        order.iter().fold(self, |story, site| story.meet(*site, BERGEN)).settle()
    }

    /// Asserts all that a site shows, in any order.
    #[track_caller]
    pub fn shows(self, site: SiteIndex, tree: &[&str]) -> Self {
        assert_eq!(self.0.shown(site).listing(), sorted(tree.iter().map(|line| line.to_string())));
        self
    }

    /// Asserts the tree and the conflict records of a settled fleet.
    #[track_caller]
    pub fn ends_with(self, tree: &[&str], conflicts: &[&str]) -> Self {
        let view = self.0.view(BERGEN);
        let path = |path: &[Name]| untagged(&path.iter().map(Name::to_string).collect::<Vec<_>>().join("/"));
        let listed = view.conflicts().into_iter().map(|conflict| {
            let wanted =
                conflict.wanted.map(|wanted| format!(" wanted {}", path(&wanted))).unwrap_or_default();
            let site = view.member(conflict.site).unwrap().name;
            format!("{} {}: {site}{wanted}", conflict.kind.as_str(), path(&conflict.path))
        });
        let listed = sorted(listed);
        let story = self.shows(BERGEN, tree);
        assert_eq!(listed, sorted(conflicts.iter().map(|line| line.to_string())));
        story
    }
}

/// What Skarv and Terne do to the same tree while they are cut off.
pub struct Race<'a> {
    pub before: &'a [Act],
    pub skarv: &'a [Act],
    pub terne: &'a [Act],
}

impl Race<'_> {
    pub fn skarv_first(&self) -> Story {
        self.run().commit(&[SKARV, TERNE])
    }

    pub fn terne_first(&self) -> Story {
        self.run().commit(&[TERNE, SKARV])
    }

    #[track_caller]
    pub fn either_way_ends_with(&self, tree: &[&str], conflicts: &[&str]) {
        self.skarv_first().ends_with(tree, conflicts);
        self.terne_first().ends_with(tree, conflicts);
    }

    pub fn run(&self) -> Story {
        Story::after(self.before).at(SKARV, self.skarv).at(TERNE, self.terne)
    }
}

fn sorted(lines: impl Iterator<Item = String>) -> Vec<String> {
    let mut lines: Vec<_> = lines.collect();
    lines.sort();
    lines
}
