//! Sites with no checker watching, for tests that count the rows which large work reads.

use hawser_model::{Attrs, Body, Name, Time};
use hawser_replica::{Command, Message, Reply, execute};
use hawser_sim::Metered;
use hawser_sim::history::PRIMARY;
use hawser_sim::hostile::{Replica, VICTIM};
use hawser_sim::shown::content;
use hawser_tree::{At, Call, Ino, RenameMode, View};

/// So that a few hundred operations already need a rehearsal.
const SMALL_EFFORT: u64 = 128;

/// A site that counts what its commands read.
#[derive(Clone)]
pub struct Counted {
    pub site: Replica,
    /// In all, and the most in one command.
    pub reads: u64,
    pub most: u64,
}

impl Counted {
    /// The primary and a vessel, which show the same.
    pub fn pair() -> [Self; 2] {
        let [mut shore, mut vessel] =
            [PRIMARY, VICTIM].map(|site| Self { site: Replica::new(site), reads: 0, most: 0 });
        vessel.run(&Command::Seal);
        vessel.meet(&mut shore);
        [shore, vessel]
    }

    pub fn view(&self) -> View<'_> {
        View::new(&self.site.rows)
    }

    /// Repeats a command until it is done.
    pub fn run(&mut self, command: &Command) {
        loop {
            let rows = Metered::new(&self.site.rows);
            let (executed, reads) = (execute(&rows, Time(0), command), rows.reads());
            (self.reads, self.most) = (self.reads + reads, self.most.max(reads));
            self.site.rows.apply(executed.changes);
            if executed.reply.unwrap() != Reply::Again {
                return;
            }
        }
    }

    pub fn count_anew(&mut self) {
        (self.reads, self.most) = (0, 0);
    }

    /// Lets time pass while anything waits for that.
    pub fn rest(&mut self) {
        while self.view().needs_ticks() {
            self.run(&Command::Tick { elapsed_ms: 50 });
        }
    }

    /// Trades logs with `peer`, whose reads are not counted.
    pub fn talk(&mut self, peer: &mut Self) {
        let (mut ours, mut theirs) = (self.site.clone(), peer.site.clone());
        for said in ours.trade(&mut theirs) {
            if let Message::Batch(batch) = said {
                self.run(&Command::Ingest { batches: vec![batch], effort: SMALL_EFFORT });
            }
        }
        peer.site = theirs;
    }

    /// Lands all that it wants, a hundred at a time, and returns how many that was.
    pub fn fetch(&mut self) -> usize {
        let wanted = Vec::from_iter(self.view().sought(None).map(|want| want.seen));
        wanted.chunks(100).for_each(|seen| self.run(&Command::Land(seen.to_vec())));
        wanted.len()
    }

    /// Trades logs and bytes.
    pub fn meet(&mut self, peer: &mut Self) {
        for _ in 0..2 {
            self.talk(peer);
            for site in [&mut *self, peer] {
                site.fetch();
                site.rest();
            }
        }
    }

    pub fn at(&self, path: &str) -> At {
        let (above, name) = path.rsplit_once('/').map_or((None, path), |(above, name)| (Some(above), name));
        At { dir: above.map_or(Ino::ROOT, |it| self.find(it).unwrap()), name: Name::new(name).unwrap() }
    }

    pub fn find(&self, path: &str) -> Option<Ino> {
        let At { dir, name } = self.at(path);
        Some(self.view().lookup(dir, &name).ok()?.ino)
    }

    pub fn has(&self, path: &str, text: &str) -> bool {
        self.find(path).is_some_and(|ino| self.view().stat(ino).unwrap().body == Body::File(content(text)))
    }

    /// Makes a call, and seals it.
    pub fn call(&mut self, call: Call) {
        self.run(&Command::Call { uid: 0, call });
        self.run(&Command::Seal);
    }

    pub fn mkdir(&mut self, path: &str) {
        self.create(path, Body::Directory);
    }

    /// Without having read what is there.
    pub fn write(&mut self, path: &str, text: &str) {
        match self.find(path) {
            Some(ino) => self.call(Call::overwrite(ino, content(text), Time(1))),
            None => self.create(path, Body::File(content(text))),
        }
    }

    pub fn rename(&mut self, from: &str, to: &str) {
        let (from, to, mode) = (self.at(from), self.at(to), RenameMode::Replace);
        self.call(Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false });
    }

    fn create(&mut self, path: &str, body: Body) {
        let (at, attrs) = (self.at(path), Attrs::default());
        self.call(Call::Create { at, body, attrs, held_by: None, basis: None });
    }
}
