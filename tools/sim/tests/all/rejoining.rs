//! Adopting another site's state: what that costs, whose word it takes, and the last resort.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hawser_model::{
    AttrChange, Attrs, Body, Content, ContentId, FleetChange, Member, Name, SealedAuthority, SiteKey, Time,
    codec,
};
use hawser_replica::transfer::{self, Answer, Inquiry, Question, Step, Summit, TransferError};
use hawser_replica::{Command, EFFORT, Exchange, Log, Message, Refusal, Reply, take_over};
use hawser_sim::history::PRIMARY;
use hawser_sim::hostile::{LIAR, Replica, VICTIM};
use hawser_sim::shown::Tree;
use hawser_sim::signing_key;
use hawser_tree::storage::{Rows, Scan, Table};
use hawser_tree::{At, Call, Ino, RenameMode, Save, View};

const BYSTANDER: usize = 3;

fn make_directories(site: &mut Replica, prefix: &str, count: usize) {
    for n in 0..count {
        let at = At { dir: Ino::ROOT, name: Name::new(format!("{prefix} {n}")).unwrap() };
        let call =
            Call::Create { at, body: Body::Directory, attrs: Attrs::default(), held_by: None, basis: None };
        site.execute(&Command::Call { uid: 0, call }).unwrap();
        site.execute(&Command::Seal).unwrap();
    }
}

fn shows(site: &Replica, name: &str) -> bool {
    View::new(&site.rows).lookup(Ino::ROOT, &Name::new(name).unwrap()).is_ok()
}

fn answer(source: &Replica, question: &Question) -> Option<Answer> {
    let authority = View::new(&source.rows).is_primary().then(|| signing_key(PRIMARY));
    transfer::answer(&source.rows, authority.as_ref(), question)
}

fn summit(site: &Replica, source: &Replica) -> Box<Summit> {
    let Some(Answer::Summit(Some(summit))) = answer(source, &Question::open(&Log::new(&site.rows))) else {
        panic!()
    };
    summit
}

/// Goes through at most `rounds` of a transfer, and returns the bytes said and the last step's outcome.
fn transfer(site: &mut Replica, source: &Replica, rounds: usize) -> (usize, Result<Reply, Refusal>) {
    let (command, summit) = (|step| Command::Transfer { id: rounds as u64, step }, summit(site, source));
    if let Err(refusal) = site.execute(&command(Step::Begin(summit.clone()))) {
        return (0, Err(refusal));
    }
    let (rows, mut bytes) = (site.rows.clone(), 0);
    let mut inquiry = Inquiry::for_transfer(&rows, &summit, false);
    for _ in 0..rounds {
        let question = inquiry.question();
        let Some(answer) = answer(source, &question) else {
            let outcome = site.execute(&command(inquiry.conclude(&site.rows, &summit)));
            while site.execute(&Command::Ingest { batches: Vec::new(), effort: EFFORT }) == Ok(Reply::Again) {
            }
            return (bytes, outcome);
        };
        bytes += codec::encode(&(&question, &answer)).len();
        for step in inquiry.hear(&rows, answer).unwrap() {
            site.execute(&command(step)).unwrap();
        }
    }
    (bytes, Ok(Reply::Again))
}

fn become_primary(site: &mut Replica) {
    let change = take_over(&Log::new(&site.rows), &signing_key(PRIMARY), SealedAuthority([0; 32]));
    site.execute(&Command::Fleet(change)).unwrap();
    while !Log::new(&site.rows).is_committing() {
        site.execute(&Command::OpenEpoch { effort: EFFORT }).unwrap();
    }
}

/// A site and a new primary that share so many directories. The site has one commit of the old primary
/// besides, and the new one has made `more` directories.
fn parted(shared: usize, more: usize) -> (Replica, Replica) {
    let [mut site, mut old, mut new] = [LIAR, PRIMARY, VICTIM].map(Replica::new);
    make_directories(&mut old, "old", shared);
    new.trade(&mut old);
    make_directories(&mut old, "late", 1);
    site.trade(&mut old);
    become_primary(&mut new);
    make_directories(&mut new, "new", more);
    (site, new)
}

#[test]
fn a_transfer_grows_with_the_difference_and_hardly_with_the_tree() {
    let bytes = |shared, more| {
        let (mut site, primary) = parted(shared, more);
        let (bytes, outcome) = transfer(&mut site, &primary, usize::MAX);
        assert_eq!((outcome, Log::new(&site.rows).csn()), (Ok(Reply::Done), Log::new(&primary.rows).csn()));
        assert!(shows(&site, "new 9"));
        bytes
    };
    let (small, large, changed) = (bytes(100, 10), bytes(10_000, 10), bytes(100, 1000));
    assert!(large < 2 * small && changed > 10 * small, "{small}, {large} and {changed} bytes");
}

#[test]
fn what_is_taken_back_is_shown_and_committed_again() {
    let (mut site, mut primary) = parted(5, 0);
    assert_eq!(transfer(&mut site, &primary, usize::MAX).1, Ok(Reply::Done));
    assert!(
        shows(&site, "late 0") && !shows(&primary, "late 0") && Log::new(&site.rows).commits_taken_back() > 0
    );
    site.trade(&mut primary);
    assert!(shows(&primary, "late 0") && Log::new(&site.rows).tentative_entries() == 0);
}

#[test]
fn a_transfer_that_is_cut_short_shows_nothing_and_leaves_less_for_the_next() {
    let (mut site, primary) = parted(0, 10_000);
    let (whole, _) = transfer(&mut site.clone(), &primary, usize::MAX);
    let before = View::new(&site.rows).totals();
    let (first, _) = transfer(&mut site, &primary, 6);
    assert_eq!(View::new(&site.rows).totals(), before);
    assert!((whole / 3..whole).contains(&first), "{first} of {whole} bytes");
    let (second, outcome) = transfer(&mut site, &primary, usize::MAX);
    assert!(outcome.is_ok() && first + second < whole + whole / 10, "{first} and {second} of {whole} bytes");

    // The gateway that began the first has no say any more.
    let late = Command::Transfer { id: 6, step: Step::Stage(Vec::new()) };
    assert_eq!(site.execute(&late), Err(TransferError::Overtaken.into()));
}

#[test]
fn the_state_of_a_log_that_does_not_prevail_is_not_adopted() {
    let (mut site, mut primary) = parted(5, 0);
    let before = (site.clone(), primary.clone());
    assert_eq!(
        transfer(&mut site, &Replica::new(VICTIM), usize::MAX).1,
        Err(TransferError::Overtaken.into())
    );
    assert_eq!(transfer(&mut primary, &site, usize::MAX).1, Err(TransferError::Overtaken.into()));
    assert_eq!((site, primary), before);
}

#[test]
fn a_site_gives_way_only_to_commits_that_a_primary_has_signed() {
    let (mut site, primary) = parted(5, 0);
    let mut forged = codec::encode(&summit(&site, &primary));
    forged[1] += 1;
    let summit: Box<Summit> = codec::decode(&forged).unwrap();
    assert_eq!(summit.csn(), Log::new(&primary.rows).csn().next());
    assert_eq!(
        site.execute(&Command::Transfer { id: 0, step: Step::Begin(summit) }),
        Err(TransferError::Unproven.into())
    );
}

/// Changes a directory's mode with no entry, as a bug or a hostile member might.
fn tamper(site: &mut Replica, name: &str) {
    let mut tree = hawser_tree::Tree::open(&site.rows, Time(0));
    let id = tree.view().lookup(Ino::ROOT, &Name::new(name).unwrap()).unwrap().seen.object;
    let mut object = tree.view().object(id).unwrap();
    object.branches[0].attrs.mode = 0o777;
    tree.replace(id, Some(object), None, false);
    let (changes, _) = tree.finish();
    site.rows.apply(changes);
}

#[test]
fn any_site_can_serve_the_state_and_none_can_alter_it() {
    let (mut site, mut primary) = parted(5, 5);
    let mut relay = Replica::new(BYSTANDER);
    relay.trade(&mut primary);
    let mut liar = relay.clone();
    tamper(&mut liar, "new 3");
    assert_eq!(transfer(&mut site, &liar, usize::MAX).1, Err(TransferError::Mismatch.into()));
    assert!(!shows(&site, "new 3"));
    assert_eq!(transfer(&mut site, &relay, usize::MAX).1, Ok(Reply::Done));
    assert_eq!(
        View::new(&site.rows).lookup(Ino::ROOT, &Name::new("new 3").unwrap()).unwrap().attrs,
        Attrs::default()
    );
}

#[test]
fn a_site_that_is_never_idle_still_finds_that_its_state_differs() {
    let [mut site, mut primary] = [LIAR, PRIMARY].map(Replica::new);
    make_directories(&mut primary, "shared", 1);
    site.trade(&mut primary);
    let has_diverged = |site: &Replica| {
        !Exchange::new(signing_key(LIAR), Duration::ZERO).diverged(&Log::new(&site.rows)).is_empty()
    };
    // No bytes are fetched here, so it always has files incoming.
    assert!(Log::new(&site.rows).settled_digest().is_none() && !has_diverged(&site));
    tamper(&mut site, "shared 0");
    let at = At { dir: Ino::ROOT, name: Name::new("shared 0").unwrap() };
    primary.execute(&Command::Call { uid: 0, call: Call::RemoveDir(at) }).unwrap();
    primary.execute(&Command::Seal).unwrap();
    site.trade(&mut primary);
    assert!(has_diverged(&site));
}

#[test]
fn a_transfer_reads_little_more_of_a_large_tree_than_of_a_small_one() {
    let reads = |shared| {
        let (mut site, primary) = parted(shared, 10);
        let summit = summit(&site, &primary);
        site.execute(&Command::Transfer { id: 0, step: Step::Begin(summit.clone()) }).unwrap();
        let (ours, theirs) = (Counting::new(&site.rows), Counting::new(&primary.rows));
        let mut inquiry = Inquiry::for_transfer(&ours, &summit, false);
        while let Some(answer) = transfer::answer(&theirs, Some(&signing_key(PRIMARY)), &inquiry.question()) {
            inquiry.hear(&ours, answer).unwrap();
        }
        ours.objects.into_inner() + theirs.objects.into_inner()
    };
    let (small, large) = (reads(100), reads(10_000));
    assert!(large < 3 * small, "{small} and {large} objects");
}

struct Counting<'a> {
    rows: &'a dyn Rows,
    objects: AtomicUsize,
}

impl<'a> Counting<'a> {
    fn new(rows: &'a dyn Rows) -> Self {
        Self { rows, objects: AtomicUsize::new(0) }
    }
}

impl Rows for Counting<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        let count = move |_: &_| _ = self.objects.fetch_add(usize::from(table == Table::Objects), Relaxed);
        Box::new(self.rows.scan(table, prefix, from).inspect(count))
    }
}

#[test]
fn a_site_that_has_only_begun_to_give_way_tells_the_old_primary_of_the_new() {
    let ((mut site, primary), mut old) = (parted(0, 0), Replica::new(PRIMARY));
    _ = transfer(&mut site, &primary, 0);
    assert!(Log::new(&site.rows).may_give_way());
    let said = old.trade(&mut site);
    let Some(&Message::Tenure(proof)) = said.iter().find(|it| matches!(it, Message::Tenure(_))) else {
        panic!("{said:?}")
    };
    old.execute(&Command::Recognise(proof)).unwrap();
    assert!(
        !Log::new(&old.rows).is_committing()
            && View::new(&old.rows).primary() == View::new(&primary.rows).site()
    );
}

#[test]
fn of_two_sites_that_take_over_at_once_the_loser_doubts_its_commits_as_soon_as_it_hears() {
    let mut rivals = [VICTIM, LIAR].map(Replica::new);
    rivals.iter_mut().for_each(become_primary);
    rivals.sort_by_key(|site| Log::new(&site.rows).latest_tenure());
    let [mut loser, mut winner] = rivals;
    for message in loser.trade(&mut winner) {
        if let Message::Tenure(proof) = message {
            loser.execute(&Command::Recognise(proof)).unwrap();
        }
    }
    assert_eq!(View::new(&loser.rows).primary(), View::new(&winner.rows).site());
    assert!(Log::new(&loser.rows).may_give_way() && !Log::new(&winner.rows).may_give_way());
}

#[test]
fn what_one_site_has_had_staged_is_compared_again_with_the_next() {
    let (mut site, primary) = parted(500, 0);
    let id = View::new(&site.rows).lookup(Ino::ROOT, &Name::new("old 250").unwrap()).unwrap().seen.object;
    let mut other = primary.clone();
    tamper(&mut other, "old 250");
    let step = |site: &mut Replica, step| site.execute(&Command::Transfer { id: 1, step }).unwrap();
    let begin = Step::Begin(summit(&site, &other));
    step(&mut site, begin);
    let (rows, mut inquiry) = (site.rows.clone(), Inquiry::for_audit(&site.rows));
    while let Some(answer) = answer(&other, &inquiry.question()) {
        inquiry.hear(&rows, answer).unwrap().into_iter().for_each(|staged| _ = step(&mut site, staged));
    }
    assert_eq!(transfer(&mut site, &primary, usize::MAX).1, Ok(Reply::Done));
    assert_eq!(View::new(&site.rows).object(id), View::new(&primary.rows).object(id));
}

#[test]
fn objects_that_are_longer_than_a_message_are_sent_and_staged_in_slices() {
    let (mut site, mut source) = parted(40, 0);
    let mut long = Vec::new();
    for name in ["old 7", "old 8", "old 30"] {
        let mut tree = hawser_tree::Tree::open(&source.rows, Time(0));
        let id = tree.view().lookup(Ino::ROOT, &Name::new(name).unwrap()).unwrap().seen.object;
        let mut object = tree.view().object(id).unwrap();
        object.branches[0].attrs.xattrs.insert(name.into(), vec![7; hawser_replica::MAX_MESSAGE_BYTES + 100]);
        tree.replace(id, Some(object.clone()), None, false);
        let (changes, _) = tree.finish();
        source.rows.apply(changes);
        long.push(object);
    }
    let begin = Step::Begin(summit(&site, &source));
    site.execute(&Command::Transfer { id: 1, step: begin }).unwrap();
    let (rows, mut inquiry) = (site.rows.clone(), Inquiry::for_audit(&site.rows));
    while let Some(answer) = answer(&source, &inquiry.question()) {
        assert!(codec::encode(&answer).len() < 2 << 20);
        for step in inquiry.hear(&rows, answer).unwrap() {
            assert!(codec::encode(&step).len() < 2 << 20);
            site.execute(&Command::Transfer { id: 1, step }).unwrap();
        }
    }
    let staged = site.rows.scan(Table::Staged, &[], &[]).map(|(_, row)| codec::decode(&row).unwrap());
    let staged: Vec<transfer::Difference> = staged.collect();
    for object in long {
        let piece = Some(transfer::Piece::Object(object));
        assert!(staged.iter().any(|(_, other)| *other == piece));
    }
}

#[test]
fn an_answer_out_of_turn_is_refused() {
    let site = Replica::new(VICTIM);
    let mut inquiry = Inquiry::for_audit(&site.rows);
    for answer in [Answer::Verdicts(Vec::new()), Answer::Pages(Vec::new()), Answer::Summit(None)] {
        assert!(inquiry.hear(&site.rows, answer).is_err());
    }
}

/// The primary keeps nothing, and all of `others` acknowledge, until every one of them has swept its log.
fn truncate(primary: &mut Replica, others: &mut [&mut Replica]) {
    primary.execute(&Command::Fleet(FleetChange::Retain { seconds: 0 })).unwrap();
    let tidy = |site: &mut Replica| {
        let wanted = View::new(&site.rows).wants(None).map(|want| want.seen).collect();
        site.execute(&Command::Land(wanted)).unwrap();
        while let Some(chore) =
            Log::new(&site.rows).chore(hawser_replica::Now { time: Time(0), elapsed_ms: 0 }, EFFORT)
        {
            site.execute(&chore).unwrap();
        }
    };
    for _ in 0..4 {
        for site in &mut *others {
            site.trade(primary);
            tidy(site);
        }
        tidy(primary);
    }
}

#[test]
fn a_site_that_has_truncated_commits_which_the_fleet_lacks_saves_their_work_again() {
    let [mut primary, mut site, mut second, mut third] = [PRIMARY, LIAR, VICTIM, BYSTANDER].map(Replica::new);
    make_directories(&mut primary, "abandoned", 2);
    truncate(&mut primary, &mut [&mut site, &mut second, &mut third]);
    let dir = View::new(&site.rows).lookup(Ino::ROOT, &Name::new("abandoned 1").unwrap()).unwrap().ino;
    let (at, attrs) = (At { dir, name: Name::new("link").unwrap() }, Attrs::new(0o700, 7, 7));
    let call = Call::Create {
        at: at.clone(),
        body: Body::Symlink(b"x".to_vec()),
        attrs: attrs.clone(),
        held_by: None,
        basis: None,
    };
    site.execute(&Command::Call { uid: 7, call }).unwrap();
    let link = View::new(&site.rows).lookup(dir, &at.name).unwrap().ino;

    // The whole fleet is restored from older backups and goes on, and then one site from a newer backup.
    let [mut primary, mut restored, mut second, mut third] =
        [PRIMARY, LIAR, VICTIM, BYSTANDER].map(Replica::new);
    for (site, nonce) in [&mut primary, &mut restored, &mut second, &mut third].into_iter().zip(100..) {
        site.execute(&Command::Restart { nonce, cold: true }).unwrap();
    }
    primary.execute(&Command::OpenEpoch { effort: EFFORT }).unwrap();
    make_directories(&mut primary, "kept", 50);
    truncate(&mut primary, &mut [&mut restored, &mut second, &mut third]);
    site.execute(&Command::Restart { nonce: 200, cold: true }).unwrap();

    assert_eq!(transfer(&mut site, &second, usize::MAX).1, Ok(Reply::Done));
    assert_eq!(
        View::new(&site.rows).lookup(dir, &at.name).map(|item| (item.ino, item.attrs)),
        Ok((link, attrs))
    );
    site.trade(&mut primary);
    assert_eq!(Log::new(&site.rows).tentative_entries(), 0);
    let tree = Tree::read(&View::new(&primary.rows)).unwrap();
    for path in ["abandoned 0", "abandoned 1/link", "kept 49"] {
        assert!(tree.nodes().any(|node| node.path == path), "{path} is not in {tree}");
    }
}

#[test]
fn such_a_site_also_moves_and_deletes_again_what_the_fleet_has_left_alone() {
    let at = |dir, name: &str| At { dir, name: Name::new(name).unwrap() };
    let top = |name| at(Ino::ROOT, name);
    let call = |site: &mut Replica, call| {
        site.execute(&Command::Call { uid: 0, call }).unwrap();
        site.execute(&Command::Seal).unwrap();
    };
    let mv = |from, to| Call::Rename {
        from,
        to,
        mode: RenameMode::Replace,
        basis: None,
        remover: None,
        just_closed: false,
    };
    let settle = |[primary, a, b, c]: &mut [Replica; 4]| truncate(primary, &mut [a, b, c]);

    let mut fleet = [PRIMARY, LIAR, VICTIM, BYSTANDER].map(Replica::new);
    for name in ["renamed", "filed", "both", "deleted", "spared"] {
        let (body, attrs) = (Body::Symlink(name.into()), Attrs::default());
        call(&mut fleet[0], Call::Create { at: top(name), body, attrs, held_by: None, basis: None });
    }
    settle(&mut fleet);
    let mut restored = fleet.clone();

    make_directories(&mut fleet[1], "folder", 1);
    let folder = View::new(&fleet[1].rows).lookup(Ino::ROOT, &top("folder 0").name).unwrap().ino;
    call(&mut fleet[1], mv(top("renamed"), top("new name")));
    call(&mut fleet[1], mv(top("filed"), at(folder, "filed")));
    call(&mut fleet[1], mv(top("both"), top("ours")));
    for name in ["deleted", "spared"] {
        call(&mut fleet[1], Call::Unlink(top(name), None));
    }
    settle(&mut fleet);

    for (site, nonce) in restored.iter_mut().zip(100..) {
        site.execute(&Command::Restart { nonce, cold: true }).unwrap();
    }
    restored[0].execute(&Command::OpenEpoch { effort: EFFORT }).unwrap();
    call(&mut restored[0], mv(top("both"), top("theirs")));
    call(&mut restored[0], mv(top("spared"), top("still wanted")));
    make_directories(&mut restored[0], "kept", 50);
    settle(&mut restored);

    let site = &mut fleet[1];
    site.execute(&Command::Restart { nonce: 200, cold: true }).unwrap();
    assert_eq!(transfer(site, &restored[2], usize::MAX).1, Ok(Reply::Done));
    site.trade(&mut restored[0]);
    let view = View::new(&restored[0].rows);
    let tree = Tree::read(&view).unwrap();
    let has = |path| tree.nodes().any(|node| node.path == path);
    assert!(
        ["new name", "folder 0/filed", "theirs", "still wanted", "kept 49"].into_iter().all(has),
        "{tree}"
    );
    assert!(!["renamed", "filed", "ours", "deleted"].into_iter().any(has), "{tree}");
    assert!(view.conflicts().iter().any(|record| record.wanted == Some(vec![top("ours").name])));
}

const TOP: &str = "yard 0";
const HEIR: u32 = 7002;

/// In [`TOP`], does `mkdir PATH`, `make PATH`, `mv FROM TO`, `rm PATH`, `rmdir PATH`, `close PATH`, `open PATH`, `give PATH` (to another owner) and `save PATH`,
/// with semicolons between.
fn play(site: &mut Replica, script: &str) {
    for line in script.split_terminator("; ") {
        let (view, words) = (View::new(&site.rows), Vec::from_iter(line.split(' ')));
        let find = |at: At| view.lookup(at.dir, &at.name).unwrap().ino;
        let at = |word: usize| {
            let names = [TOP]
                .into_iter()
                .chain(words[word].split('/'))
                .map(|name| At { dir: Ino::ROOT, name: Name::new(name).unwrap() });
            names.reduce(|above, next| At { dir: find(above), ..next }).unwrap()
        };
        let create = |body, mode| {
            let attrs = Attrs::new(mode, 7001, 7000);
            Call::Create { at: at(1), body, attrs, held_by: None, basis: None }
        };
        let call = match words[0] {
            "mkdir" => create(Body::Directory, 0o755),
            "make" => create(Body::File(Content::EMPTY), 0o644),
            "mv" => {
                let (from, to, mode) = (at(1), at(2), RenameMode::Replace);
                Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false }
            }
            "rm" => Call::Unlink(at(1), None),
            "rmdir" => Call::RemoveDir(at(1)),
            "close" => {
                Call::SetAttrs { ino: find(at(1)), changes: vec![AttrChange::LimitMode(0o700)], atime: None }
            }
            "open" => {
                Call::SetAttrs { ino: find(at(1)), changes: vec![AttrChange::Mode(0o755)], atime: None }
            }
            "give" => Call::SetAttrs { ino: find(at(1)), changes: vec![AttrChange::Uid(HEIR)], atime: None },
            "note" => {
                let change = AttrChange::Xattr {
                    name: b"user.note".into(),
                    value: words.get(2).map(|it| it.as_bytes().into()),
                };
                Call::SetAttrs { ino: find(at(1)), changes: vec![change], atime: None }
            }
            "save" => {
                Call::Save(Save::new(find(at(1)), Content { id: ContentId([1; 32]), size: 1 }, Time(0)))
            }
            other => panic!("{other}"),
        };
        drop(view);
        site.execute(&Command::Call { uid: 0, call }).unwrap();
        site.execute(&Command::Seal).unwrap();
    }
}

/// After `common`, a site does `ours`, and a fleet that is restored to that moment does `theirs`. Both drop their commits, and then meet.
/// Returns the fleet's paths, with a `!` after each that is closed to all but its owner, and a `*` if it has been given away.
/// Each value of its note follows, after a `=`.
fn after_two_lives(common: &str, ours: &str, theirs: &str) -> String {
    let settle = |[primary, a, b, c]: &mut [Replica; 4]| truncate(primary, &mut [a, b, c]);
    let mut fleet = [PRIMARY, LIAR, VICTIM, BYSTANDER].map(Replica::new);
    make_directories(&mut fleet[0], "yard", 1);
    play(&mut fleet[0], common);
    settle(&mut fleet);
    let mut restored = fleet.clone();
    play(&mut fleet[1], ours);
    settle(&mut fleet);

    for (site, nonce) in restored.iter_mut().zip(100..) {
        site.execute(&Command::Restart { nonce, cold: true }).unwrap();
    }
    restored[0].execute(&Command::OpenEpoch { effort: EFFORT }).unwrap();
    play(&mut restored[0], theirs);
    make_directories(&mut restored[0], "kept", 50);
    settle(&mut restored);

    let site = &mut fleet[1];
    site.execute(&Command::Restart { nonce: 200, cold: true }).unwrap();
    assert_eq!(transfer(site, &restored[2], usize::MAX).1, Ok(Reply::Done));
    site.trade(&mut restored[0]);
    for site in [&mut *site, &mut restored[0]] {
        let wanted = View::new(&site.rows).wants(None).map(|want| want.seen).collect();
        site.execute(&Command::Land(wanted)).unwrap();
    }
    let [here, there] = [&*site, &restored[0]].map(|site| {
        let view = View::new(&site.rows);
        let spell = |path: &str| {
            let item = |dir, name| view.lookup(dir, &Name::new(name).unwrap()).unwrap();
            let ino = path.split('/').fold(Ino::ROOT, |dir, name| item(dir, name).ino);
            let attrs = view.stat(ino).unwrap().attrs;
            let closed = if attrs.mode & 0o077 == 0 { "!" } else { "" };
            let given = if attrs.uid == HEIR { "*" } else { "" };
            let notes = String::from_iter(attrs.xattrs.values().map(|it| format!("={}", it.escape_ascii())));
            format!("{}{closed}{given}{notes}", path.replacen(&format!("{TOP}/"), "", 1))
        };
        let tree = Tree::read(&view).unwrap();
        let paths = tree.nodes().map(|it| &it.path).filter(|it| it.starts_with(&format!("{TOP}/")));
        let mut paths = Vec::from_iter(paths.map(|it| spell(it)));
        paths.sort();
        paths.join(" ")
    });
    assert_eq!(here, there);
    there
}

fn expect_after_two_lives(stories: &[[&str; 4]]) {
    let outcomes = stories.iter().map(|[common, ours, theirs, _]| after_two_lives(common, ours, theirs));
    assert_eq!(Vec::from_iter(outcomes), Vec::from_iter(stories.iter().map(|[.., tree]| *tree)));
}

#[test]
fn repeated_moves_and_deletes_may_depend_on_each_other() {
    expect_after_two_lives(&[
        ["mkdir a; make a/1; mkdir b; make b/2", "mv a t; mv b a; mv t b", "", "a a/2 b b/1"],
        ["mkdir a; mkdir a/b", "mv a/b b; mkdir b/new; mv a b/new/a", "", "b b/new b/new/a"],
        ["mkdir a; make a/1", "mv a old; mkdir a; make a/2", "", "a a/2 old old/1"],
        ["make a", "mv a first; make a", "", "a first"],
        ["mkdir a; make a/1", "rm a/1; rmdir a; mkdir a; make a/2", "", "a a/2"],
        ["mkdir a; make a/1; make a/2", "mv a/1 1; rm a/2; rmdir a", "", "1"],
        ["mkdir a; make a/1", "rm a/1; rmdir a", "make a/2", "a a/2"],
        ["make a; make b", "mv a b", "", "b"],
        ["mkdir a; mkdir b", "mv a b/a", "mv b a/b", "a a/b"],
    ]);
}

#[test]
fn what_such_a_site_has_moved_outlives_the_fleets_delete() {
    expect_after_two_lives(&[
        ["make a; make b; mkdir filed", "mv a filed/a", "rm a; rm b", "filed filed/a"],
        ["mkdir a; make a/1", "mv a b; make b/2", "rm a/1; rmdir a", "b b/2"],
    ]);
}

#[test]
fn a_repeated_move_opens_nothing_that_a_lost_change_of_mode_had_closed() {
    let common = "mkdir home; close home; make home/pay; mkdir staff";
    expect_after_two_lives(&[
        [common, "close staff; mv home/pay staff/pay", "", "home! staff! staff/pay"],
        [common, "close home/pay; mv home/pay pay", "", "home! pay! staff"],
        [common, "mv home/pay staff/pay", "", "home! staff staff/pay"],
    ]);
}

#[test]
fn such_a_site_changes_modes_and_owners_again_and_leaves_the_fleets_changes() {
    expect_after_two_lives(&[
        ["make a; make b; mkdir c", "close a; close c", "close b", "a! b! c!"],
        ["make a; make b; close a; close b", "open a", "open b", "a b"],
        ["make a; make b", "give a", "give b", "a* b*"],
        ["make a", "close a", "give a; mv a b", "b!*"],
        ["make a", "close a; mv a b", "", "b!"],
        ["make a", "close a", "rm a", ""],
    ]);
}

#[test]
fn a_repeated_change_of_an_attribute_ends_only_a_value_that_its_author_saw() {
    let common = "make a; note a old";
    expect_after_two_lives(&[
        [common, "note a draft; note a ours", "", "a=ours"],
        [common, "note a ours", "note a theirs", "a=ours=theirs"],
        [common, "note a", "", "a"],
        [common, "note a", "note a theirs", "a=theirs"],
        ["make a; note a theirs; note a old", "note a ours", "note a theirs", "a=ours=theirs"],
    ]);
}

#[test]
fn a_repeated_change_of_mode_opens_nothing_that_had_been_replaced() {
    for (common, ours) in [
        ("make pay; close pay", "save pay; open pay"),
        ("mkdir home; close home; make home/pay", "save home/pay; open home"),
    ] {
        let tree = after_two_lives(common, ours, "");
        assert_eq!(["pay", "!", "home!"].map(|part| tree.matches(part).count()), [2, 1, 0], "{tree}");
    }
}

#[test]
fn such_a_site_changes_the_members_again_if_it_has_the_authority() {
    let settle = |[primary, a, b, c]: &mut [Replica; 4]| truncate(primary, &mut [a, b, c]);
    let mut fleet = [PRIMARY, LIAR, VICTIM, BYSTANDER].map(Replica::new);
    settle(&mut fleet);
    let mut restored = fleet.clone();
    let [robbed, sold] = [2, 3].map(|index| View::new(&fleet[index].rows).site());
    let key = SiteKey(signing_key(4).verifying_key().to_bytes());
    let new = Member { id: key.site_id(), name: "new".parse().unwrap(), key, addresses: Vec::new() };
    fleet[0].execute(&Command::Fleet(FleetChange::Rekey(robbed, 1))).unwrap();
    settle(&mut fleet);
    for change in [FleetChange::Retire(sold), FleetChange::Admit(new.clone())] {
        fleet[0].execute(&Command::Fleet(change)).unwrap();
    }

    for (site, nonce) in restored.iter_mut().zip(100..) {
        site.execute(&Command::Restart { nonce, cold: true }).unwrap();
    }
    restored[0].execute(&Command::OpenEpoch { effort: EFFORT }).unwrap();
    make_directories(&mut restored[0], "kept", 50);
    settle(&mut restored);

    let primary = &mut fleet[0];
    primary.execute(&Command::Restart { nonce: 200, cold: true }).unwrap();
    assert_eq!(transfer(primary, &restored[1], usize::MAX).1, Ok(Reply::Done));
    for _ in 0..2 {
        primary.execute(&Command::OpenEpoch { effort: EFFORT }).unwrap();
    }
    restored[1].trade(primary);
    let view = View::new(&restored[1].rows);
    assert_eq!(
        (view.key_generation(robbed), view.retired(), view.member(new.id)),
        (1, vec![sold], Some(new))
    );
}
