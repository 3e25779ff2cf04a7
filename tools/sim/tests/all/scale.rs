//! The work for a call or a batch does not grow with the tree, or with the tentative log.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use hawser_model::{Attrs, Body, EntryId, Name, Time};
use hawser_replica::{Batch, Command, CommitRun, Commits, EFFORT, Log, Message, Signature, execute};
use hawser_sim::Metered;
use hawser_sim::history::PRIMARY;
use hawser_sim::hostile::{BYSTANDER, LIAR, Replica, VICTIM};
use hawser_sim::shown::content;
use hawser_tree::storage::{Key, MemoryRows, Rows, Scan, Table};
use hawser_tree::{At, Call, Ino, RenameMode, View};

fn at(dir: Ino, name: &str) -> At {
    At { dir, name: Name::new(name).unwrap() }
}

/// How many rows each of some commands reads, at a site with so many tentative files in one directory.
fn reads(files: usize) -> Vec<u64> {
    let mut site = Replica::new(VICTIM);
    let big = View::new(&site.rows).lookup(Ino::ROOT, &Name::new("a").unwrap()).unwrap().ino;
    let call = |call| Command::Call { uid: 0, call };
    let create = |name: &str| {
        let body = Body::File(content(name));
        call(Call::Create { at: at(big, name), body, attrs: Attrs::default(), held_by: None, basis: None })
    };
    for file in 0..files {
        site.execute(&create(&format!("file {file}"))).unwrap();
        site.execute(&Command::Seal).unwrap();
    }
    let rename = |from, to| {
        call(Call::Rename {
            from,
            to,
            mode: RenameMode::Replace,
            basis: None,
            remover: None,
            just_closed: false,
        })
    };
    let mut commands = vec![
        create("temporary"),
        rename(at(big, "temporary"), at(big, "file 3")),
        call(Call::Unlink(at(big, "file 4"), None)),
        rename(at(Ino::ROOT, "a"), at(Ino::ROOT, "moved")),
        Command::Seal,
    ];
    // The primary's batch commits a move and an edit that this site's tentative ones must be redone after.
    for peer in [BYSTANDER, PRIMARY] {
        let mut said = Replica::new(VICTIM).trade(&mut Replica::new(peer)).into_iter();
        commands.extend(said.find_map(|said| {
            if let Message::Batch(batch) = said { Some(Command::ingest(batch)) } else { None }
        }));
    }
    let measure = |command: &Command| {
        let rows = Metered::new(&site.rows);
        execute(&rows, Time(0), command).reply.unwrap();
        let reads = rows.reads();
        site.execute(command).unwrap();
        reads
    };
    commands.iter().map(measure).collect()
}

#[test]
fn commands_read_as_many_rows_among_five_thousand_files_as_among_ten() {
    assert_eq!(reads(5_000), reads(10));
}

fn find(site: &Replica, dir: Ino, name: &str) -> Ino {
    View::new(&site.rows).lookup(dir, &Name::new(name).unwrap()).unwrap().ino
}

/// A site and the primary that have each renamed a folder to `archive`, and the site as it was before that.
/// Each folder has so many `files`, and every tenth differs.
fn about_to_merge(files: usize) -> (Replica, Replica, Replica) {
    let (mut site, mut primary) = (Replica::new(VICTIM), Replica::new(PRIMARY));
    let call = |site: &mut Replica, call| {
        site.execute(&Command::Call { uid: 0, call }).unwrap();
        site.execute(&Command::Seal).unwrap();
    };
    let create = |at, body| Call::Create { at, body, attrs: Attrs::default(), held_by: None, basis: None };
    for (site, top) in [(&mut site, "ours"), (&mut primary, "theirs")] {
        call(site, create(at(Ino::ROOT, top), Body::Directory));
        call(site, create(at(find(site, Ino::ROOT, top), "deck"), Body::Directory));
        let deck = find(site, find(site, Ino::ROOT, top), "deck");
        for file in 0..files {
            let text = if file % 10 == 0 { top } else { "the same" };
            call(site, create(at(deck, &file.to_string()), Body::File(content(text))));
        }
    }
    site.trade(&mut primary);
    site.execute(&Command::Land(View::new(&site.rows).wants(None).map(|want| want.seen).collect())).unwrap();
    let unaware = site.clone();
    for (site, top) in [(&mut site, "ours"), (&mut primary, "theirs")] {
        let (from, to, mode) = (at(Ino::ROOT, top), at(Ino::ROOT, "archive"), RenameMode::Replace);
        call(site, Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false });
    }
    (site, primary, unaware)
}

/// What `site` takes in when it trades with `primary`.
fn news(site: &mut Replica, primary: &mut Replica) -> impl Iterator<Item = Command> + use<> {
    let said = site.trade(primary).into_iter();
    said.filter_map(|said| if let Message::Batch(it) = said { Some(Command::ingest(it)) } else { None })
}

const MERGED_AT: Time = Time(1);

/// The most rows that a command reads for that.
fn reads_of_merging(files: usize) -> u64 {
    let (mut site, mut primary, _) = about_to_merge(files);
    let mut commands = news(&mut site.clone(), &mut primary);
    let mut most = 0;
    while let Some(command) = commands
        .next()
        .or_else(|| View::new(&site.rows).needs_ticks().then_some(Command::Tick { elapsed_ms: 50 }))
    {
        let rows = Metered::new(&site.rows);
        let executed = execute(&rows, MERGED_AT, &command);
        most = most.max(rows.reads());
        site.rows.apply(executed.changes);
    }
    let view = View::new(&site.rows);
    let listed =
        view.list(find(&site, find(&site, Ino::ROOT, "archive"), "deck"), None, usize::MAX).unwrap().names;
    let items = Vec::from_iter(listed.iter().map(|it| view.stat(it.ino).unwrap()));
    assert_eq!(items.len(), files + files / 10);
    assert!(items.iter().all(|item| item.is_copy == (item.ctime == MERGED_AT)));
    most
}

#[test]
fn what_large_folders_rename_has_its_change_time_before_any_tick() {
    const PARTED_AT: Time = Time(2);
    let (mut site, mut primary, mut unaware) = about_to_merge(2_000);
    let run = |site: &mut Replica, now, command: &Command| {
        let executed = execute(&site.rows, now, command);
        executed.reply.unwrap();
        site.rows.apply(executed.changes);
    };
    let finish = |site: &mut Replica, now| {
        while View::new(&site.rows).needs_ticks() {
            run(site, now, &Command::Tick { elapsed_ms: 50 });
        }
    };
    let stat = |site: &Replica, ino| View::new(&site.rows).stat(ino).unwrap();
    let ours = stat(&site, find(&site, Ino::ROOT, "archive"));
    news(&mut unaware, &mut primary).for_each(|command| run(&mut site, MERGED_AT, &command));
    let deck = find(&site, ours.ino, "deck");
    let mut items = Vec::from_iter(View::new(&site.rows).list_all(deck).map(|it| stat(&site, it.ino)));
    assert!(items.iter().all(|item| item.is_copy == (item.ctime == MERGED_AT)));
    finish(&mut site, MERGED_AT);

    // The primary renames its folder without having heard of ours, and one file's rival is then deleted at once.
    items.retain(|item| item.is_copy);
    let (from, to, mode) = (at(Ino::ROOT, "archive"), at(Ino::ROOT, "old"), RenameMode::Replace);
    let rename = Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false };
    primary.execute(&Command::Call { uid: 0, call: rename }).unwrap();
    news(&mut unaware, &mut primary).for_each(|command| run(&mut site, PARTED_AT, &command));
    let is_dated = |site: &Replica| {
        items.iter().map(|it| stat(site, it.ino)).all(|it| !it.is_copy && it.ctime == PARTED_AT)
    };
    assert!(is_dated(&site));
    let theirs = find(&site, find(&site, Ino::ROOT, "old"), "deck");
    run(&mut site, PARTED_AT, &Command::Call { uid: 0, call: Call::Unlink(at(theirs, "990"), None) });
    finish(&mut site, PARTED_AT);
    assert!(is_dated(&site));
}

#[test]
fn folders_merge_in_slices_and_only_the_copies_get_a_new_change_time() {
    let (small, large) = (reads_of_merging(1_000), reads_of_merging(4_000));
    assert!(large < small + small / 4, "{large} rows against {small}");
}

#[test]
fn notices_that_repeat_or_skip_cost_no_more_reads_than_one() {
    let mut site = Replica::new(VICTIM);
    for dir in 0..400 {
        let (at, body, attrs) = (at(Ino::ROOT, &format!("dir {dir}")), Body::Directory, Attrs::default());
        let call = Call::Create { at, body, attrs, held_by: None, basis: None };
        site.execute(&Command::Call { uid: 0, call }).unwrap();
        site.execute(&Command::Seal).unwrap();
    }
    let log = Log::new(&site.rows);
    let (origin, first) = (log.origin(), log.csn().next());
    let next = log.committed().heads().find(|id| id.origin == origin).map_or(1, |id| id.seq + 1);
    let reads = |count: u64, stride: u64| {
        let notice =
            |n| CommitRun { first: EntryId { origin, seq: next + n * stride }, held: 1, entries: vec![] };
        let mut runs: Vec<_> = (0..count).map(notice).collect();
        runs.push(CommitRun { first: EntryId { origin, seq: u64::MAX / 2 }, ..notice(0) });
        let commits = Some(Commits {
            first,
            runs,
            signature: Signature([[0; 32]; 2]),
            state: None,
            term: Default::default(),
        });
        let rows = Metered::new(&site.rows);
        execute(&rows, Time(0), &Command::ingest(Batch { commits, tentative: vec![] })).reply.unwrap_err();
        rows.reads()
    };
    assert_eq!([reads(200, 0), reads(200, 2)], [reads(2, 0), reads(2, 2)]);
}

/// Rows that give each part of a command a thread of its own, the last first.
struct Threaded<'a>(&'a MemoryRows, AtomicUsize);

impl Rows for Threaded<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(table, key)
    }

    fn share_out(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        self.1.fetch_max(count, Relaxed);
        std::thread::scope(|scope| (0..count).rev().for_each(|part| drop(scope.spawn(move || job(part)))));
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.0.scan(table, prefix, from)
    }
}

#[test]
fn a_large_command_gives_the_same_on_many_threads_as_on_one_and_as_its_batches_do_singly() {
    let (mut site, mut primary) = (Replica::new(VICTIM), Replica::new(PRIMARY));
    site.trade(&mut primary);
    for n in 0..1_500 {
        let (name, attrs) = (format!("new {n}"), Attrs::default());
        let body = if n % 5 == 0 { Body::Directory } else { Body::File(content(&name)) };
        let mut calls =
            vec![Call::Create { at: at(Ino::ROOT, &name), body, attrs, held_by: None, basis: None }];
        if n % 7 == 6 {
            let (from, to) = (at(Ino::ROOT, &format!("new {}", n - 3)), at(Ino::ROOT, &format!("moved {n}")));
            calls.push(Call::Rename {
                from,
                to,
                mode: RenameMode::Replace,
                basis: None,
                remover: None,
                just_closed: false,
            });
        }
        calls.into_iter().for_each(|call| _ = primary.execute(&Command::Call { uid: 0, call }).unwrap());
        primary.execute(&Command::Seal).unwrap();
    }
    let mut singly = site.clone();
    let said = singly.trade(&mut primary).into_iter();
    let batches = said.filter_map(|said| if let Message::Batch(batch) = said { Some(batch) } else { None });
    let command = Command::Ingest { batches: batches.collect(), effort: EFFORT };

    let threaded = Threaded(&site.rows, 0.into());
    let (on_many, on_one) = (execute(&threaded, Time(0), &command), execute(&site.rows, Time(0), &command));
    assert!(threaded.1.into_inner() > 3, "the command was not shared out");
    assert!((on_many.changes, on_many.events) == (on_one.changes, on_one.events));

    site.execute(&command).unwrap();
    let state = |site: &Replica| {
        let view = View::new(&site.rows);
        (view.totals().digest, view.totals().incoming_bytes, Vec::from_iter(view.wants(None)))
    };
    assert!(state(&site) == state(&singly));
}

#[test]
fn a_file_stays_for_a_backup_that_came_earlier_among_a_thousand_incoming_files() {
    let [mut site, mut primary, mut editor, mut mover] = [VICTIM, PRIMARY, LIAR, BYSTANDER].map(Replica::new);
    let call = |site: &mut Replica, call| {
        site.execute(&Command::Call { uid: 0, call }).unwrap();
        site.execute(&Command::Seal).unwrap();
    };
    let create = |name: &str| {
        let (at, body) = (at(Ino::ROOT, name), Body::File(content(name)));
        Call::Create { at, body, attrs: Attrs::default(), held_by: None, basis: None }
    };
    let find = |site: &Replica, name| View::new(&site.rows).lookup(Ino::ROOT, &Name::new(name).unwrap());
    let rename = |from, to| {
        let (from, to, mode) = (at(Ino::ROOT, from), at(Ino::ROOT, to), RenameMode::Replace);
        Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false }
    };
    call(&mut primary, create("hull"));
    for site in [&mut site, &mut editor, &mut mover] {
        site.trade(&mut primary);
        let wanted = View::new(&site.rows).wants(None).map(|want| want.seen).collect();
        site.execute(&Command::Land(wanted)).unwrap();
    }
    (0..1_000).for_each(|file| call(&mut editor, create(&format!("file {file}"))));
    for (site, text) in [(&mut primary, "ashore"), (&mut editor, "at sea")] {
        call(site, Call::overwrite(find(site, "hull").unwrap().ino, content(text), Time(1)));
    }
    call(&mut editor, rename("hull", "hull.bak"));
    call(&mut mover, rename("hull", "moved"));

    // The move defeats the delete that goes with the backup, until the delete is committed first.
    site.trade(&mut mover);
    site.trade(&mut editor);
    assert_eq!(find(&site, "moved").map(|it| it.body), Ok(Body::File(content("hull"))));
    editor.trade(&mut primary);
    site.trade(&mut primary);
    // Even then the file holds its name for the primary's save, until that is to have another.
    call(&mut mover, rename("moved", "moved on"));
    site.trade(&mut mover);
    assert_eq!(find(&site, "moved on").map(|it| it.body), Ok(Body::File(content("hull"))));
    assert!(find(&site, "hull.bak").is_err());
}

#[test]
fn what_a_command_has_come_to_show_is_known_from_its_own_rows() {
    let site = Replica::new(VICTIM);
    let (body, attrs) = (Body::File(content("new")), Attrs::default());
    let call = Call::Create { at: at(Ino::ROOT, "new"), body, attrs, held_by: None, basis: None };
    let changes = execute(&site.rows, Time(0), &Command::Call { uid: 0, call }).changes;
    let rows = Metered::new(&site.rows);
    let (view, reads) = (View::new(&rows), rows.reads());
    let records = changes.rows().filter(|(table, ..)| *table == Table::Objects);
    let shown = records.flat_map(|(_, key, row)| view.contents_shown(Key::split_object(key).0, row));
    assert_eq!(Vec::from_iter(shown.map(|(_, content)| content)), [content("new")]);
    assert_eq!(rows.reads(), reads);
}
