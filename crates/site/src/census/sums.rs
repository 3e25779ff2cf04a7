//! The counts of all wards, added up by user and up the tree of folders.
//!
//! Invariant: a folder's sum is that of the files in it and of the folders that hang in it. So when `h-204/` moves to
//! `archive/`, its sum is taken from each folder above the old place and added above the new, and no file is read.

use std::collections::{BTreeMap, HashMap};

use hawser_model::ObjectId;
use hawser_tree::{Amount, Ward, WardCount};
use indexmap::IndexMap;

/// Who and what takes the room, as of one state of the tree.
pub struct Sums<W = Ward> {
    /// There may be millions, so elsewhere each goes by its position here.
    folders: IndexMap<ObjectId, Folder>,
    users: HashMap<u32, Amount>,
    sheets: BTreeMap<W, Sheet>,
}

#[derive(Default)]
struct Folder {
    parent: Option<u32>,
    beneath: Amount,
}

/// What one ward has added.
#[derive(Default)]
struct Sheet {
    folders: Box<[u32]>,
    /// By folder and owner.
    files: Box<[(u32, u32, Amount)]>,
}

/// What is beneath one folder.
#[derive(Default)]
pub struct Breakdown {
    /// All of it.
    pub total: Amount,
    /// By owner.
    pub users: HashMap<u32, Amount>,
    /// By the folders that are directly in it.
    pub folders: HashMap<ObjectId, Amount>,
}

impl<W> Default for Sums<W> {
    fn default() -> Self {
        Self { folders: IndexMap::new(), users: HashMap::new(), sheets: BTreeMap::new() }
    }
}

impl<W: Ord> Sums<W> {
    /// Takes a ward's count out. All that have changed must go before any is [entered](Self::enter) again, or
    /// two folders that have changed places could hang in each other.
    pub(super) fn strike(&mut self, ward: &W) {
        let sheet = self.sheets.remove(ward).unwrap_or_default();
        sheet.files.iter().for_each(|&(folder, user, amount)| self.add_files(folder, user, -amount));
        for folder in sheet.folders {
            let Folder { parent, beneath } = &mut self.folders[folder as usize];
            let (parent, amount) = (parent.take(), *beneath);
            self.add_above(parent, -amount);
        }
    }

    pub(super) fn enter(&mut self, ward: W, count: WardCount) {
        let files = Box::from_iter(count.files.iter().map(|&((folder, user), amount)| {
            let folder = self.number(folder);
            self.add_files(folder, user, amount);
            (folder, user, amount)
        }));
        let folders = Box::from_iter(count.directories.iter().filter_map(|&(folder, parent)| {
            let (folder, parent) = (self.number(folder), self.number(parent));
            // The tree has no circle, but a bug there must not hang every write.
            let is_sound = self.parent(folder).is_none() && self.upwards(parent).all(|above| above != folder);
            is_sound.then(|| {
                self.folders[folder as usize].parent = Some(parent);
                self.add_above(Some(parent), self.folders[folder as usize].beneath);
                folder
            })
        }));
        self.sheets.insert(ward, Sheet { folders, files });
    }

    pub(super) fn of_user(&self, user: u32) -> u64 {
        self.users.get(&user).map_or(0, |amount| amount.bytes)
    }

    /// The bytes beneath the folder that these directories show as.
    pub(super) fn beneath(&self, members: &[ObjectId]) -> u64 {
        let folders = members.iter().filter_map(|member| self.folders.get(member));
        folders.fold(0, |sum, folder| sum.saturating_add(folder.beneath.bytes))
    }

    /// Of the folder that these directories show as: all files, or those of one `owner`.
    pub fn break_down(&self, members: &[ObjectId], owner: Option<u32>) -> Breakdown {
        let tops =
            Vec::from_iter(members.iter().filter_map(|it| Some(self.folders.get_index_of(it)? as u32)));
        // For each folder that has been met: the top, or the folder directly in it, under which it counts.
        let mut headings = vec![None::<Option<u32>>; self.folders.len()];
        let (mut breakdown, mut passed) = (Breakdown::default(), Vec::new());
        let files = self.sheets.values().flat_map(|sheet| &sheet.files);
        for &(folder, user, amount) in files.filter(|(_, user, _)| owner.is_none_or(|owner| owner == *user)) {
            let heading = self.upwards(folder).find_map(|at| {
                passed.push(at);
                let is_heading = || self.upwards(at).take(2).any(|it| tops.contains(&it));
                headings[at as usize].or_else(|| is_heading().then_some(Some(at)))
            });
            passed.drain(..).for_each(|at| headings[at as usize] = Some(heading.flatten()));
            let Some(heading) = heading.flatten() else { continue };
            breakdown.total += amount;
            *breakdown.users.entry(user).or_default() += amount;
            if let Some((id, _)) =
                self.folders.get_index(heading as usize).filter(|_| !tops.contains(&heading))
            {
                *breakdown.folders.entry(*id).or_default() += amount;
            }
        }
        breakdown
    }

    fn number(&mut self, folder: ObjectId) -> u32 {
        let entry = self.folders.entry(folder);
        let number = entry.index() as u32;
        entry.or_default();
        number
    }

    fn parent(&self, folder: u32) -> Option<u32> {
        self.folders[folder as usize].parent
    }

    fn upwards(&self, from: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(from), |folder| self.parent(*folder))
    }

    fn add_files(&mut self, folder: u32, user: u32, amount: Amount) {
        *self.users.entry(user).or_default() += amount;
        self.add_above(Some(folder), amount);
    }

    fn add_above(&mut self, mut next: Option<u32>, amount: Amount) {
        while let Some(folder) = next {
            self.folders[folder as usize].beneath += amount;
            next = self.parent(folder);
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::VersionId;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn sums_equal_a_count_from_scratch_however_folders_move() {
        const FOLDERS: usize = 12;
        let id = |number: usize| ObjectId(VersionId { serial: number as u64, ..ObjectId::ROOT.0 });
        let (mut random, mut sums) = (rand::rngs::StdRng::seed_from_u64(49), Sums::<usize>::default());
        let (mut parents, mut sizes) = ([0; FOLDERS], [0_u64; FOLDERS]);
        let is_under = |parents: &[usize], folder, top| {
            std::iter::successors(Some(folder), |&at| (at != 0).then(|| parents[at])).any(|at| at == top)
        };
        let mut changed = std::collections::BTreeSet::from_iter(0..FOLDERS);
        for _ in 0..500 {
            for _ in 0..4 {
                let (folder, to) = (random.random_range(1..FOLDERS), random.random_range(0..FOLDERS));
                parents[folder] = if is_under(&parents, to, folder) { 0 } else { to };
                sizes[to] = random.random_range(0..1000);
                changed.extend([folder, FOLDERS - 1 - to]);
            }
            changed.iter().for_each(|ward| sums.strike(ward));
            // A ward has one folder, and the files of another.
            for (ward, other) in std::mem::take(&mut changed).into_iter().map(|it| (it, FOLDERS - 1 - it)) {
                let directories = Vec::from_iter((ward != 0).then(|| (id(ward), id(parents[ward]))));
                let files = vec![((id(other), other as u32 % 2), Amount { bytes: sizes[other], files: 1 })];
                sums.enter(ward, WardCount { digest: 0, directories, files });
            }
            let beneath =
                |top| (0..FOLDERS).filter(|it| is_under(&parents, *it, top)).map(|it| sizes[it]).sum();
            assert_eq!(sums.of_user(0), sizes.iter().step_by(2).sum::<u64>());
            for top in 0..FOLDERS {
                let breakdown = sums.break_down(&[id(top)], None);
                assert_eq!([sums.beneath(&[id(top)]), breakdown.total.bytes], [beneath(top); 2] as [u64; 2]);
                let children = (1..FOLDERS).filter(|it| parents[*it] == top).map(|it| (id(it), beneath(it)));
                let listed = breakdown.folders.iter().map(|(folder, amount)| (*folder, amount.bytes));
                assert_eq!(BTreeMap::from_iter(listed), BTreeMap::from_iter(children));
            }
        }
    }
}
