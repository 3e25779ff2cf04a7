//! The same program, on whatever files a random history has made by then: merged, forked, or with copies beside them.
//! It works on a copy of the site's rows, so the history goes on as its seed says.

use std::collections::BTreeMap;

use hawser_model::{Attrs, Body, ObjectId};
use hawser_replica::Command;
use hawser_sim::hostile::{BYSTANDER, Replica};
use hawser_sim::shown::{Node, Tree, content, describe};
use hawser_sim::{Generator, World};
use hawser_tree::{Ino, UNFINISHED_XATTR, View};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::{Event, HANDLE, LAST_CLOSE_WITHIN, NODE, Step, Story};

type Shown = BTreeMap<Ino, (String, Attrs)>;

const SEEDS: u64 = 100;
const STEPS: [Step; 6] =
    [Step::Empty, Step::Write, Step::Write, Step::Close, Step::Sync, Step::Wait(LAST_CLOSE_WITHIN)];

impl Story {
    /// Opens one of the files that a site shows under their own names, and that no other program is writing.
    fn amid(world: &World, site: usize, random: &mut ChaCha8Rng) -> Option<Self> {
        let mut replica = Replica::new(BYSTANDER);
        replica.rows = world.rows(site).clone();
        replica.execute(&Command::Seal).ok()?;
        let tree = Tree::read(&View::new(&replica.rows)).unwrap();
        let is_short = |it: &&Node| matches!(it.item.body, Body::File(content) if content.size <= 16);
        let drafted = Vec::from_iter(View::new(&replica.rows).drafts().into_iter().flat_map(|it| it.objects));
        let is_free =
            |it: &&Node| !it.item.is_copy && it.members.iter().all(|it| !drafted.contains(&it.object));
        let file = tree.nodes().filter(is_short).filter(is_free).choose(random)?;
        Some(Self::on(replica, file.at.as_ref()?, file.item.clone(), &describe(&file.item.body)[1..]))
    }

    /// This story, once its drafts have been sealed.
    fn sealed(&self) -> Self {
        let mut sealed = self.clone();
        sealed.execute(Command::Seal);
        sealed
    }

    fn tree(&self) -> Tree {
        Tree::read(&self.view()).unwrap_or_else(|violation| panic!("{violation}: {:?}", self.steps))
    }

    /// What programs can tell apart. A conflict name has the date and the tag of its version, which are left out.
    fn shown(&self) -> Shown {
        let of = |it: &Node| {
            let line = hawser_sim::shown::untagged(&it.path) + &describe(&it.item.body);
            (it.item.ino, (line, it.item.attrs.clone()))
        };
        self.tree().nodes().map(of).collect()
    }

    /// Whether another site has changed the file behind its draft. That comes through at a silence or a crash, and may move or replace it.
    fn is_masking(&self) -> bool {
        self.view().drafts().iter().any(|it| it.masking && it.objects.contains(&self.item.seen.object))
    }

    fn is_half(&self, body: &Body) -> bool {
        describe(body).contains('#') && !self.finished.contains(body)
    }

    fn check_no_half_is_logged(&self) {
        for (_, object, _) in View::objects_from(&self.sealed().site.rows, ObjectId::ROOT) {
            for branch in object.iter().flat_map(|it| &it.branches).filter(|it| it.removal().is_none()) {
                let is_marked = branch.attrs.xattrs.contains_key(UNFINISHED_XATTR);
                self.check(is_marked || !self.is_half(&branch.head.body), "other sites get a half");
            }
        }
    }

    fn check_pause_leaves_no_trace(&self) {
        let (before, mut paused) = (self.sealed(), self.sealed());
        paused.note_last_close();
        paused.execute(Command::NodeSilent(NODE));
        Self { finished: self.finished.clone(), ..paused.clone() }.check_no_half_is_logged();
        paused.check(
            paused.under_name().is_none_or(|it| !paused.is_half(&it.body)),
            "a silent node's half has the name",
        );
        paused.execute(Command::NodeBack(NODE));
        let (was, is) = (before.shown(), paused.sealed().shown());
        let differing = |one: &Shown, other: &Shown| {
            format!("{:?}", Vec::from_iter(one.iter().filter(|(ino, it)| other.get(ino) != Some(*it))))
        };
        if before.is_masking() {
            return;
        }
        self.check(
            was == is,
            &format!("a pause turns {} into {}", differing(&was, &is), differing(&is, &was)),
        );
        paused.check_finish();
    }

    fn check_finish(mut self) {
        self.close();
        self.tell(Event::Release(HANDLE));
        let body = Body::File(content(&self.text));
        self.check(self.under_name().is_some_and(|it| it.body == body), "the save has not got the name");
        self.check(self.view().held_by(NODE).is_empty(), "a finished file is held");
    }

    fn check_crash_loses_nothing(&self) {
        let (before, mut crashed) = (self.sealed().tree(), self.sealed());
        crashed.note_last_close();
        crashed.execute(Command::NodeGone(NODE));
        crashed.check_no_half_is_logged();
        let after = crashed.sealed().tree();
        let lost =
            before.nodes().find(|it| it.item.body.bytes_apart().is_some() && !after.holds(&it.item.body));
        crashed.check(lost.is_none(), &format!("a crash has lost {:?}", lost.map(|it| &it.path)));
        let is_named = crashed.under_name().is_some_and(|it| !crashed.is_half(&it.body));
        crashed.check(
            is_named || self.sealed().is_masking(),
            "a crash leaves no finished version under the name",
        );
    }
}

/// Returns after how many of the program's steps the site held an unfinished file.
fn try_amid(seed: u64) -> usize {
    let (mut generator, mut random) = (Generator::new(seed), ChaCha8Rng::seed_from_u64(seed));
    let (mut world, mut tried) = (World::new(generator.setup()).unwrap(), 0);
    while let Some(step) = generator.next(&world) {
        world.step(&step).unwrap();
        let site = step.sites().first().copied().filter(|_| random.random_ratio(1, 8));
        let Some(mut story) = site.and_then(|site| Story::amid(&world, site, &mut random)) else { continue };
        for _ in 0..6 {
            if story.take(*STEPS.choose(&mut random).unwrap()) && story.machine.is_held() {
                story.check_no_half_is_logged();
                story.check_pause_leaves_no_trace();
                story.check_crash_loses_nothing();
                tried += usize::from(story.machine.is_held_unfinished());
            }
        }
    }
    tried
}

#[test]
fn a_pause_leaves_no_trace_and_a_crash_loses_nothing_amid_random_histories() {
    let name = |seed| std::thread::Builder::new().name(format!("seed {seed}"));
    let tried =
        (0..SEEDS).into_par_iter().map(|seed| name(seed).spawn(move || try_amid(seed)).unwrap().join());
    let tried: Vec<_> = tried.collect();
    assert!(
        tried.iter().all(Result::is_ok),
        "{} seeds have failed",
        tried.iter().filter(|it| it.is_err()).count()
    );
    assert!(tried.into_iter().flatten().sum::<usize>() > SEEDS as usize, "too few files were unfinished");
}
