//! What is dropped and when, and what a transfer costs.

use hawser_model::{Attrs, Body, Name, codec};
use hawser_replica::transfer::{self, Answer, Inquiry, Step as TransferStep, TransferError};
use hawser_replica::{Command, EFFORT, Log, Refusal, Reply};
use hawser_sim::history::{Act, PRIMARY, Step};
use hawser_sim::hostile::{LIAR, Replica, VICTIM};
use hawser_tree::storage::{Rows, Table};
use hawser_tree::{At, Call, Ino, View};

use crate::story::*;

const DAY: i64 = 86_400;

impl Story {
    /// Every site that is there does all its chores, as often as it takes.
    fn tidy(self, sites: &[usize]) -> Self {
        let turns = sites.iter().cycle().take(3 * sites.len());
        turns.fold(self, |story, &site| {
            story.meet(site, BERGEN).step(Step::Tidy(site, 1000)).meet(site, BERGEN)
        })
    }

    fn tidy_all(self) -> Self {
        self.tidy(&[SKARV, TERNE, LUNDE, BERGEN])
    }

    fn on_day(self, day: i64) -> Self {
        (BERGEN..=LUNDE).fold(self, |story, site| story.step(Step::Skew(site, day * DAY)))
    }

    fn rows(&self, site: usize, table: Table) -> usize {
        self.0.rows(site).scan(table, &[], &[]).count()
    }
}

#[test]
fn history_stays_for_thirty_days_and_then_for_as_long_as_a_site_is_away() {
    let story = Story::after(&[write("f", "1"), write("f", "2"), write("g", "3")]);
    let story = story.at(BERGEN, &[write("f", "4"), rm("g")]).settle();
    let kept = |story: &Story| [Table::Versions, Table::Objects].map(|table| story.rows(SKARV, table));
    let all = kept(&story);

    let story = story.on_day(29).tidy(&[SKARV, TERNE, BERGEN]).on_day(400).tidy(&[SKARV, TERNE, BERGEN]);
    let holding_back = Log::new(story.0.rows(SKARV)).holding_back(hawser_model::Time::from_parts(1 << 40, 0));
    assert_eq!((kept(&story), holding_back), (all, vec![story.0.view(LUNDE).site()]));
    let story = story.on_day(29).tidy_all();
    assert_eq!(kept(&story), all);
    let story = story.on_day(31).tidy_all();
    assert_eq!(kept(&story), [0, all[1] - 1]);
    story.settle().ends_with(&["f=4"], &[]);
}

#[test]
fn saves_deletes_and_settled_conflicts_leave_nothing_behind() {
    let mut story = Story::after(&[write("f", "0")]).step(Step::KeepNothing);
    let mut sizes = Vec::new();
    for round in 0..4 {
        let text = |who| format!("{who}{round}");
        story = story.at(SKARV, &[write("f", &text("s")), write("scratch", &text("x"))]);
        story = story.at(TERNE, &[write("f", &text("t"))]).commit(&[SKARV, TERNE]);
        story = story
            .at(LUNDE, &[mv("f (conflict from Terne)", "f"), rm("scratch")])
            .settle()
            .tidy_all()
            .settle();
        let tables = [Table::Objects, Table::Versions, Table::Log, Table::Commits, Table::Origins];
        sizes.push(tables.map(|table| story.rows(TERNE, table)));
        let view = story.0.view(TERNE);
        let file = view.lookup(Ino::ROOT, &Name::new("f").unwrap()).unwrap().seen.object;
        assert!(!view.object(file).unwrap().has_forked());
    }
    assert!(sizes.iter().all(|size| *size == sizes[0]), "{sizes:?}");

    // An idle fleet has nothing more to say.
    let csn = Log::new(story.0.rows(BERGEN)).csn();
    assert_eq!(Log::new(story.tidy_all().0.rows(BERGEN)).csn(), csn);
}

#[test]
fn a_site_that_still_shows_an_old_version_does_not_let_it_be_forgotten() {
    let story = Story::after(&[write("f", "1")]).step(Step::KeepNothing).at(BERGEN, &[write("f", "2")]);
    let story =
        story.step(Step::Talk(SKARV, BERGEN)).step(Step::Tidy(SKARV, 1000)).step(Step::Talk(SKARV, BERGEN));
    story.tidy(&[TERNE, LUNDE, BERGEN]).step(Step::Talk(SKARV, BERGEN)).shows(SKARV, &["f=1"]);
}

#[test]
fn a_restored_site_keeps_what_it_saves_on_forgotten_files() {
    let story = Story::after(&[write("f", "1"), write("g", "2"), write("h", "3")]).step(Step::KeepNothing);
    let story = story.step(Step::Backup(SKARV)).at(BERGEN, &[write("f", "4"), rm("g"), rm("h")]).settle();
    let story = story.tidy_all().step(Step::Restore(SKARV));
    let story =
        story.at(SKARV, &[write("f", "5"), write("g", "6"), mv("h", "i"), Act::Mkdir("own".into())]).settle();
    let recovered = story.0.shown(BERGEN).nodes().find(|node| node.path.starts_with("Recovered/")).unwrap();
    assert_eq!(recovered.item.attrs.mode, 0o600);
    let path = recovered.path.clone();
    story.ends_with(
        &["Recovered/", &format!("{path}=6"), "f=4", "f (conflict from Skarv)=5", "own/"],
        &["edit-edit f: Skarv", &format!("recovered {path}: Skarv")],
    );
}

fn make_directories(site: &mut Replica, prefix: &str, count: usize) {
    for n in 0..count {
        let at = At { dir: Ino::ROOT, name: Name::new(format!("{prefix} {n}")).unwrap() };
        let call =
            Call::Create { at, body: Body::Directory, attrs: Attrs::default(), held_by: None, basis: None };
        site.execute(&Command::Call { uid: 0, call }).unwrap();
        site.execute(&Command::Seal).unwrap();
    }
}

/// Goes through at most `rounds` of a transfer, and returns the bytes said and the last step's outcome.
fn transfer(site: &mut Replica, source: &Replica, rounds: usize) -> (usize, Result<Reply, Refusal>) {
    let command = |step| Command::Transfer { id: rounds as u64, step };
    site.execute(&command(TransferStep::Begin)).unwrap();
    let (rows, mut bytes) = (site.rows.clone(), 0);
    let mut inquiry = Inquiry::for_transfer(&rows);
    for _ in 0..rounds {
        let question = inquiry.question();
        let Some(answer) = transfer::answer(&source.rows, &question) else {
            let outcome =
                site.execute(&command(TransferStep::Adopt(inquiry.summit().unwrap().clone().into())));
            while site.execute(&Command::Ingest { batches: Vec::new(), effort: EFFORT }) == Ok(Reply::Again) {
            }
            return (bytes, outcome);
        };
        bytes += codec::encode(&(&question, &answer)).len();
        for step in TransferStep::staging(&inquiry.hear(&rows, answer).unwrap()) {
            site.execute(&command(step)).unwrap();
        }
    }
    (bytes, Ok(Reply::Again))
}

/// A site and the primary that share so many directories, of which the primary has made `more` since.
fn parted(shared: usize, more: usize) -> (Replica, Replica) {
    let (mut site, mut primary) = (Replica::new(LIAR), Replica::new(PRIMARY));
    make_directories(&mut primary, "old", shared);
    site.trade(&mut primary);
    make_directories(&mut primary, "new", more);
    (site, primary)
}

#[test]
fn a_transfer_grows_with_the_difference_and_hardly_with_the_tree() {
    let bytes = |shared, more| {
        let (mut site, primary) = parted(shared, more);
        let (bytes, outcome) = transfer(&mut site, &primary, usize::MAX);
        assert_eq!((outcome, Log::new(&site.rows).csn()), (Ok(Reply::Done), Log::new(&primary.rows).csn()));
        assert!(View::new(&site.rows).lookup(Ino::ROOT, &Name::new("new 9").unwrap()).is_ok());
        bytes
    };
    let (small, large, changed) = (bytes(100, 10), bytes(10_000, 10), bytes(100, 1000));
    assert!(large < 2 * small && changed > 10 * small, "{small}, {large} and {changed} bytes");
}

#[test]
fn a_transfer_that_is_cut_short_shows_nothing_and_leaves_less_for_the_next() {
    let (mut site, primary) = parted(0, 10_000);
    let (whole, _) = transfer(&mut site.clone(), &primary, usize::MAX);
    let before = View::new(&site.rows).totals();
    let (first, _) = transfer(&mut site, &primary, 4);
    assert_eq!(View::new(&site.rows).totals(), before);
    assert!((whole / 3..whole).contains(&first), "{first} of {whole} bytes");
    let (second, outcome) = transfer(&mut site, &primary, usize::MAX);
    assert!(outcome.is_ok() && first + second < whole + whole / 10, "{first} and {second} of {whole} bytes");

    // The gateway that began the first has no say any more.
    let late = Command::Transfer { id: 4, step: TransferStep::Stage(Vec::new()) };
    assert_eq!(site.execute(&late), Err(TransferError::Overtaken.into()));
}

#[test]
fn a_state_that_lacks_some_of_this_sites_commits_is_not_adopted() {
    let (mut site, _) = parted(5, 0);
    let items = View::new(&site.rows).totals().items;
    _ = transfer(&mut site, &Replica::new(VICTIM), usize::MAX);
    assert_eq!((Log::new(&site.rows).floor().0, View::new(&site.rows).totals().items), (0, items));
}

#[test]
fn a_primary_adopts_a_state_only_if_it_has_signed_commits_that_it_lacks() {
    let cold = Command::Restart { nonce: 7, cold: true };
    let (site, mut primary) = parted(5, 0);
    let mut restored = Replica::new(PRIMARY);
    primary.execute(&cold).unwrap();
    restored.execute(&cold).unwrap();

    // The site claims one more commit than it has.
    let Some(Answer::Summit(Some(summit))) = transfer::answer(&site.rows, &transfer::Question::Open) else {
        panic!()
    };
    let mut forged = codec::encode(&summit);
    forged[1] += 1;
    let summit: Box<transfer::Summit> = codec::decode(&forged).unwrap();
    assert_eq!(summit.csn(), Log::new(&primary.rows).csn().next());
    primary.execute(&Command::Transfer { id: 0, step: TransferStep::Begin }).unwrap();
    let adopt = Command::Transfer { id: 0, step: TransferStep::Adopt(summit) };
    assert_eq!(primary.execute(&adopt), Err(TransferError::Unproven.into()));

    assert_eq!(transfer(&mut restored, &site, usize::MAX).1, Ok(Reply::Done));
}

#[test]
fn an_answer_out_of_turn_is_refused() {
    let site = Replica::new(VICTIM);
    let mut inquiry = Inquiry::for_audit(&site.rows);
    let summit = transfer::answer(&site.rows, &inquiry.question()).unwrap();
    assert!(inquiry.hear(&site.rows, Answer::Verdicts(Vec::new())).is_err());
    inquiry.hear(&site.rows, summit.clone()).unwrap();
    assert!(
        inquiry.hear(&site.rows, summit).is_err()
            && inquiry.hear(&site.rows, Answer::Verdicts(Vec::new())).is_err()
    );
}
