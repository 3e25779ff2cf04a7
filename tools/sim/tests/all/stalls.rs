//! A stall may cost time. It neither cuts one save in two, nor joins a finished save to a later call.

use hawser_model::{Attrs, Body, Content, Name, NodeId, ObjectId, Time};
use hawser_replica::{Command, execute_for};
use hawser_sim::hostile::{BYSTANDER, Replica};
use hawser_sim::shown::content;
use hawser_tree::{At, Basis, Call, Fate, Ino, Item, LastShown, RenameMode, Save, Stopwatch, View, Writing};

/// The most that the drafts' clock counts of a time in which the whole site does not answer.
const STALL_MS: u64 = 250;

/// A site whose programs run on one of its nodes.
struct Desk {
    site: Replica,
    stopwatch: Stopwatch,
}

fn at(name: &str) -> At {
    At { dir: Ino::ROOT, name: Name::new(name).unwrap() }
}

impl Desk {
    /// With these files in the log, and none of them new.
    fn with(names: &[&str]) -> Self {
        let mut desk =
            Self { site: Replica::new(BYSTANDER), stopwatch: Stopwatch { node: NodeId(1), ms: 0 } };
        names.iter().for_each(|name| desk.create(name));
        desk.work_on(2_000);
        desk
    }

    fn execute(&mut self, command: Command) {
        let executed = execute_for(Some(self.stopwatch), &self.site.rows, Time(0), &command);
        executed.reply.unwrap();
        self.site.rows.apply(executed.changes);
    }

    fn call(&mut self, call: Call) {
        self.execute(Command::Call { uid: 0, call });
    }

    fn create(&mut self, name: &str) {
        let (body, attrs) = (Body::File(content(name)), Attrs::default());
        self.call(Call::Create { at: at(name), body, attrs, held_by: None, basis: None });
    }

    /// Creates a file as a node does, which saves nothing yet.
    fn begin(&mut self, name: &str) -> Ino {
        let (body, held_by) = (Body::File(Content::EMPTY), Some(self.stopwatch.node));
        self.call(Call::Create { at: at(name), body, attrs: Attrs::default(), held_by, basis: None });
        self.item(name).ino
    }

    fn rename(&mut self, from: &str, to: &str, just_closed: bool) {
        let mode = RenameMode::Replace;
        self.call(Call::Rename { from: at(from), to: at(to), mode, basis: None, remover: None, just_closed });
    }

    /// Time passes for the site, and the node does not answer.
    fn pause(&mut self, ms: u64) {
        (0..ms / 50).for_each(|_| _ = self.site.execute(&Command::Tick { elapsed_ms: 50 }).unwrap());
    }

    /// Time passes for the node too.
    fn work_on(&mut self, ms: u64) {
        self.stopwatch.ms += ms;
        self.execute(Command::Tick { elapsed_ms: 0 });
        self.pause(ms);
    }

    fn item(&self, name: &str) -> Item {
        View::new(&self.site.rows).lookup(Ino::ROOT, &at(name).name).unwrap()
    }

    fn object(&self, name: &str) -> ObjectId {
        self.item(name).seen.object
    }

    fn is_logged(&self) -> bool {
        !View::new(&self.site.rows).has_drafts()
    }
}

#[test]
fn a_save_stays_whole_though_its_node_pauses_between_the_renames() {
    let mut desk = Desk::with(&["plan"]);
    let drawing = desk.object("plan");
    desk.create("new");
    desk.rename("plan", "plan.bak", false);
    desk.pause(4_500);
    desk.rename("new", "plan", true);
    assert_eq!(desk.object("plan"), drawing);
}

#[test]
fn a_rename_waits_two_seconds_if_its_node_answers() {
    for (name, is_a_move) in [("sheet", true), ("plan.bak", false)] {
        let mut desk = Desk::with(&["plan"]);
        let drawing = desk.object("plan");
        desk.rename("plan", name, false);
        desk.work_on(1_950);
        assert!(!desk.is_logged());
        desk.pause(50);
        assert!(desk.is_logged() && (desk.object(name) == drawing) == is_a_move);
    }
}

#[test]
fn a_drawing_does_not_follow_its_backup_when_the_node_stays_away() {
    for is_given_up in [false, true] {
        let mut desk = Desk::with(&["plan", "sheet"]);
        let (drawing, sheet) = (desk.object("plan"), desk.object("sheet"));
        desk.rename("plan", "plan.bak", false);
        desk.rename("sheet", "cover", false);
        if is_given_up {
            desk.execute(Command::NodeGone(desk.stopwatch.node));
        }
        desk.pause(if is_given_up { 2_000 } else { 5_000 });
        assert!(desk.is_logged() && desk.object("plan.bak") != drawing && desk.object("cover") == sheet);
    }
}

#[test]
fn a_finished_save_is_in_the_log_after_any_stall() {
    let mut desk = Desk::with(&["plan", "sheet", "cover"]);
    desk.create("new");
    desk.work_on(500);
    desk.rename("new", "plan", true);
    desk.pause(STALL_MS);
    assert!(desk.is_logged());

    desk.rename("sheet", "cover", false);
    let (ino, content) = (desk.item("cover").ino, content("edited"));
    desk.call(Call::Save(Save::new(ino, content, Time(0))));
    desk.pause(STALL_MS);
    assert!(desk.is_logged());
}

#[test]
fn so_is_the_first_save_under_a_name_although_its_temporary_file_has_reached_the_log() {
    let mut desk = Desk::with(&[]);
    desk.create("new");
    desk.work_on(500);
    desk.rename("new", "plan", true);
    desk.pause(STALL_MS);
    assert!(desk.is_logged());
}

#[test]
fn a_rewrite_that_is_broken_off_leaves_the_save_before_it_although_that_is_still_a_draft() {
    let mut desk = Desk::with(&["plan"]);
    let (node, body) = (desk.stopwatch.node, Body::File(Content::EMPTY));
    desk.create("new");
    desk.rename("new", "plan", true);
    desk.rename("plan", "plan~", false);
    let (attrs, held_by) = (Attrs::default(), Some(node));
    desk.call(Call::Create { at: at("plan"), body, attrs, held_by, basis: None });
    desk.call(Call::Break { ino: desk.item("plan").ino, node });
    assert_eq!(desk.item("plan").body, Body::File(content("new")));
    desk.work_on(2_000);
    assert!(desk.is_logged() && desk.item("plan").body == Body::File(content("new")));
}

#[test]
fn a_save_by_delete_and_create_that_gets_no_further_leaves_the_last_whole_version() {
    for (is_sealed, has_crashed, backup) in
        (0..8).map(|bits| (bits & 1 > 0, bits & 2 > 0, (bits & 4 > 0).then_some("plan~")))
    {
        let mut desk = Desk::with(&["plan"]);
        let node = desk.stopwatch.node;
        desk.create("new");
        desk.rename("new", "plan", true);
        desk.work_on(if is_sealed { 2_000 } else { 0 });
        match backup {
            Some(backup) => desk.rename("plan", backup, false),
            None => desk.call(Call::Unlink(at("plan"), None)),
        }
        let ino = desk.begin("plan");
        desk.execute(match has_crashed {
            true => Command::NodeGone(node),
            false => Command::Call { uid: 0, call: Call::Break { ino, node } },
        });
        desk.work_on(2_000);
        assert!(desk.is_logged());
        assert_eq!(
            desk.item("plan").body,
            Body::File(content("new")),
            "{is_sealed} {has_crashed} {backup:?}"
        );
    }
}

#[test]
fn that_is_never_half_of_a_rewrite() {
    let mut desk = Desk::with(&["plan"]);
    let node = desk.stopwatch.node;
    desk.create("new");
    desk.rename("new", "plan", true);
    let (held_by, writing) =
        (Some(node), Writing { is_unasked: true, fate: Fate::SetAside, ..Writing::default() });
    let save = Save::new(desk.item("plan").ino, content("half"), Time(0));
    desk.call(Call::Save(Save { held_by, writing, ..save }));
    desk.call(Call::Unlink(at("plan"), None));
    let ino = desk.begin("plan");
    desk.call(Call::Break { ino, node });
    assert_eq!(desk.item("plan").body, Body::File(content("new")));
}

#[test]
fn a_crash_brings_back_no_rotated_log_journal_or_temporary_file() {
    let mut desk = Desk::with(&["log", "db-journal", "plan"]);
    desk.rename("log", "log.1", false);
    desk.create("tmp");
    desk.work_on(500);
    desk.rename("tmp", "plan", true);
    desk.call(Call::Unlink(at("db-journal"), None));
    ["log", "db-journal", "tmp"].iter().for_each(|name| _ = desk.begin(name));
    desk.execute(Command::NodeGone(desk.stopwatch.node));
    for name in ["log", "db-journal", "tmp"] {
        assert!(View::new(&desk.site.rows).lookup(Ino::ROOT, &at(name).name).is_err(), "{name}");
    }
}

#[test]
fn nor_a_file_that_was_deleted_under_another_name_or_before_an_earlier_crash() {
    let mut desk = Desk::with(&["plan", "sheet"]);
    desk.call(Call::Unlink(at("plan"), None));
    desk.execute(Command::NodeGone(desk.stopwatch.node));
    desk.rename("sheet", "cover", false);
    desk.call(Call::Unlink(at("cover"), None));
    ["plan", "sheet"].iter().for_each(|name| _ = desk.begin(name));
    desk.execute(Command::NodeGone(desk.stopwatch.node));
    for name in ["plan", "sheet"] {
        assert!(View::new(&desk.site.rows).lookup(Ino::ROOT, &at(name).name).is_err(), "{name}");
    }
}

#[test]
fn an_editor_whose_last_reading_may_be_forgotten_replaces_no_copy() {
    for (may_be_outdated, files) in [(false, 2), (true, 3)] {
        let mut desk = Desk::with(&["plan"]);
        let Item { ino, seen: own, .. } = desk.item("plan");
        desk.call(Call::Save(Save { keeps_present: true, ..Save::new(ino, content("rival"), Time(0)) }));
        desk.work_on(2_000);
        let basis = Some(Basis { may_be_outdated, ..own.into() });
        desk.call(Call::Save(Save { basis, ..Save::new(ino, content("next"), Time(0)) }));
        let names = View::new(&desk.site.rows).list(Ino::ROOT, None, 99).unwrap().names;
        assert_eq!(names.iter().filter(|it| it.name.as_bytes().starts_with(b"plan")).count(), files);
    }
}

#[test]
fn a_temporary_file_is_still_new_though_its_node_was_given_up_while_writing_it() {
    let mut desk = Desk::with(&["plan"]);
    let (drawing, node, body) = (desk.object("plan"), desk.stopwatch.node, Body::File(Content::EMPTY));
    desk.call(Call::Create {
        at: at("new"),
        body,
        attrs: Attrs::default(),
        held_by: Some(node),
        basis: None,
    });
    let Item { ino, seen, place, attrs, .. } = desk.item("new");
    desk.execute(Command::NodeGone(node));
    let last_shown = Some(Box::new(LastShown {
        seen,
        place,
        attrs,
        changes: Vec::new(),
        has_other_access: false,
        guards: Vec::new(),
    }));
    desk.call(Call::Save(Save { last_shown, ..Save::new(ino, content("saved"), Time(0)) }));
    desk.rename("new", "plan", false);
    assert_eq!(desk.object("plan"), drawing);
}

#[test]
fn a_save_that_takes_a_conflict_copys_name_is_listed_as_that_copy() {
    let mut desk = Desk::with(&["plan"]);
    let plan = desk.item("plan").ino;
    let mut save = |ino, text, keeps_present| {
        desk.call(Call::Save(Save { keeps_present, ..Save::new(ino, content(text), Time(0)) }));
        desk.work_on(2_000);
        let view = View::new(&desk.site.rows);
        let mut copies = view.list(Ino::ROOT, None, 99).unwrap().names;
        copies.retain(|it| it.name.as_bytes().starts_with(b"plan (conflict"));
        (copies, view.conflicts())
    };
    let (names, _) = save(plan, "second", true);
    save(names[0].ino, "third", false);
    let (names, conflicts) = save(names[0].ino, "fourth", true);
    assert_eq!(names.len(), 2);
    for copy in names {
        assert!(conflicts.iter().any(|it| it.copy_path == Some(vec![copy.name.clone()])), "{}", copy.name);
    }
}
