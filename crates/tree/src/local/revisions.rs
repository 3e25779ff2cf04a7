//! Which file has replaced one that is being deleted, so that other sites keep the old one until they have the new.
//!
//! **This is a guess, and a wrong one only shows a delete late.** Bergen saves `hull_v2.dwg` and removes `hull_v1.dwg`.
//! The delete needs no bytes, so a vessel whose link then dropped would have neither.
//!
//! What replaces a file was saved at this site since that was, and shortly before the delete. It is
//!
//! - an *archive* beside the file or one of its folders, and named after that: `survey.gz`, `voyage.tar.xz`;
//! - or a *revision*: the newcomer of the same name anywhere, and the one with the most similar name in the same folder.

use std::collections::BTreeMap;

use hawser_model::{Action, Body, EntryRef, Lamport, Name, ObjectId, Op, Place, Seen, codec};
use hawser_rules::{Branch, ends_like_a_backup, split_extension};
use serde::{Deserialize, Serialize};

use crate::shown::index::{Tenant, name_key};
use crate::storage::{Key, Table, decode_row, load};
use crate::{Companion, Tree, View, is_lock_name};

/// This begins the rows of `Table::Locked` that list newcomers.
const ROW: &[u8] = b"N";

/// This one has how many things the latest import has made, and the second of its last entry.
const IMPORTED_ROW: &[u8] = b"N\x02";

/// After a longer pause, an import counts as another.
const IMPORT_PAUSE_S: u64 = 5;

/// What replaces a file is saved at most so many seconds before the delete.
const WITHIN_S: i64 = 600;

/// So many files at most wait for one revision. Any more are a clearing out.
const MAX_WAITING: u8 = 8;

/// Names must begin or end with so many equal bytes in all.
const LEAST_LIKENESS: usize = 3;

/// Lists of newcomers share so many rows, so a site remembers about that many files.
const NAME_SLOTS: u64 = 1 << 16;
const FOLDER_SLOTS: u64 = 1 << 10;

/// A list's first page has so many. When that is full they move to the second, which is seldom written.
const PAGE_LENGTHS: [usize; 2] = [4, 128];

const ARCHIVES: [&[u8]; 12] = [
    b".gz", b".bz2", b".xz", b".zst", b".lz4", b".lzma", b".zip", b".7z", b".rar", b".tar", b".tgz", b".laz",
];

/// An archive is looked for beside a file and so many of the folders above it, among so many names with the same stem.
const MAX_ARCHIVE_DEPTH: usize = 8;
const MAX_NAMESAKES: usize = 16;

/// A file that this site has lately made, or given its name.
#[derive(Clone, Serialize, Deserialize)]
struct Newcomer {
    id: ObjectId,
    name: Name,
    came_at: Lamport,
    came_s: i64,
    /// How many deletes have named it.
    waiting: u8,
}

/// The newcomers among which a file's revision is sought.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum List {
    SameName(u64),
    SameFolderAndExtension(u64),
}

impl List {
    fn both(place: &Place) -> [Self; 2] {
        let name = place.name.as_bytes().to_ascii_lowercase();
        let in_folder = codec::short_hash(&(place.parent, split_extension(&name).1));
        [
            Self::SameName(codec::short_hash(&name) % NAME_SLOTS),
            Self::SameFolderAndExtension(in_folder % FOLDER_SLOTS),
        ]
    }

    fn key(self, page: usize) -> Key {
        let (Self::SameName(slot) | Self::SameFolderAndExtension(slot)) = self;
        Key::new().bytes(ROW).bytes(&[matches!(self, Self::SameName(_)).into(), page as u8]).number(slot)
    }
}

pub(super) fn is_archive(name: &Name) -> bool {
    ARCHIVES.iter().any(|it| it.eq_ignore_ascii_case(split_extension(name.as_bytes()).1))
}

/// Whether a file of this name may be somebody's work. Journals and lock files tell programs something by being there.
fn is_document(name: &Name) -> bool {
    Companion::of(name).is_none()
        && !ends_like_a_backup(name)
        && !is_lock_name(name)
        && !name.as_bytes().ends_with(b".lock")
}

fn is_recent(seconds: i64, now_s: i64) -> bool {
    seconds >= now_s.saturating_sub(WITHIN_S)
}

/// Drops those that a page has no room for, and those that came too long ago.
fn trim(newcomers: &mut Vec<Newcomer>, page: usize, now_s: i64) {
    newcomers.truncate(PAGE_LENGTHS[page]);
    newcomers.retain(|it| is_recent(it.came_s, now_s));
}

/// How many bytes two names share at their starts and their ends.
fn likeness(a: &Name, b: &Name) -> usize {
    let (a, b) = (a.as_bytes(), b.as_bytes());
    let is_same = |(a, b): &(&u8, &u8)| a.eq_ignore_ascii_case(b);
    a.iter().zip(b).take_while(is_same).count()
        + a.iter().rev().zip(b.iter().rev()).take_while(is_same).count()
}

impl Tree<'_> {
    /// Lists the files that an entry of this site's brings to their names.
    ///
    /// An import's entry has hundreds, so each list is read and written once, and the lists side by side.
    pub(super) fn note_newcomers(&mut self, entry: EntryRef, ops: &[Op]) {
        if self.touched.skips_newcomers {
            return;
        }
        let (mut arrivals, now_s) = (BTreeMap::<List, Vec<Newcomer>>::new(), self.now.parts().0);
        for op in ops {
            let (Action::Create { place, body: Body::File(_), .. }
            | Action::Move { to: place, pin: false, .. }) = &op.action
            else {
                continue;
            };
            let (id, name) = (op.seen.object, place.name.clone());
            let newcomer = Newcomer { id, name, came_at: entry.lamport, came_s: now_s, waiting: 0 };
            for list in List::both(place).into_iter().filter(|_| is_document(&place.name)) {
                arrivals.entry(list).or_default().push(newcomer.clone());
            }
        }
        let arrivals = Vec::from_iter(arrivals);
        let rows = self.view().map(&arrivals, |view, (list, new)| view.rows_with(*list, new, now_s));
        rows.into_iter().flatten().for_each(|(key, row)| self.txn.put_bytes(Table::Locked, key, row));
    }

    /// Counts the things of an import's entry. Returns whether that import has filled the lists already.
    ///
    /// Its further files could only push as many others out, and listing them would double its time.
    pub(super) fn count_imported(&mut self, things: usize) -> bool {
        let now_s = self.now.parts().0;
        let last = load::<(u64, i64)>(self.rows(), Table::Locked, IMPORTED_ROW);
        let before = last.filter(|(_, at_s)| now_s.abs_diff(*at_s) <= IMPORT_PAUSE_S).map_or(0, |it| it.0);
        self.txn.put(Table::Locked, IMPORTED_ROW, &(before + things as u64, now_s));
        before >= NAME_SLOTS * PAGE_LENGTHS[0] as u64
    }

    /// The versions that replace the files which `ops` delete.
    pub(super) fn revisions_of(&mut self, ops: &[Op]) -> Vec<Seen> {
        let mut replacing = Vec::new();
        for op in ops {
            let Action::Delete { from } = &op.action else { continue };
            let is_work = |it: &Branch| it.head.body.bytes_apart().is_some() && it.pinned_from.is_none();
            let Some(old) = self.view().branch_of(op.seen).filter(is_work) else { continue };
            let is_later = |new: &Branch| {
                new.head.by.site == self.view().site()
                    && new.head.lamport >= old.head.lamport
                    && self.is_recent(new.head.by.seconds)
            };
            let archives = self.view().archives_of(from).into_iter().filter(|_| !is_lock_name(&from.name));
            replacing.extend(
                archives.filter(|(seen, new)| seen.object != op.seen.object && is_later(new)).map(|it| it.0),
            );
            for list in List::both(from).into_iter().filter(|_| is_document(&from.name)) {
                replacing.extend(self.take_revision(list, op.seen.object, from, old.head.lamport));
            }
        }
        replacing
    }

    /// The best revision in `list` for the file `id`, which was last saved at `saved_at`.
    fn take_revision(&mut self, list: List, id: ObjectId, place: &Place, saved_at: Lamport) -> Option<Seen> {
        let view = self.view();
        let mut pages = [0, 1].map(|page| view.page(list, page));
        let all = pages
            .iter()
            .enumerate()
            .flat_map(|(page, it)| it.iter().enumerate().map(move |(at, it)| (page, at, it)));
        let mut candidates = Vec::from_iter(all.filter(|(.., it)| {
            let is_alike = match list {
                List::SameName(_) => it.name.as_bytes().eq_ignore_ascii_case(place.name.as_bytes()),
                List::SameFolderAndExtension(_) => likeness(&it.name, &place.name) >= LEAST_LIKENESS,
            };
            it.id != id && it.came_at > saved_at && self.is_recent(it.came_s) && is_alike
        }));
        candidates.sort_by_key(|(.., it)| std::cmp::Reverse(likeness(&it.name, &place.name)));
        // The list does not say what has become of them.
        let as_it_is = |(page, at, it): (usize, usize, &Newcomer)| {
            let faces = view.decoded(it.id).sealed_faces(it.id).into_iter();
            let mut faces =
                faces.filter(|face| face.place.name == it.name && face.body.bytes_apart().is_some());
            let is_there = |parent| matches!(list, List::SameName(_)) || parent == place.parent;
            Some((
                page,
                at,
                faces.find(|face| is_there(face.place.parent) && face.author.site == view.site())?.seen,
            ))
        };
        let (page, at, seen) = candidates.into_iter().take(PAGE_LENGTHS[0]).find_map(as_it_is)?;
        let waiting = Some(&mut pages[page][at].waiting).filter(|waiting| **waiting < MAX_WAITING)?;
        *waiting += 1;
        trim(&mut pages[page], page, self.now.parts().0);
        self.txn.put(Table::Locked, list.key(page), &pages[page]);
        Some(seen)
    }

    fn is_recent(&self, seconds: i64) -> bool {
        is_recent(seconds, self.now.parts().0)
    }
}

impl View<'_> {
    /// The latest first.
    fn page(&self, list: List, page: usize) -> Vec<Newcomer> {
        load(self.rows, Table::Locked, list.key(page)).unwrap_or_default()
    }

    /// The rows of `list` that change when `arrivals` join it, one after the other.
    fn rows_with(&self, list: List, arrivals: &[Newcomer], now_s: i64) -> Vec<(Key, Vec<u8>)> {
        let (mut latest, mut earlier) = (self.page(list, 0), None);
        for newcomer in arrivals {
            if latest.len() == PAGE_LENGTHS[0] && matches!(list, List::SameFolderAndExtension(_)) {
                let earlier = earlier.get_or_insert_with(|| self.page(list, 1));
                earlier.splice(..0, latest.drain(..));
                trim(earlier, 1, now_s);
            }
            latest.insert(0, newcomer.clone());
            trim(&mut latest, 0, now_s);
        }
        let pages = [latest].into_iter().chain(earlier).enumerate();
        pages.map(|(page, newcomers)| (list.key(page), codec::encode(&newcomers))).collect()
    }

    /// The logged archives that are named after what is at `place`, or after a folder above that.
    fn archives_of(&self, place: &Place) -> Vec<(Seen, Branch)> {
        let above = |place: &Place| {
            let record = Some(self.decoded(place.parent)).filter(|_| place.parent != ObjectId::ROOT)?;
            Some(record.object.as_ref()?.trunk().place.clone())
        };
        let mut archives = Vec::new();
        for place in std::iter::successors(Some(place.clone()), above).take(1 + MAX_ARCHIVE_DEPTH) {
            let key = self.key(&place.name);
            let prefix = name_key(place.parent, split_extension(&key).0).bytes(b".");
            for (key, row) in
                self.rows.scan(Table::Names, prefix.as_ref(), prefix.as_ref()).take(MAX_NAMESAKES)
            {
                if !Name::new(Key::split_object(&key).1).is_ok_and(|name| is_archive(&name)) {
                    continue;
                }
                let tenants = decode_row::<Vec<Tenant>>(Table::Names, &row).into_iter();
                let faces = tenants.flat_map(|it| self.decoded(it.object).sealed_faces(it.object));
                archives.extend(faces.filter_map(|face| Some((face.seen, self.branch_of(face.seen)?))));
            }
        }
        archives
    }
}
