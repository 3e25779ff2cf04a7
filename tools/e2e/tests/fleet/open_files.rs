//! Files that stay open, and are never synced.

use std::fs;
use std::time::{Duration, Instant};

use hawser_e2e::{
    Lab, PATIENCE, Program, Site, Topology, converge, eventually, fleet, listing, noise, privileged, sh,
};

use crate::locks::status;

/// Appends to a log, writes a new file, maps one, and is half-way through rewriting three in three ways.
fn start_writing(lab: &Lab, node: &str) -> Program {
    sh(
        lab.mount("shore"),
        "umask 077; for name in log mapped emptied patched recreated; do echo whole > $name; done",
    );
    converge(lab);
    let mut program = Program::start(lab.mount(node));
    program.run("os.umask(0o77); os.unlink('recreated')");
    program.run("ways = {'recreated': 'wb', 'log': 'ab', 'new': 'wb', 'emptied': 'wb', 'patched': 'r+b'}");
    program.run("files = [open(name, mode, buffering=0) for name, mode in ways.items()]");
    program.run("for file in files: file.write(b'half')");
    program.run("file = open('mapped', 'r+b'); pages = mmap.mmap(file.fileno(), 0)");
    program
}

fn assert_nothing_is_lost(lab: &Lab, copies: &str) {
    converge(lab);
    let shore = lab.mount("shore");
    assert_eq!(
        sh(&shore, "! test -e new && cat log 'new (unfinished from vessel '* emptied patched recreated"),
        "whole\nhalfhalfwhole\nwhole\nwhole\n"
    );
    assert_eq!(sh(&shore, "cat *conflict*"), copies, "{:?}", listing(&shore));
    assert_eq!(sh(&shore, "stat -c %a * | sort -u"), "600\n");
}

#[test]
fn writes_become_durable_by_themselves_and_only_a_log_goes_to_other_sites() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("vessel").nodes(3)]));
    fs::write(lab.mount("shore").join("long"), noise(1, 4 << 20)).unwrap();
    sh(lab.mount("shore"), "chmod 600 long");
    let mut program = start_writing(&lab, "vessel-1");
    let sent = lab.wire("vessel").sent_bytes;
    program.run("long = open('long', 'ab', buffering=0); long.write(b'more')");
    for at in ["vessel-1", "vessel-2"] {
        let log = status(&lab, at, "log");
        assert!(log["state"] == "tentative" && log["unsaved"] == true, "{log}");
        assert!(status(&lab, at, ".")["beneath"]["total"]["tentative"].as_u64() >= Some(6));
    }
    let grown = |name: &str, size| fs::metadata(lab.mount("shore").join(name)).unwrap().len() == size;
    eventually("the logs to arrive", || grown("log", 10) && grown("long", (4 << 20) + 4));
    assert!(lab.wire("vessel").sent_bytes - sent < 100_000);
    eventually("the rest to be saved", || status(&lab, "vessel-2", "patched")["unsaved"] == false);
    assert_eq!(status(&lab, "vessel-2", "new")["unfinished"], true);
    lab.wait("shore", &[], Duration::from_secs(180)).unwrap();
    assert_eq!(
        sh(lab.mount("shore"), "cat emptied patched recreated; ! test -e new"),
        "whole\nwhole\nwhole\n"
    );

    lab.kill("vessel-1").unwrap();
    assert_nothing_is_lost(&lab, "halfhalfe\nhalf");
}

#[test]
fn a_clean_stop_saves_them_even_when_the_whole_site_stops_node_by_node() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("vessel").nodes(3)]));
    let mut program = start_writing(&lab, "vessel-3");
    program.run("pages[:1] = b'W'; pages.flush(); fd = os.open('counted', os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o600)");
    program
        .run("count = 0\ndef log():\n global count\n while os.write(fd, b'x'): count += 1; time.sleep(0.01)");
    program.run("threading.excepthook = lambda _: None; threading.Thread(target=log).start()");
    lab.nodes("vessel").iter().for_each(|node| lab.stop(node).unwrap());
    let written = program.run("print(count)");
    lab.start("vessel").unwrap();
    assert_nothing_is_lost(&lab, "halfhalfe\nhalf");
    assert_eq!(sh(lab.mount("shore"), "wc -c < counted").trim(), written);
}

#[test]
fn a_stop_saves_mapped_pages_and_syncfs_saves_the_rest() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("vessel")]));
    let mut program = start_writing(&lab, "vessel");
    program.run("pages[:1] = b'W'");
    lab.stop("vessel").unwrap();
    lab.start("vessel").unwrap();
    assert_nothing_is_lost(&lab, "halfWhole\nhalfe\nhalf");

    let mut program = Program::start(lab.mount("vessel"));
    program.run("log = open('log', 'ab', buffering=0); log.write(b' and more')");
    sh(lab.mount("vessel"), "sync --file-system .");
    if !fs::read_to_string(lab.log("vessel")).unwrap().contains("does not pass syncfs on") {
        lab.restart("vessel").unwrap();
        assert_eq!(sh(lab.mount("vessel"), "cat log"), "whole\nhalf and more");
    }
}

/// What a shell does for `command > plan`, before the command has written anything.
const REDIRECT: &str =
    "first = os.open('plan', os.O_WRONLY | os.O_TRUNC); output = os.dup(first); os.close(first)";

/// For so long a node cannot know that a close was not the last.
pub const LAST_CLOSE_WITHIN: Duration = Duration::from_secs(1);

/// What a node's end leaves of a file that was emptied and closed, and is still open.
#[derive(Clone, Copy, PartialEq)]
enum Leaves {
    EmptyCopy,
    Nothing,
    /// The machine has been so slow that the node may have learnt that the close was not the last.
    Either,
}

/// Runs `code`, which empties the plan and closes a descriptor, and then `end`s the node: at once, or once it `knows_better`.
fn empty_plan(lab: &Lab, program: &mut Program, code: &str, knows_better: bool, end: impl Fn()) -> Leaves {
    let began = Instant::now();
    program.run(code);
    if knows_better {
        // It waits for a close for as long as that may have been a save.
        lab.wait("shore", &[], PATIENCE).unwrap();
    }
    end();
    match began.elapsed() < LAST_CLOSE_WITHIN {
        _ if knows_better => Leaves::Nothing,
        true => Leaves::EmptyCopy,
        false => Leaves::Either,
    }
}

#[track_caller]
fn assert_plan(lab: &Lab, text: &str, leaves: Leaves) {
    assert_eq!(sh(lab.mount("shore"), "cat plan"), text);
    let mut others = listing(lab.mount("shore"));
    others.retain(|file| !file.starts_with("plan = "));
    let has_copy = leaves == Leaves::EmptyCopy || leaves == Leaves::Either && !others.is_empty();
    assert_eq!(others, Vec::from_iter(has_copy.then_some("plan (conflict from vessel) = ")));
    assert_eq!(lab.conflicts("shore").unwrap().len(), others.len());
}

fn fleet_with_a_plan() -> (Lab, Program) {
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("vessel")]));
    sh(lab.mount("shore"), "echo whole > plan");
    converge(&lab);
    let program = Program::start(lab.mount("vessel"));
    (lab, program)
}

fn crash_after(code: &str) {
    for knows_better in [false, true] {
        let (lab, mut program) = fleet_with_a_plan();
        program.run("import subprocess");
        let leaves = empty_plan(&lab, &mut program, code, knows_better, || lab.kill("vessel").unwrap());
        drop(program);
        lab.start("vessel").unwrap();
        converge(&lab);
        assert_plan(&lab, "whole\n", leaves);
    }
}

#[test]
fn a_crash_does_not_publish_a_file_that_a_shell_has_emptied_for_a_command() {
    if !privileged() {
        return;
    }
    crash_after(REDIRECT);
}

#[test]
fn nor_one_that_a_program_has_emptied_and_left_to_its_child() {
    if !privileged() {
        return;
    }
    crash_after(
        "output = open('plan', 'w'); child = subprocess.Popen(['cat'], stdin=subprocess.PIPE, stdout=output); output.close()",
    );
}

#[test]
fn a_backup_of_a_file_that_a_shell_has_emptied_for_a_command_leaves_no_empty_copy() {
    if !privileged() {
        return;
    }
    for knows_better in [false, true] {
        let (lab, mut program) = fleet_with_a_plan();
        empty_plan(&lab, &mut program, REDIRECT, knows_better, || lab.pause("vessel").unwrap());
        lab.snapshot_disk("vessel", "busy").unwrap();
        lab.resume("vessel").unwrap();
        program.run("os.write(output, b'newer'); os.close(output)");
        drop(program);
        converge(&lab);
        lab.roll_back("vessel", "busy").unwrap();
        lab.start("vessel").unwrap();
        converge(&lab);
        assert_plan(&lab, "newer", Leaves::Nothing);
    }
}

#[test]
fn a_file_that_was_emptied_and_closed_is_empty_after_a_crash_or_has_an_empty_copy() {
    if !privileged() {
        return;
    }
    let (lab, mut program) = fleet_with_a_plan();
    let node = lab.pid("vessel").unwrap();
    // Stopped at once, the node has no time to act on the release that follows the close.
    program.run(&format!(
        "os.close(os.open('plan', os.O_WRONLY | os.O_TRUNC)); os.kill({node}, {})",
        libc::SIGSTOP
    ));
    lab.kill("vessel").unwrap();
    drop(program);
    lab.start("vessel").unwrap();
    converge(&lab);
    // The release may have been quicker than the signal.
    let mut found = listing(lab.mount("shore"));
    found.sort_by_key(String::len);
    assert!(found == ["plan = "] || found == ["plan = whole", "plan (conflict from vessel) = "], "{found:?}");
    assert_eq!(lab.conflicts("shore").unwrap().len(), found.len() - 1);
}

#[test]
fn once_it_has_been_released_it_stays_empty() {
    if !privileged() {
        return;
    }
    let (lab, mut program) = fleet_with_a_plan();
    program.run("os.close(os.open('plan', os.O_WRONLY | os.O_TRUNC))");
    eventually("the release", || status(&lab, "vessel", "plan")["unfinished"] == false);
    lab.kill("vessel").unwrap();
    drop(program);
    lab.start("vessel").unwrap();
    converge(&lab);
    assert_plan(&lab, "", Leaves::Nothing);
}

#[test]
fn a_stale_editors_unfinished_rewrite_leaves_the_name_to_the_whole_version() {
    if !privileged() {
        return;
    }
    for (written, copies) in [("", None), ("half", Some("plan (conflict from vessel) = half"))] {
        let (lab, mut program) = fleet_with_a_plan();
        program.run("open('plan').read()");
        sh(lab.mount("shore"), "echo unseen > plan");
        lab.settle(PATIENCE).unwrap();
        program.run(&format!("{REDIRECT}; os.write(output, b'{written}')"));
        lab.stop("vessel").unwrap();
        drop(program);
        lab.start("vessel").unwrap();
        converge(&lab);
        let mut found = listing(lab.mount("shore"));
        found.sort_by_key(String::len);
        assert_eq!(found, Vec::from_iter(["plan = unseen"].into_iter().chain(copies)));
    }
}
