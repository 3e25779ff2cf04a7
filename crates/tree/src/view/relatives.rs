//! Guessing which other file a new one was made from. A wrong guess costs only bytes on a link.
//!
//! For `Hull rev C.dwg` that is `Hull rev B.dwg`, whether it is still beside it or has just been deleted.

use hawser_model::{Content, Kind, Name, Place, Seen};
use hawser_rules::ends_like_a_backup;

use super::{Cursor, Listed, Page, View};
use crate::Ino;

/// How many names are looked at, from each of a few places in a directory.
const NEIGHBOURS: usize = 24;

/// How many of the best are read.
const MAX_RELATIVES: usize = 4;

/// Bytes that a version may resemble.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relative {
    /// The bytes.
    pub content: Content,
    /// More is closer. See [`kinship`].
    pub kinship: usize,
    /// The primary holds them.
    pub is_stored: bool,
}

/// How many bytes two names share at their starts and ends, or `None` if they are not of one kind of file.
pub fn kinship(a: &Name, b: &Name) -> Option<usize> {
    let split = |name: &Name| {
        let mut stem = name.as_bytes().to_ascii_lowercase();
        let extension = stem.split_off(stem.iter().rposition(|&byte| byte == b'.')?);
        // AutoCAD's backup of a drawing.
        Some((stem, if extension == b".bak" { b".dwg".to_vec() } else { extension }))
    };
    let ((a, kind), (b, other_kind)) = (split(a)?, split(b)?);
    let start = a.iter().zip(&b).take_while(|(a, b)| a == b).count();
    let end = a[start..].iter().rev().zip(b[start..].iter().rev()).take_while(|(a, b)| a == b).count();
    // Of those that start alike, the one whose next letter is nearest: the last revision.
    let nearness = a.get(start).zip(b.get(start)).map_or(u8::MAX, |(a, b)| u8::MAX - a.abs_diff(*b));
    (kind == other_kind).then_some((start + end) * 256 + usize::from(nearness))
}

impl View<'_> {
    /// Where the branch that has `seen` wants to be.
    pub fn place_of(&self, seen: Seen) -> Option<Place> {
        Some(self.branch_of(seen)?.place)
    }

    /// What `seen` probably resembles, closest first: its own past, files of its kind in its directory, and
    /// those of its name in the directories beside that.
    pub fn relatives(&self, seen: Seen) -> Vec<Relative> {
        let Some(place) = self.place_of(seen) else { return Vec::new() };
        let relative =
            |seen, content, kinship| Relative { content, kinship, is_stored: self.is_stored(seen) };
        // The oldest, since a file that began as a copy has the bytes of its original there.
        let first = self.earlier_versions(seen).into_iter().rfind(|(_, content)| content.size > 0);
        let first = first.map(|(old, content)| relative(old, content, usize::MAX));
        let deleted = self.remains(place.parent, None).take(NEIGHBOURS).filter_map(|it| {
            Some(relative(
                it.seen,
                self.record(it.seen.object).last_bytes()?,
                kinship(&place.name, it.name())?,
            ))
        });
        let mut relatives = Vec::from_iter(first.into_iter().chain(deleted));

        let dir = self.directory_of(place.parent).and_then(|dir| self.stat(dir.ino).ok());
        let beside = dir.iter().flat_map(|dir| self.names_near(dir.ino, &place.name));
        let above =
            dir.as_ref().and_then(|dir| Some((self.directory_of(dir.place.parent)?.ino, &dir.place.name)));
        let next_door = above.into_iter().flat_map(|(above, name)| self.names_near(above, name));
        let namesakes = next_door.filter(|it| it.kind == Kind::Directory).filter_map(|other| {
            Some((place.name.clone(), self.thing_named(&self.directory(other.ino).ok()?, &place.name)?.ino()))
        });
        let named = namesakes.chain(beside.map(|it| (it.name, it.ino)));
        let mut named =
            Vec::from_iter(named.filter_map(|(name, ino)| Some((kinship(&place.name, &name)?, ino))));
        named.sort_unstable_by(|a, b| b.cmp(a));
        named.dedup();
        let shown = named.into_iter().filter_map(|(kinship, ino)| {
            let item = self.stat(ino).ok().filter(|item| item.seen.object != seen.object)?;
            Some(relative(item.seen, item.body.bytes_apart()?, kinship))
        });
        relatives.extend(shown.take(MAX_RELATIVES));
        relatives.sort_by_key(|it| std::cmp::Reverse(it.kinship));
        relatives
    }

    /// If `place` has a name like `hull.bak`, the bytes that `hull.dwg` shows beside it. It reads nothing for other names.
    pub fn bytes_of_original(&self, place: &Place) -> Option<Content> {
        let key = ends_like_a_backup(&place.name).then(|| self.key(&place.name))?;
        let stem = key.split_inclusive(|&byte| byte == b'.').next()?;
        let dir = self.directory_of(place.parent)?.ino;
        let after = self.list(dir, Some(&Cursor(stem.to_vec())), MAX_RELATIVES).ok()?.names;
        let original =
            after.iter().find(|it| self.key(&it.name).starts_with(stem) && !ends_like_a_backup(&it.name))?;
        self.stat(original.ino).ok()?.body.bytes_apart()
    }

    /// Some names that start as `name` does, or else the first.
    fn names_near(&self, dir: Ino, name: &Name) -> Vec<Listed> {
        let key = self.key(name);
        let stem = key.iter().rposition(|&byte| byte == b'.').unwrap_or(key.len());
        let page = |length: usize| self.list(dir, Some(&Cursor(key[..length].to_vec())), NEIGHBOURS).ok();
        let Some(Page { mut names, next }) = page(0) else { return Vec::new() };
        let more = next.into_iter().flat_map(|_| [stem.saturating_sub(2), stem / 2]).filter_map(page);
        names.extend(more.flat_map(|page| page.names));
        names
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_revision_is_closest_and_another_kind_is_no_kin() {
        let to = |other: &str| kinship(&Name::new("Hull rev C.dwg").unwrap(), &Name::new(other).unwrap());
        let falling =
            ["hull rev c.BAK", "Hull rev B.DWG", "Hull rev A.dwg", "Hull.dwg", "Mast.dwg", "Hull rev C.pdf"];
        assert!(falling.map(to).is_sorted_by(|a, b| a > b));
        assert_eq!([to("Hull rev C.pdf"), to("dwg")], [None, None]);
    }
}
