//! One backup, opened: checking it, and making a node's stores from it.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;

use hawser_content::{Checked, Purpose};
use hawser_model::Release;
use hawser_tree::View;
use hawser_tree::storage::{Rows, Scan, Table};

use crate::blobs::{Catalogue, Part, Visitor};
use crate::manifest::Manifest;
use crate::packs::{Inventory, Spot};
use crate::pages::Pages;
use crate::{Error, Result, Summary, Vault, Watcher, at, spell};

/// Beyond this a check forgets what it has read, which costs only time.
const MOST_CHECKED: usize = 1 << 22;

pub(crate) const SAVE_WAS_LOST: &str = "the site has lost its newest save, which an earlier backup may have";
pub(crate) const WAS_UNREADABLE: &str = "the site could not read it when the backup was made";

/// A site as it was at one moment.
pub struct Backup<'a> {
    pub(crate) vault: &'a Vault,
    number: u64,
    manifest: Manifest,
    pub(crate) rows: Stored<'a>,
    pub(crate) catalogue: Catalogue<'a>,
}

impl Vault {
    /// The backup with this number, or the newest.
    pub fn backup(&self, number: Option<u64>) -> Result<Backup<'_>> {
        let found = self.numbers()?.into_iter().rfind(|it| number.is_none_or(|number| number == *it));
        let number = found.ok_or_else(|| {
            let which = number.map_or("finished backup".to_owned(), |number| format!("backup {number}"));
            Error::Refused(format!("there is no {which} in {}", self.address("")))
        })?;
        self.open_backup(number)
    }

    /// Reads those backups through, and returns the packs that they lie in. It fails at the first damage.
    pub(crate) fn packs_needed_by(
        &self,
        numbers: &[u64],
        watcher: &mut dyn Watcher,
    ) -> Result<BTreeSet<u64>> {
        let (mut checker, mut pages) = (Checker::default(), HashSet::new());
        self.packs_read.lock().clear();
        for number in numbers {
            let mut reading = Reading { watcher, goes_on: false, pages: &mut pages };
            self.open_backup(*number)?.read_through(&mut checker, &mut reading)?;
        }
        Ok(std::mem::take(&mut self.packs_read.lock()))
    }

    fn open_backup(&self, number: u64) -> Result<Backup<'_>> {
        let manifest = self.manifest(number)?;
        let (rows, catalogue) = (Pages::open(self, manifest.rows)?, Pages::open(self, manifest.catalogue)?);
        let rows = Stored(rows);
        // Damage is named by whatever goes on to read that page.
        match rows.require_known_level() {
            Ok(()) | Err(Error::Damaged(..)) => {}
            Err(error) => return Err(error),
        }
        Ok(Backup { vault: self, number, manifest, rows, catalogue: Catalogue(catalogue) })
    }
}

impl Backup<'_> {
    /// What it is.
    pub fn summary(&self) -> Summary {
        self.manifest.summary(self.number)
    }

    /// See [`crate::Opening::estate`].
    pub fn estate(&self) -> &[u8] {
        &self.manifest.opening.estate
    }

    /// Reads all of it, and tells the watcher of all damage.
    pub fn verify(&self, watcher: &mut dyn Watcher) -> Result<()> {
        self.read_through(
            &mut Checker::default(),
            &mut Reading { watcher, goes_on: true, pages: &mut HashSet::new() },
        )
    }

    fn read_through(&self, checker: &mut Checker, reading: &mut Reading) -> Result<()> {
        reading.judge(self.vault.read::<Inventory>(self.manifest.inventory), || "metadata".to_owned())?;
        for spot in self.rows.0.spots() {
            if reading.pages.insert(spot) {
                reading.judge(self.rows.0.read(spot), || "metadata".to_owned())?;
            }
        }
        self.walk_all(checker, reading)
    }

    /// Fills a node's two stores. The watcher hears of the files that are left out because they are damaged.
    pub fn plant(&self, rows_dir: &Path, content_dir: &Path, watcher: &mut dyn Watcher) -> Result<()> {
        let mut rows = hawser_store::Store::open(rows_dir).map_err(io::Error::other).map_err(at(rows_dir))?;
        for page in self.rows.0.all() {
            rows.import(&hawser_store::pack(&page?)).map_err(at(rows_dir))?;
        }
        rows.sync().map_err(at(rows_dir))?;
        let store =
            hawser_content::Store::open(content_dir, Default::default()).map_err(in_store(content_dir))?;
        let mut reading = Reading { watcher, goes_on: true, pages: &mut HashSet::new() };
        self.walk_all(&mut Planter(&store, content_dir), &mut reading)?;
        store.sync().map_err(in_store(content_dir))?;
        if self.manifest.tally.lacking == 0 {
            return Ok(());
        }
        let view = View::new(rows.snapshot());
        // Damage to the catalogue has been told of already.
        let lacks = |object, content| {
            self.catalogue.of(object).is_ok_and(|parts| parts.iter().all(|part| part.content != content))
        };
        for holding in view.holdings(None) {
            for (content, _) in holding.shown().filter(|(content, _)| lacks(holding.object, *content)) {
                watcher.complain(&view.label_of(holding.object, content), WAS_UNREADABLE);
            }
        }
        for (_, path) in view.own_lost_saves().iter().filter(|(it, _)| lacks(it.seen.object, it.content)) {
            watcher.complain(&spell(path), SAVE_WAS_LOST);
        }
        Ok(())
    }

    fn walk_all(&self, visitor: &mut impl Visitor, reading: &mut Reading) -> Result<()> {
        for spot in self.catalogue.0.spots() {
            if !reading.pages.insert(spot) {
                continue;
            }
            let rows = reading.judge(self.catalogue.page(spot), || "some files".to_owned())?;
            for (object, parts) in rows.unwrap_or_default() {
                for part in parts {
                    let label = || Ok(View::new(&self.rows).label_of(object, part.content));
                    let name = || catching(label).unwrap_or_else(|_| "a file".to_owned());
                    reading.judge(self.vault.walk(part, visitor), name)?;
                    reading.watcher.advance(part.content.size);
                }
            }
        }
        Ok(())
    }
}

/// One pass over one or more backups.
struct Reading<'a> {
    watcher: &'a mut dyn Watcher,
    /// Damage does not end it.
    goes_on: bool,
    /// The pages that it has read, with all that they lead to.
    pages: &'a mut HashSet<Spot>,
}

impl Reading<'_> {
    fn judge<T>(&mut self, outcome: Result<T>, what: impl FnOnce() -> String) -> Result<Option<T>> {
        if self.goes_on { despite_damage(outcome, self.watcher, what) } else { outcome.map(Some) }
    }
}

/// Tells the watcher of damage, so that the work can go on. Other errors end it.
pub(crate) fn despite_damage<T>(
    outcome: Result<T>,
    watcher: &mut dyn Watcher,
    what: impl FnOnce() -> String,
) -> Result<Option<T>> {
    match outcome {
        Err(damage @ Error::Damaged(..)) => {
            watcher.complain(&what(), &damage.to_string());
            Ok(None)
        }
        other => other.map(Some),
    }
}

/// Reads each blob once.
#[derive(Default)]
pub(crate) struct Checker(HashSet<Spot>);

impl Visitor for Checker {
    fn skips(&mut self, part: Part) -> Result<bool> {
        Ok(self.0.contains(&part.spot))
    }

    fn visit(&mut self, part: Part, _: &Checked) -> Result<()> {
        if self.0.len() >= MOST_CHECKED {
            self.0.clear();
        }
        self.0.insert(part.spot);
        Ok(())
    }
}

struct Planter<'a>(&'a hawser_content::Store, &'a Path);

impl Visitor for Planter<'_> {
    fn skips(&mut self, part: Part) -> Result<bool> {
        self.0.holds(part.content).map_err(in_store(self.1))
    }

    fn visit(&mut self, _: Part, blob: &Checked) -> Result<()> {
        self.0.put(blob.blob(), Purpose::Save).map(drop).map_err(in_store(self.1))
    }
}

fn in_store(dir: &Path) -> impl Fn(hawser_content::Error) -> Error {
    move |error| at(dir)(io::Error::other(error))
}

/// A backup's rows. [`Rows`] has no errors, so they must be read within [`catching`].
pub(crate) struct Stored<'a>(pub Pages<'a>);

impl Stored<'_> {
    /// Refuses rows that this release cannot read.
    pub fn require_known_level(&self) -> Result<()> {
        let (level, known) = (catching(|| Ok(hawser_tree::level(self)))?, Release::THIS.highest);
        if level > known {
            return Err(Error::Refused(format!(
                "the backup is of a fleet at {level}, and this release knows only {known}\nhint: use a later release"
            )));
        }
        Ok(())
    }
}

impl Rows for Stored<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        or_unwind(self.0.get(&[&[table as u8], key].concat()))
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        let [prefix, from] = [prefix, from].map(|key| [&[table as u8], key].concat());
        let rows = self.0.scan(from).map(or_unwind).take_while(move |(key, _)| key.starts_with(&prefix));
        Box::new(rows.map(|(key, value)| (key[1..].to_vec(), value)))
    }
}

fn or_unwind<T>(outcome: Result<T>) -> T {
    outcome.unwrap_or_else(|error| resume_unwind(Box::new(error)))
}

/// Runs `work`, and gives the error of any [`Stored`] that it reads.
pub(crate) fn catching<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|thrown| Err(*thrown.downcast().unwrap_or_else(|panic| resume_unwind(panic))))
}
