//! kill -9 at random moments under load: no acknowledged call is lost, and no other is half done.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::IntoRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::Duration;

use hawser_e2e::{converge, fleet_of, noise, privileged, with_own_descriptors};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FLEETS: u64 = 8;
const KILLS_IN_EACH_FLEET: usize = 25;
const SITES: [&str; 2] = ["shore", "vessel"];
const USERS_AT_EACH_SITE: usize = 3;

type Files = BTreeMap<String, Vec<u8>>;

/// One call, or one open, write and close.
enum Step {
    Write { name: String, bytes: Vec<u8>, append: bool, fsync: bool },
    Rename(String, String),
    Remove(String),
}

impl Step {
    fn perform(&self, dir: &Path) -> io::Result<()> {
        match self {
            Self::Write { name, bytes, append, fsync } => {
                let mut options = File::options();
                options.create(true).write(true).append(*append).truncate(!append);
                let mut file = options.open(dir.join(name))?;
                file.write_all(bytes)?;
                if *fsync {
                    // The save is acknowledged here, whatever becomes of the close.
                    return file.sync_all();
                }
                Ok(nix::unistd::close(file.into_raw_fd())?)
            }
            Self::Rename(from, to) => fs::rename(dir.join(from), dir.join(to)),
            Self::Remove(name) => fs::remove_file(dir.join(name)),
        }
    }

    /// The name that it frees, if it may be the first step of a save.
    fn makes_way_at(&self) -> Option<&String> {
        match self {
            Self::Remove(name) => Some(name),
            Self::Rename(name, to) if to == "bak" => Some(name),
            _ => None,
        }
    }

    fn apply(&self, files: &mut Files) {
        match self {
            Self::Write { name, bytes, append: true, .. } => {
                files.entry(name.clone()).or_default().extend(bytes)
            }
            Self::Write { name, bytes, .. } => drop(files.insert(name.clone(), bytes.clone())),
            Self::Rename(from, to) => {
                let bytes = files.remove(from).expect("only a file that exists is renamed");
                files.insert(to.clone(), bytes);
            }
            Self::Remove(name) => drop(files.remove(name)),
        }
    }
}

/// Works alone in one directory, so it knows exactly what that must hold.
struct User {
    site: &'static str,
    dir: PathBuf,
    dice: ChaCha8Rng,
    acknowledged: Files,
    /// What it has deleted or renamed to the backup's name, for as long as the name stays free.
    replaced: Files,
    steps_acknowledged: usize,
    /// The step that the kill cut short.
    unanswered: Option<Step>,
}

impl User {
    fn plan(&mut self) -> Vec<Step> {
        let dice = &mut self.dice;
        let [name, other] = [(); 2].map(|()| format!("file-{}", dice.random_range(0..8)));
        let length = if dice.random_ratio(1, 20) { 1 << 20 } else { 8 << 10 };
        let (bytes, fsync) = (noise(dice.random(), dice.random_range(1..length)), dice.random());
        let write = |name: &str, append| Step::Write { name: name.into(), bytes, append, fsync };
        let replace = Step::Rename("tmp".into(), name.clone());
        match (dice.random_range(0..8), self.acknowledged.contains_key(&name)) {
            (0, true) => vec![Step::Remove(name)],
            (1, true) => vec![Step::Rename(name, other)],
            (2, true) => vec![write("tmp", false), Step::Rename(name, "bak".into()), replace],
            (3, true) => vec![Step::Remove(name.clone()), write(&name, false)],
            (4, _) => vec![write("tmp", false), replace],
            (5, _) => vec![write(&name, true)],
            _ => vec![write(&name, false)],
        }
    }

    fn work(&mut self, victim: &str, killing: &AtomicBool, dead: &AtomicBool) {
        while !dead.load(SeqCst) {
            for step in self.plan() {
                if let Err(error) = step.perform(&self.dir) {
                    let excused = self.site == victim && killing.load(SeqCst);
                    assert!(excused, "a call failed in {}: {error}", self.dir.display());
                    self.unanswered = Some(step);
                    return;
                }
                if let Some(name) = step.makes_way_at() {
                    self.replaced.insert(name.clone(), self.acknowledged[name].clone());
                }
                step.apply(&mut self.acknowledged);
                self.replaced.retain(|name, _| !self.acknowledged.contains_key(name));
                self.steps_acknowledged += 1;
            }
        }
    }

    /// The unanswered step happened wholly or not at all, except that a new file may be there empty.
    /// If it was making a file anew, the save that it was a part of may be undone instead.
    fn check(&mut self) {
        let mut allowed = vec![self.acknowledged.clone(); 4];
        if let Some(step) = self.unanswered.take() {
            step.apply(&mut allowed[1]);
            if let Step::Write { name, .. } = step {
                allowed[3].extend(self.replaced.remove_entry(&name));
                allowed[2].entry(name).or_default();
            }
        }
        let read = |entry: io::Result<fs::DirEntry>| {
            let entry = entry.unwrap();
            (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap())
        };
        let found: Files = fs::read_dir(&self.dir).unwrap().map(read).collect();
        let sizes =
            |files: &Files| format!("{:?}", files.iter().map(|(n, b)| (n, b.len())).collect::<Vec<_>>());
        assert!(
            allowed.contains(&found),
            "{} holds\n{}\nbut was acknowledged as\n{}\nand was becoming\n{}",
            self.dir.display(),
            sizes(&found),
            sizes(&allowed[0]),
            sizes(&allowed[1]),
        );
        self.replaced.retain(|name, _| !found.contains_key(name));
        self.acknowledged = found;
    }
}

/// Returns how many steps were acknowledged.
fn kill_repeatedly(seed: u64) -> usize {
    let lab = fleet_of(&SITES);
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let mut users = Vec::new();
    for (number, site) in SITES.repeat(USERS_AT_EACH_SITE).into_iter().enumerate() {
        let (dir, dice) = (lab.mount(site).join(format!("user-{number}")), ChaCha8Rng::from_rng(&mut dice));
        fs::create_dir(&dir).unwrap();
        users.push(User {
            site,
            dir,
            dice,
            acknowledged: Files::new(),
            replaced: Files::new(),
            steps_acknowledged: 0,
            unanswered: None,
        });
    }

    for _ in 0..KILLS_IN_EACH_FLEET {
        let victim = SITES[dice.random_range(0..SITES.len())];
        let (killing, dead) = (&AtomicBool::new(false), &AtomicBool::new(false));
        thread::scope(|scope| {
            for user in &mut users {
                scope.spawn(move || with_own_descriptors(|| user.work(victim, killing, dead)));
            }
            sleep(Duration::from_micros(dice.random_range(0..500_000)));
            killing.store(true, SeqCst);
            let killed = lab.kill(victim);
            dead.store(true, SeqCst);
            killed.unwrap();
        });
        // Recovery can be interrupted too.
        if dice.random_ratio(1, 4) {
            lab.launch(victim).unwrap();
            sleep(Duration::from_micros(dice.random_range(0..300_000)));
            lab.kill(victim).unwrap();
        }
        lab.start(victim).unwrap();
        users.iter_mut().for_each(User::check);
        // A removal that has outlived a kill of its node stands for good.
        users.iter_mut().filter(|user| user.site == victim).for_each(|user| user.replaced.clear());
    }

    converge(&lab);
    users.iter_mut().for_each(User::check);
    let conflicts = lab.conflicts("shore").unwrap();
    assert!(conflicts.is_empty(), "nobody worked on another's files, yet: {conflicts:?}");
    users.iter().map(|user| user.steps_acknowledged).sum()
}

#[test]
fn two_hundred_kills_under_load_lose_no_acknowledged_save() {
    if !privileged() {
        return;
    }
    let steps: usize = thread::scope(|scope| {
        let fleets: Vec<_> = (0..FLEETS).map(|seed| scope.spawn(move || kill_repeatedly(seed))).collect();
        fleets.into_iter().map(|fleet| fleet.join().unwrap()).sum()
    });
    println!("{steps} acknowledged steps survived");
    assert!(steps > FLEETS as usize * KILLS_IN_EACH_FLEET, "there was hardly any load");
}
