//! People at work on every node of one site, each checking that it sees what the others have saved.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::IntoRawFd;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::Duration;

use hawser_e2e::{Lab, converge, eventually, noise, with_own_descriptors};

const PEOPLE_ON_EACH_NODE: usize = 2;

/// In each round a person saves a new drawing, adds a line to the shared diary, and writes the
/// round's number to a counter of its own: in place, or by replacement.
struct Person {
    node: String,
    dir: PathBuf,
    /// The rounds in which every save was acknowledged.
    rounds: Mutex<Vec<u64>>,
    /// Odd while its node is being killed and brought back, which excuses errors.
    outages: AtomicU64,
}

pub struct Office<'a> {
    lab: &'a Lab,
    site: &'a str,
    people: Vec<Person>,
    closing: AtomicBool,
    complaints: Mutex<Vec<String>>,
}

fn drawing(person: usize, round: u64) -> (String, Vec<u8>) {
    let length = if round.is_multiple_of(10) { 300_000 } else { 3_000 };
    (format!("drawing-{person}-{round}"), noise(round << 8 | person as u64, length))
}

/// Unlike `fs::write`, this reports the outcome of the close, which is the save.
fn save(options: &mut fs::OpenOptions, path: PathBuf, bytes: &[u8]) -> io::Result<()> {
    let mut file = options.create(true).write(true).open(path)?;
    file.write_all(bytes)?;
    Ok(nix::unistd::close(file.into_raw_fd())?)
}

impl<'a> Office<'a> {
    /// Runs `faults` while people work at `site`. Then checks that every node of the fleet has every
    /// acknowledged save, and that nobody was refused or shown something stale.
    pub fn run(lab: &'a Lab, site: &'a str, faults: impl FnOnce(&Self)) {
        // In a directory, since the bare mount point of a stopped node would accept files.
        fs::create_dir(lab.mount(site).join("work")).unwrap();
        let person = |node: &String| Person {
            node: node.clone(),
            dir: lab.mount(node).join("work"),
            rounds: Mutex::default(),
            outages: 0.into(),
        };
        let nodes = lab.nodes(site);
        let people = nodes.iter().flat_map(|node| [node; PEOPLE_ON_EACH_NODE]).map(person).collect();
        let office = &Self { lab, site, people, closing: false.into(), complaints: Mutex::default() };
        thread::scope(|scope| {
            for person in 0..office.people.len() {
                scope.spawn(move || with_own_descriptors(|| office.work(person)));
            }
            let _closing = Closing(office);
            office.await_work(&nodes);
            faults(office);
        });
        office.assert_no_complaints();
        converge(lab);
        office.audit(&lab.mount(site).join("work"));
    }

    /// Waits until everyone on `nodes` has finished a few more rounds.
    #[track_caller]
    pub fn await_work(&self, nodes: &[String]) {
        let before = self.rounds();
        eventually(&format!("work on {nodes:?}"), || {
            self.assert_no_complaints();
            let progress = self.people.iter().zip(self.rounds()).zip(&before);
            progress
                .filter(|((person, _), _)| nodes.contains(&person.node))
                .all(|((_, now), then)| now >= then + 3)
        });
    }

    /// Checks that nobody gets through a whole round for a good while.
    #[track_caller]
    pub fn assert_stands_still(&self) {
        let before = self.rounds();
        sleep(Duration::from_secs(4));
        assert!(self.rounds().iter().zip(before).all(|(now, then)| *now <= then + 1), "work went on");
        self.assert_no_complaints();
    }

    /// Excuses errors on the nodes of `who` while `outage` runs, which must bring them back.
    pub fn excusing(&self, who: &str, outage: impl FnOnce()) {
        let nodes = self.lab.nodes(who);
        let mark = || {
            for person in self.people.iter().filter(|person| nodes.contains(&person.node)) {
                person.outages.fetch_add(1, SeqCst);
            }
        };
        mark();
        outage();
        mark();
    }

    /// Excuses errors on `node` for good.
    pub fn dismiss(&self, node: &str) {
        for person in self.people.iter().filter(|person| person.node == node) {
            person.outages.fetch_add(1, SeqCst);
        }
    }

    fn rounds(&self) -> Vec<usize> {
        self.people.iter().map(|person| person.rounds.lock().unwrap().len()).collect()
    }

    #[track_caller]
    fn assert_no_complaints(&self) {
        let complaints = self.complaints.lock().unwrap().clone();
        assert!(complaints.is_empty(), "{complaints:#?}");
        assert_eq!(self.lab.crashed(), [""; 0], "these nodes ended by themselves");
    }

    fn complain(&self, me: usize, complaint: String) {
        self.complaints.lock().unwrap().push(format!("on {}: {complaint}", self.people[me].node));
    }

    fn work(&self, me: usize) {
        let person = &self.people[me];
        for round in (1..).take_while(|_| !self.closing.load(SeqCst)) {
            let outages = person.outages.load(SeqCst);
            let outcome = self.save_round(me, round).map_err(|error| ("saving", error)).and_then(|()| {
                person.rounds.lock().unwrap().push(round);
                self.look_at(me, round as usize % self.people.len()).map_err(|error| ("reading", error))
            });
            match outcome {
                Err((doing, error))
                    if outages.is_multiple_of(2) && outages == person.outages.load(SeqCst) =>
                {
                    return self.complain(me, format!("{doing} failed in round {round}: {error}"));
                }
                _ => sleep(Duration::from_millis(20)),
            }
        }
    }

    fn save_round(&self, me: usize, round: u64) -> io::Result<()> {
        let (dir, (name, bytes)) = (&self.people[me].dir, drawing(me, round));
        save(File::options().create_new(true), dir.join(&name), &bytes)?;
        save(File::options().append(true), dir.join("diary"), format!("{name}\n").as_bytes())?;
        let counter = dir.join(format!("counter-{me}"));
        if me.is_multiple_of(2) {
            return save(&mut File::options(), counter, &round.to_be_bytes());
        }
        save(File::options().truncate(true), counter.with_extension("tmp"), &round.to_be_bytes())?;
        fs::rename(counter.with_extension("tmp"), counter)
    }

    fn look_at(&self, me: usize, other: usize) -> io::Result<()> {
        let Some(round) = self.people[other].rounds.lock().unwrap().last().copied() else { return Ok(()) };
        let (dir, (name, bytes)) = (&self.people[me].dir, drawing(other, round));
        let counter = fs::read(dir.join(format!("counter-{other}")))?;
        if counter.len() != 8 || counter[..] < round.to_be_bytes()[..] {
            self.complain(me, format!("counter-{other} is {counter:?}, after {round} was acknowledged"));
        }
        if fs::read(dir.join(&name))? != bytes {
            self.complain(me, format!("{name} is not what was saved"));
        }
        if !fs::read_to_string(dir.join("diary"))?.lines().any(|line| line == name) {
            self.complain(me, format!("the diary lacks {name}"));
        }
        let names = fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
        if !names.contains(&name.clone().into()) {
            self.complain(me, format!("the listing lacks {name}"));
        }
        Ok(())
    }

    fn audit(&self, dir: &Path) {
        let diary = fs::read_to_string(dir.join("diary")).unwrap();
        let lines: BTreeSet<_> = diary.lines().collect();
        assert_eq!(lines.len(), diary.lines().count(), "an append took effect twice");
        for (id, person) in self.people.iter().enumerate() {
            let rounds = person.rounds.lock().unwrap();
            for (name, bytes) in rounds.iter().map(|&round| drawing(id, round)) {
                assert!(fs::read(dir.join(&name)).is_ok_and(|found| found == bytes), "{name} was lost");
                assert!(lines.contains(name.as_str()), "the diary lost {name}");
            }
            let counter = fs::read(dir.join(format!("counter-{id}"))).unwrap();
            assert!(counter[..] >= rounds.last().unwrap().to_be_bytes()[..], "counter-{id} went back");
        }
        let conflicts = self.lab.conflicts(self.site).unwrap();
        assert!(conflicts.is_empty(), "within one site nothing forks, yet: {conflicts:?}");
        println!("{} rounds were acknowledged", self.rounds().iter().sum::<usize>());
    }
}

/// Sends everyone home. After a failure that takes killing the nodes, since calls may be waiting.
struct Closing<'a>(&'a Office<'a>);

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        self.0.closing.store(true, SeqCst);
        if thread::panicking() {
            self.0.lab.kill(self.0.site).ok();
        }
    }
}
