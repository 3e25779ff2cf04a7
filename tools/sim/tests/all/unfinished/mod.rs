//! A program writes a file through the mount's own state machine, while its node pauses or crashes and a colleague works on the file.
//! Every short sequence of those steps is tried on a real replica.

mod amid_histories;

use std::time::{Duration, Instant};

use hawser_file_state::{Action, Event, FileState, HandleId, LAST_CLOSE_WITHIN, SHARE_AFTER, Write};
use hawser_model::{AttrChange, Attrs, Body, Name, NodeId, ObjectId, Time, UNIT_XATTR};
use hawser_replica::{Command, Log, Reply};
use hawser_sim::hostile::{BYSTANDER, Replica};
use hawser_sim::shown::{Node, Tree, content, describe};
use hawser_tree::{
    At, Call, Ino, Item, LastShown, Manner, Overwrites, RenameMode, Save, UNFINISHED_XATTR, View, Writing,
};
use rayon::prelude::*;

const LONGEST: usize = 5;
/// No user of a random history works on this one.
const NODE: NodeId = NodeId(7);
const HANDLE: HandleId = HandleId(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Start {
    Opened,
    Created,
    CreatedAgain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Empty,
    Write,
    Close,
    Sync,
    /// The staged writes are saved for their age, and so much time passes.
    Wait(Duration),
    Silence,
    /// Somebody waits for the site's saves.
    ShareSilent,
    ColleagueRenames,
    ColleagueCloses,
    ColleagueSaves,
    /// The colleague removes the copy that a silence has made, and the node comes back.
    ColleagueTidies,
}

const STEPS: [Step; 12] = [
    Step::Empty,
    Step::Write,
    Step::Close,
    Step::Sync,
    Step::Wait(LAST_CLOSE_WITHIN),
    Step::Wait(SHARE_AFTER),
    Step::Silence,
    Step::ShareSilent,
    Step::ColleagueRenames,
    Step::ColleagueCloses,
    Step::ColleagueSaves,
    Step::ColleagueTidies,
];

fn at(dir: Ino, name: &str) -> At {
    At { dir, name: Name::new(name).unwrap() }
}

#[derive(Clone)]
struct Story {
    steps: (Start, Vec<Step>),
    site: Replica,
    dir: Ino,
    /// The file's real name.
    name: String,
    now: Instant,
    machine: FileState,
    /// The file as its handle knows it.
    item: Item,
    /// What the program has made of it, and what of that is durable.
    text: String,
    durable: String,
    is_staged: bool,
    has_emptied: bool,
    is_silent: bool,
    /// What may have the name at other sites.
    finished: Vec<Body>,
    /// The last bytes that the program has closed or synced.
    saved: Option<String>,
    /// The colleague has saved while the node was silent.
    is_contested: bool,
    /// The colleague has taken the others' rights.
    is_private: bool,
}

impl Story {
    /// The program has opened a file that has `text`.
    fn on(site: Replica, at: &At, item: Item, text: &str) -> Self {
        Self {
            steps: (Start::Opened, Vec::new()),
            site,
            dir: at.dir,
            name: at.name.to_string(),
            now: Instant::now(),
            machine: FileState::default(),
            finished: vec![item.body.clone()],
            item,
            text: text.into(),
            durable: text.into(),
            is_staged: false,
            has_emptied: false,
            is_silent: false,
            saved: None,
            is_contested: false,
            is_private: false,
        }
    }

    fn begin(start: Start) -> Self {
        let mut site = Replica::new(BYSTANDER);
        let mut call = |call| match site.execute(&Command::Call { uid: 0, call }).unwrap() {
            Reply::Item(item) => Some(item),
            _ => None,
        };
        let create = |at, body, held_by| Call::Create {
            at,
            body,
            attrs: Attrs::new(0o755, 0, 0),
            held_by,
            basis: None,
        };
        let dir = call(create(at(Ino::ROOT, "work"), Body::Directory, None)).unwrap();
        let old = Body::File(content("old"));
        let item =
            if start == Start::Created { None } else { call(create(at(dir.ino, "f"), old.clone(), None)) };
        site.execute(&Command::Seal).unwrap();
        let text = if start == Start::Opened { "old" } else { "" };
        let mut story = Self::on(site, &at(dir.ino, "f"), item.unwrap_or(dir), text);
        (story.steps.0, story.finished) = (start, vec![old]);
        (story.is_staged, story.has_emptied) = (start != Start::Opened, start != Start::Opened);
        if start == Start::CreatedAgain {
            story.call(Call::Unlink(at(story.dir, "f"), None));
        }
        if start != Start::Opened {
            story.item = story.call(create(at(story.dir, "f"), Body::File(content("")), Some(NODE))).unwrap();
            story.tell(Event::Write(HANDLE, Write::Create { replaces: start == Start::CreatedAgain }, 0));
        }
        story
    }

    fn view(&self) -> View<'_> {
        View::new(&self.site.rows)
    }

    fn execute(&mut self, command: Command) -> Reply {
        self.site.execute(&command).unwrap_or_else(|error| panic!("{command:?}: {error}: {:?}", self.steps))
    }

    fn call(&mut self, call: Call) -> Option<Item> {
        if let Reply::Item(item) = self.execute(Command::Call { uid: 0, call }) { Some(item) } else { None }
    }

    fn files(&self) -> Vec<Node> {
        let tree =
            Tree::read(&self.view()).unwrap_or_else(|violation| panic!("{violation}: {:?}", self.steps));
        tree.within(self.dir).map(|(_, node)| node.clone()).collect()
    }

    fn under_name(&self) -> Option<Item> {
        self.view().lookup(self.dir, &at(self.dir, &self.name).name).ok()
    }

    fn check(&self, holds: bool, what: &str) {
        let listing =
            || Vec::from_iter(self.files().iter().map(|it| it.path.clone() + &describe(&it.item.body)));
        assert!(holds, "{what}: {:?} leaves {:?}", self.steps, listing());
    }

    /// The node does something, so it is heard again if it was silent.
    fn wake(&mut self) {
        if std::mem::take(&mut self.is_silent) {
            self.execute(Command::NodeBack(NODE));
        }
        self.item = self.view().stat(self.item.ino).unwrap_or(self.item.clone());
    }

    fn save(&mut self, writing: Writing, finishes: bool) {
        let overwrites = self.has_emptied && !self.durable.is_empty();
        let save = Save {
            built_on: Some(content(&self.durable)),
            manner: match (self.has_emptied, self.is_staged) {
                (true, _) => Manner::Rewrite,
                (false, true) => Manner::Patch,
                (false, false) => Manner::Append,
            },
            overwrites: if overwrites { Overwrites::All } else { Overwrites::Nothing },
            basis: Some(self.item.seen.into()),
            held_by: (!finishes).then_some(NODE),
            synced_by: finishes.then_some(NODE),
            reclaim: true,
            last_shown: Some(Box::new(LastShown::of(&self.item))),
            writing,
            ..Save::new(self.item.ino, content(&self.text), Time(0))
        };
        self.item = self.call(Call::Save(save)).unwrap();
        (self.durable, self.is_staged, self.has_emptied) = (self.text.clone(), false, false);
    }

    /// As `fs/src/open/finishing.rs` does.
    fn tell(&mut self, event: Event) {
        self.wake();
        self.machine.handle(self.now, event);
        while let Some(action) = self.machine.next_action() {
            let ino = self.item.ino;
            match action {
                Action::Save { writing, finishes } => self.save(writing, finishes),
                Action::Release if self.item.is_copy => self.save(Writing::default(), true),
                Action::Release => _ = self.call(Call::Release { ino, node: NODE }),
                Action::Share => _ = self.call(Call::Share(ino)),
                Action::BreakOff | Action::Discard => panic!("no write has failed: {:?}", self.steps),
            }
            self.machine.handle(self.now, Event::Done(action));
        }
    }

    fn close(&mut self) {
        self.tell(Event::Close { handle: HANDLE, can_map: false, is_empty: self.text.is_empty() });
    }

    /// Returns false if the step would do nothing.
    fn take(&mut self, step: Step) -> bool {
        self.steps.1.push(step);
        let (size, has_written) = (self.text.len() as u64, self.machine.has_written(HANDLE));
        match step {
            Step::Empty if size > 0 => {
                self.tell(Event::Write(HANDLE, Write::Truncate(0), size));
                (self.text, self.is_staged, self.has_emptied) = (String::new(), true, true);
            }
            Step::Write => {
                self.tell(Event::Write(HANDLE, Write::At(size..size + 2), size));
                self.text += &format!("#{}", self.steps.1.len());
                self.is_staged = true;
            }
            Step::Close | Step::Sync if has_written => {
                if step == Step::Sync {
                    self.tell(Event::Sync { handles: vec![HANDLE], can_map: false });
                    self.finished.push(Body::File(content(&self.text)));
                } else {
                    self.close();
                }
                self.saved =
                    Some(self.text.clone()).filter(|_| size > 0 || step == Step::Sync).or(self.saved.take());
                let is_named = self.under_name().is_some_and(|it| it.body == Body::File(content(&self.text)));
                self.check(is_named || size == 0 && step == Step::Close, "a save has not got the name");
            }
            Step::Wait(time) if has_written => {
                self.now += time;
                if self.is_staged {
                    self.tell(Event::Flush);
                }
                self.tell(Event::Tick { stays_here: false });
            }
            Step::Silence if !self.is_silent && self.machine.is_held() => self.fall_silent(),
            Step::ShareSilent if self.is_silent && !self.view().held_by(NODE).is_empty() => {
                self.view().held_by(NODE).into_iter().for_each(|ino| _ = self.call(Call::Share(ino)));
            }
            Step::ColleagueRenames
                if self.name == "f"
                    && !self.is_contested
                    && self.under_name().is_some()
                    && !self.item.is_copy =>
            {
                let (from, to, mode) = (at(self.dir, "f"), at(self.dir, "g"), RenameMode::Replace);
                self.call(Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false });
                // A rename is durable, and so then is the file that it names.
                self.finished.extend((self.durable.is_empty()).then_some(Body::File(content(""))));
                self.name = "g".into();
            }
            Step::ColleagueCloses if !self.is_private && !self.is_contested => {
                let Some(file) = self.under_name() else { return false };
                self.call(Call::SetAttrs {
                    ino: file.ino,
                    changes: vec![AttrChange::Mode(0o700)],
                    atime: None,
                });
                self.is_private = true;
            }
            Step::ColleagueSaves if self.is_silent && !self.is_contested && self.name == "f" => {
                let Some(file) = self.under_name().filter(|it| it.ino != self.item.ino) else { return false };
                self.call(Call::Save(Save::new(file.ino, content("theirs"), Time(0))));
                self.finished.push(Body::File(content("theirs")));
                self.is_contested = true;
            }
            Step::ColleagueTidies if self.is_silent => {
                let view = self.view();
                let is_copy = view.stat(self.item.ino).is_ok_and(|it| it.is_copy);
                let Some(copy) = view.locate(self.item.ino).filter(|_| is_copy && !self.item.is_copy) else {
                    return false;
                };
                self.call(Call::Unlink(copy, None));
                self.wake();
            }
            _ => return false,
        }
        true
    }

    /// The site has been told that a close may have been the last, and has yet to hear otherwise.
    fn note_last_close(&mut self) {
        if self.view().writing(self.item.ino).is_some_and(|it| !it.fate.is_half())
            && self.machine.closed_at().is_some()
        {
            self.finished.push(Body::File(content(&self.durable)));
        }
    }

    fn fall_silent(&mut self) {
        let finished = self.finished.clone();
        self.note_last_close();
        self.execute(Command::Seal);
        let shown = |story: &Self| {
            let of = |it: Node| (it.path, it.item.ino, it.item.body, it.item.attrs);
            Vec::from_iter(story.files().into_iter().filter(|it| it.path.ends_with(&story.name)).map(of))
        };
        let (before, logged) = (shown(self), Log::new(&self.site.rows).held());
        // A shared file goes with the bytes that it has, and private bytes that are being overwritten are concealed.
        // And a close that an earlier silence has finished is held again as a version of its own.
        let is_second = self.steps.1.iter().filter(|it| **it == Step::Silence).count() > 1;
        let may_log = self.is_private || is_second || self.steps.1.contains(&Step::Wait(SHARE_AFTER));
        let is_plain =
            self.machine.is_held_unfinished() && self.saved.is_none() && !self.item.is_copy && !may_log;
        self.execute(Command::NodeSilent(NODE));
        self.is_silent = true;
        // A close that may have been the last keeps the name at this site alone.
        Self { finished, ..self.clone() }.check_log();
        self.check(
            self.under_name().is_none_or(|it| self.finished.contains(&it.body)),
            "a silent node's half has the name",
        );

        let mut back = self.clone();
        back.wake();
        back.execute(Command::Seal);
        back.check(shown(&back) == before || self.is_contested, "a pause has changed what is shown");
        back.check(!is_plain || Log::new(&back.site.rows).held() == logged, "a pause has been logged");
    }

    /// What other sites get.
    fn check_log(&self) {
        let mut sealed = self.clone();
        sealed.execute(Command::Seal);
        let dir = sealed.view().stat(self.dir).unwrap().seen.object;
        for (_, object, _) in View::objects_from(&sealed.site.rows, ObjectId::ROOT) {
            for branch in object.iter().flat_map(|it| &it.branches).filter(|it| it.removal().is_none()) {
                let has_real_name = branch.place.parent == dir && branch.place.name.as_bytes().len() == 1;
                self.check(
                    !has_real_name || self.finished.contains(&branch.head.body),
                    "other sites get a half",
                );
            }
        }
    }

    fn check_crash(mut self) {
        self.note_last_close();
        self.execute(Command::NodeGone(NODE));
        self.execute(Command::Seal);
        self.check_log();
        self.check(
            !self.view().has_drafts() && self.view().silent_writers().is_empty(),
            "a crash leaves something held",
        );
        let files = self.files();
        let has = |text: &str| files.iter().any(|it| it.item.body == Body::File(content(text)));
        self.check(
            self.durable.is_empty() || has(&self.durable) || self.is_contested && !self.machine.is_held(),
            "a crash has lost durable bytes",
        );
        // The program may have gone on with them, by adding to their end.
        let goes_on = |saved: &str| {
            self.steps
                .1
                .iter()
                .rev()
                .take_while(|it| !matches!(it, Step::Close | Step::Sync))
                .all(|it| *it != Step::Empty)
                || self.durable.starts_with(saved)
        };
        let is_kept = self.saved.as_ref().is_none_or(|saved| {
            has(saved) || goes_on(saved) && self.durable.starts_with(saved.as_str()) || self.is_contested
        });
        self.check(is_kept, "a crash has lost what was closed");
        self.check(!self.is_contested || has("theirs"), "a crash has lost the colleague's save");
        let is_marked = |it: &Node| it.item.attrs.xattrs.contains_key(UNFINISHED_XATTR);
        self.check(
            files.iter().all(|it| self.finished.contains(&it.item.body) || is_marked(it)),
            "a half is not marked",
        );
    }

    fn check_end(mut self) {
        let has_written = self.machine.has_written(HANDLE);
        self.close();
        self.tell(Event::Release(HANDLE));
        self.execute(Command::Seal);
        let files = self.files();
        let Some(file) = self.under_name() else { return self.check(false, "the file is gone") };
        self.check(!self.view().has_drafts(), "a finished file is held");
        self.check(
            file.body == Body::File(content(&self.text)) || !has_written && self.is_contested,
            "the save has not got the name",
        );
        self.check(!file.attrs.xattrs.contains_key(UNFINISHED_XATTR), "a finished file is marked");
        self.check(
            self.is_contested || (file.attrs.mode == 0o700) == self.is_private,
            "a change of mode is undone",
        );
        // A close that has been overwritten keeps its copy if other sites have been sent that, or the pause has cost the name.
        let may_remain = |it: &Node| match &it.item.body {
            body if *body == Body::File(content("theirs")) => self.is_contested,
            _ => {
                (self.steps.1.contains(&Step::ShareSilent) || self.is_contested)
                    && self.steps.1.contains(&Step::Close)
            }
        };
        self.check(
            files.iter().filter(|it| it.item.ino != file.ino).all(may_remain),
            "a needless copy is left",
        );
        self.check(
            !self.is_contested || files.iter().any(|it| it.item.body == Body::File(content("theirs"))),
            "the colleague's save is lost",
        );
    }

    /// Returns how many sequences it has tried.
    fn explore(&self) -> usize {
        self.check_log();
        self.clone().check_crash();
        self.clone().check_end();
        let after = |step: &Step| {
            let mut next = self.clone();
            if next.take(*step) { next.explore() } else { 0 }
        };
        1 + if self.steps.1.len() < LONGEST { STEPS.par_iter().map(after).sum() } else { 0 }
    }
}

#[test]
fn no_half_has_the_name_elsewhere_and_no_save_is_lost_in_any_short_story() {
    for start in [Start::Opened, Start::Created, Start::CreatedAgain] {
        let tried = Story::begin(start).explore();
        assert!(tried > 3_000, "only {tried} sequences were tried");
    }
}

#[test]
fn shared_bytes_follow_their_file_to_another_directory_in_every_way() {
    use RenameMode::{Exchange, NoReplace, Replace};
    let ways = [NoReplace, Replace, Exchange].into_iter().flat_map(|mode| [(mode, false), (mode, true)]);
    for (mode, is_silent) in ways {
        let mut story = Story::begin(Start::Opened);
        let create =
            |at, body| Call::Create { at, body, attrs: Attrs::new(0o700, 0, 0), held_by: None, basis: None };
        let private = story.call(create(at(Ino::ROOT, "private"), Body::Directory)).unwrap().ino;
        if mode != NoReplace {
            story.call(create(at(private, "g"), Body::File(content("other"))));
        }
        let steps = [Step::Empty, Step::Write, Step::Close, Step::Wait(SHARE_AFTER)];
        assert!(steps.into_iter().chain(is_silent.then_some(Step::Silence)).all(|step| story.take(step)));
        story.execute(Command::Seal);

        let (from, to) = (at(story.dir, "f"), at(private, "g"));
        story.call(Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false });
        story.wake();
        story.execute(Command::Seal);
        let half = Body::File(content(&story.text));
        let halves = |story: &Story| story.files().iter().filter(|it| it.item.body == half).count();
        story.check(halves(&story) == 0, &format!("{mode:?} leaves the bytes behind"));
        (story.dir, story.name) = (private, "g".into());
        story.check(halves(&story) == 2, &format!("{mode:?} takes the shared bytes back"));
        story.tell(Event::Release(HANDLE));
        story.check(halves(&story) == 1, &format!("{mode:?} lets the shared bytes outlive the hold"));
    }
}

#[test]
fn a_dead_nodes_holds_all_end_though_their_drafts_join_in_a_unit() {
    let mut story = Story::begin(Start::Opened);
    let set = |ino, change| Call::SetAttrs { ino, changes: vec![change], atime: None };
    story.call(set(story.dir, AttrChange::Xattr { name: UNIT_XATTR.into(), value: Some(b"1".into()) }));
    let (body, attrs) = (Body::File(content("old too")), Attrs::new(0o755, 0, 0));
    let create = Call::Create { at: at(story.dir, "g"), body, attrs, held_by: None, basis: None };
    let files = [story.item.ino, story.call(create).unwrap().ino];
    story.execute(Command::Seal);
    for ino in files {
        story.call(Call::Save(Save { held_by: Some(NODE), ..Save::new(ino, content("new"), Time(0)) }));
    }
    files.into_iter().for_each(|ino| _ = story.call(set(ino, AttrChange::Mode(0o700))));
    story.check(story.view().drafts().len() == 2, "the drafts are not apart");

    story.execute(Command::NodeGone(NODE));
    story.check(story.view().held_by(NODE).is_empty(), "a hold has outlived its node");
}

#[test]
fn a_silent_nodes_close_travels_though_a_colleague_has_added_to_it() {
    let (mut story, colleague) = (Story::begin(Start::Opened), NodeId(8));
    assert!([Step::Empty, Step::Write, Step::Close, Step::Silence].into_iter().all(|step| story.take(step)));
    let (ino, writing) = (story.item.ino, Writing { is_unasked: true, ..Writing::default() });
    let save = Save::new(ino, content("more"), Time(0));
    story.call(Call::Save(Save { held_by: Some(colleague), writing, ..save }));
    story.call(Call::Release { ino, node: colleague });
    story.check(story.view().can_share(ino), "a wait would not ask for it");

    story.call(Call::Share(ino));
    story.execute(Command::Seal);
    story.check(!story.view().has_drafts(), "it stays at its site");
}

#[test]
fn shared_bytes_are_for_their_owner_alone() {
    let mut story = Story::begin(Start::Opened);
    let steps = [Step::Empty, Step::Write, Step::Close, Step::Wait(SHARE_AFTER)];
    assert!(steps.into_iter().all(|step| story.take(step)));
    story.call(Call::SetAttrs { ino: story.item.ino, changes: vec![AttrChange::Mode(0o4777)], atime: None });
    let others = story.files().into_iter().filter(|it| it.item.ino != story.item.ino);
    assert_eq!(Vec::from_iter(others.map(|it| it.item.attrs.mode)), [0o600]);
}
