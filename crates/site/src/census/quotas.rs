//! Refuses the call that would take a user or a folder over its quota.
//!
//! Invariant: only a program's own call is refused, before it has had any effect. A write that has returned is saved, and
//! other sites' work lands, whatever the sums say.
//!
//! What counts is the last census, and the growth that this node has admitted since. With 1 MB left, a program that has
//! written 600 kB and not yet closed leaves 400 kB for the next.

use std::collections::HashMap;
use std::sync::Weak;
use std::time::{Duration, Instant};

use hawser_model::{Account, ObjectId};
use hawser_tree::{Ino, Item, edition_of_rules};

use super::Sums;
use crate::{Site, View, blocking};

const RECOUNT_EVERY: Duration = Duration::from_secs(1);

/// Calls wait no longer for a count, such as a large tree's first. They then go by the one before, if there was any.
const PATIENCE: Duration = Duration::from_secs(10);

/// `EDQUOT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OverQuota;

/// How one account stands.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    /// What it may have.
    pub limit_bytes: u64,
    /// What the site shows of it.
    pub used_bytes: u64,
    /// What this node has admitted beyond that.
    admitted_bytes: u64,
}

#[derive(Default)]
pub(super) struct Books {
    /// Of the rules that they go by.
    edition: u64,
    /// Those have some, if only for a folder that is not shown just now.
    has_quotas: bool,
    quotas: HashMap<Account, Quota>,
    /// The deleted folders that have a quota, each with the directory that had its place at the count.
    heirs: Vec<(ObjectId, Option<Ino>)>,
    growing: HashMap<Ino, Growth>,
    /// Since when a count has been wanted, and none has ended.
    waiting_since: Option<Instant>,
}

/// A file that a program has open.
pub trait Growing: Send + Sync {
    /// Its size with the writes that are not saved, or `None` during a call that may change that.
    fn size_at_rest(&self) -> Option<u64>;
}

/// A file that is open here, or was at the last count.
struct Growth {
    open: Weak<dyn Growing>,
    size: u64,
}

impl Growth {
    fn size_now(&self) -> u64 {
        self.size.min(self.open.upgrade().and_then(|open| open.size_at_rest()).unwrap_or(u64::MAX))
    }
}

impl Books {
    fn has_same_heirs(&self, rows: &View) -> bool {
        self.heirs.iter().all(|(folder, heir)| rows.tree().under_quota_of(*folder) == *heir)
    }

    fn has_room(&self, accounts: &[Account], bytes: u64) -> bool {
        let mut quotas = accounts.iter().filter_map(|account| self.quotas.get(account));
        bytes == 0
            || quotas.all(|it| {
                it.used_bytes.saturating_add(it.admitted_bytes).saturating_add(bytes) <= it.limit_bytes
            })
    }

    fn charge(&mut self, accounts: &[Account], bytes: u64) {
        for account in accounts {
            self.quotas
                .entry(*account)
                .and_modify(|it| it.admitted_bytes = it.admitted_bytes.saturating_add(bytes));
        }
    }

    fn spend(&mut self, accounts: &[Account], bytes: u64) -> bool {
        self.has_room(accounts, bytes).then(|| self.charge(accounts, bytes)).is_some()
    }

    fn grow(&mut self, rows: &View, file: &Item, size: u64, open: Weak<dyn Growing>) -> bool {
        let mut growth = match self.growing.remove(&file.ino) {
            Some(growth) => Growth { open, ..growth },
            None => Growth { open, size: size_of(file) },
        };
        let fits = self.spend(&accounts_of(rows, file), size.saturating_sub(growth.size));
        growth.size = if fits { growth.size.max(size) } else { growth.size };
        self.growing.insert(file.ino, growth);
        fits
    }

    /// The files that were `closed` before `rows` were taken have been saved by then, or never will be.
    fn balance(&mut self, sums: &Sums, rows: &View, closed: &[Ino]) {
        let view = rows.tree();
        let quota = |(account, limit_bytes)| {
            let used_bytes = match account {
                Account::User(user) => sums.of_user(user),
                Account::Folder(folder) => sums.beneath(&members_of(rows, *view.inodes_of(folder).first()?)),
            };
            Some((account, Quota { limit_bytes, used_bytes, admitted_bytes: 0 }))
        };
        self.has_quotas = !view.quotas().is_empty();
        self.quotas = limits(rows).into_iter().filter_map(quota).collect();
        let heir = |(account, _)| match account {
            Account::Folder(it) if view.inodes_of(it).is_empty() => Some((it, view.under_quota_of(it))),
            _ => None,
        };
        self.heirs = view.quotas().into_iter().filter_map(heir).collect();
        (self.edition, self.waiting_since) = (edition_of_rules(rows), None);
        for ino in closed {
            if self.growing.get(ino).is_some_and(|growth| growth.open.strong_count() == 0) {
                self.growing.remove(ino);
            }
        }
        for (ino, mut growth) in std::mem::take(&mut self.growing) {
            growth.size = growth.size_now();
            if let Some(file) = view.stat(ino).ok().filter(|file| size_of(file) < growth.size) {
                self.charge(&accounts_of(rows, &file), growth.size - size_of(&file));
                self.growing.insert(ino, growth);
            }
        }
    }
}

/// The quotas, with those of deleted folders passed on to the directories that have their places.
fn limits(rows: &View) -> HashMap<Account, u64> {
    let (view, mut limits) = (rows.tree(), HashMap::new());
    for (account, limit) in view.quotas() {
        match account {
            Account::Folder(folder) if view.inodes_of(folder).is_empty() => {
                if let Some(heir) =
                    view.under_quota_of(folder).and_then(|dir| members_of(rows, dir).first().copied())
                {
                    limits.entry(Account::Folder(heir)).or_insert(limit);
                }
            }
            _ => drop(limits.insert(account, limit)),
        }
    }
    limits
}

fn size_of(file: &Item) -> u64 {
    file.body.bytes_apart().map_or(0, |content| content.size)
}

fn members_of(rows: &View, dir: Ino) -> Vec<ObjectId> {
    rows.tree().members_of(dir).into_iter().flatten().map(|(seen, _)| seen.object).collect()
}

fn upwards(rows: &View, from: Option<Ino>) -> impl Iterator<Item = Ino> {
    let view = rows.tree();
    std::iter::successors(from, move |ino| Some(view.locate(*ino)?.dir))
}

/// Of `dir`, and of every folder above it.
fn accounts_over(rows: &View, dir: Option<Ino>) -> Vec<Account> {
    upwards(rows, dir).flat_map(|dir| members_of(rows, dir)).map(Account::Folder).collect()
}

fn accounts_of(rows: &View, file: &Item) -> Vec<Account> {
    let mut accounts = accounts_over(rows, rows.tree().locate(file.ino).map(|at| at.dir));
    accounts.push(Account::User(file.attrs.uid));
    accounts
}

impl Site {
    /// False if no call needs to be admitted.
    pub fn may_have_quotas(&self) -> bool {
        let edition = edition_of_rules(&self.view());
        edition != 0 && {
            let books = self.0.census.books.lock();
            books.edition != edition || books.has_quotas
        }
    }

    /// Lets `file` grow to `size`. The room is kept for it until that is saved, or it is no longer `open`.
    pub async fn admit_growth(
        &self,
        file: &Item,
        size: u64,
        open: Weak<dyn Growing>,
    ) -> Result<(), OverQuota> {
        self.admit_to_books(Some(file.ino), |books| books.grow(&self.view(), file, size, open.clone())).await
    }

    /// Lets `moved` go from one directory to another, in the place of whatever is `replaced` there.
    pub async fn admit_move(
        &self,
        moved: &Item,
        (from, to): (Ino, Ino),
        replaced: Option<&Item>,
    ) -> Result<(), OverQuota> {
        let rows = self.view();
        let (left, mut entered) = (accounts_over(&rows, Some(from)), accounts_over(&rows, Some(to)));
        let quotas = limits(&rows);
        entered.retain(|account| !left.contains(account) && quotas.contains_key(account));
        if entered.is_empty() {
            return Ok(());
        }
        let mut sizes = [0, 0];
        for (size, item) in sizes.iter_mut().zip([moved].into_iter().chain(replaced)) {
            *size = self.weigh(item).await;
        }
        self.admit_to_books(None, |books| books.spend(&entered, sizes[0].saturating_sub(sizes[1]))).await
    }

    /// The size of `item` and all beneath it, with the writes that have been admitted and not saved.
    async fn weigh(&self, item: &Item) -> u64 {
        let size = |(ino, it): (&Ino, &Growth)| (it.open.strong_count() > 0).then(|| (*ino, it.size_now()));
        let open = HashMap::<_, _>::from_iter(self.0.census.books.lock().growing.iter().filter_map(size));
        if !item.body.is_directory() {
            return size_of(item).max(open.get(&item.ino).copied().unwrap_or(0));
        }
        let (site, top) = (self.clone(), item.ino);
        let weigh = move |sums: &Sums, rows: &View| {
            let within = open.iter().filter(|(file, _)| upwards(rows, Some(**file)).any(|dir| dir == top));
            let unsaved =
                within.filter_map(|(file, size)| size.checked_sub(size_of(&rows.tree().stat(*file).ok()?)));
            unsaved.fold(sums.beneath(&members_of(rows, top)), u64::saturating_add)
        };
        blocking(move || site.with_sums(weigh)).await
    }

    /// Nothing is refused on old figures, so room that has just been freed can be used at once.
    async fn admit_to_books(
        &self,
        file: Option<Ino>,
        fits: impl Fn(&mut Books) -> bool,
    ) -> Result<(), OverQuota> {
        let waited = {
            let mut books = self.0.census.books.lock();
            // Looking for each deleted folder would cost too much at every write.
            let (rows, has_grown) = (self.view(), file.is_some_and(|file| books.growing.contains_key(&file)));
            if books.edition == edition_of_rules(&rows)
                && (has_grown || books.has_same_heirs(&rows))
                && fits(&mut books)
            {
                return Ok(());
            }
            books.waiting_since.get_or_insert_with(Instant::now).elapsed()
        };
        if let Some(patience) = PATIENCE.checked_sub(waited) {
            let _ = tokio::time::timeout(patience, self.recount_quotas()).await;
        }
        fits(&mut self.0.census.books.lock()).then_some(()).ok_or(OverQuota)
    }

    /// Brings [`Self::quotas`] up to date.
    pub async fn recount_quotas(&self) {
        if !self.may_have_quotas() {
            return;
        }
        let site = self.clone();
        blocking(move || {
            let books = &site.0.census.books;
            let rows = site.view();
            if rows.tree().quotas().is_empty() {
                return *books.lock() = Books { edition: edition_of_rules(&rows), ..Books::default() };
            }
            let closed = |(ino, growth): (&Ino, &Growth)| (growth.open.strong_count() == 0).then_some(*ino);
            let closed = Vec::from_iter(books.lock().growing.iter().filter_map(closed));
            site.with_sums(|sums, rows| books.lock().balance(sums, rows, &closed));
        })
        .await;
    }

    /// Each user and each folder that has one, as of about a second ago.
    pub fn quotas(&self) -> HashMap<Account, Quota> {
        self.0.census.books.lock().quotas.clone()
    }

    /// For a node that is ready. It takes at most a fifth of the time. Never returns.
    pub(crate) async fn follow_quotas(self) {
        loop {
            let began = Instant::now();
            self.recount_quotas().await;
            tokio::time::sleep(RECOUNT_EVERY.max(4 * began.elapsed())).await;
        }
    }
}
