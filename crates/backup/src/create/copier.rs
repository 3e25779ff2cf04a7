//! Copies the bytes that a backup's rows name, and writes its catalogue. A file is in that only if all of it is stored.
//!
//! A blob is not asked for if this run has stored it, or an earlier version of the same file has it.

use std::collections::{BTreeSet, HashMap, HashSet};

use hawser_content::{BlobId, Checked, is_hole};
use hawser_model::{Content, ObjectId};
use hawser_tree::{Holding, Need, View};

use super::earlier::Earlier;
use crate::blobs::{Catalogue, Part, Shelved};
use crate::manifest::Tally;
use crate::packs::{Packer, Spot};
use crate::pages::Binder;
use crate::read::{Checker, SAVE_WAS_LOST};
use crate::{MAX_BLOBS_ASKED, Result, Source, Supply, Watcher, spell};

/// Small files are asked for together, from so many objects, or up to one that is large.
const OBJECTS_AT_ONCE: usize = 256;
const LARGE_BYTES: u64 = 1 << 20;

/// Beyond this it forgets the blobs that it knows, which costs only room.
const MOST_KNOWN: usize = 1 << 20;

/// Progress is noted after so many packs, and then whenever they have grown by that and a sixteenth.
const PACKS_PER_NOTE: usize = 4;

pub(super) struct Copier<'a, 'scope, 'env> {
    source: &'a mut dyn Source,
    packer: &'a mut Packer<'scope, 'env>,
    earlier: &'a mut Earlier<'env>,
    watcher: &'a mut dyn Watcher,
    /// The watcher hears of the files that cannot be had.
    complains: bool,
    known: HashMap<Content, Spot>,
    /// What the site holds and could not give whole. An old version that it does not hold is no loss to a backup.
    spoilt: HashSet<Content>,
}

/// An object's contents, each with where it lies, if that is known yet.
type Entry = (ObjectId, Vec<(Content, Option<Spot>)>);

impl<'a, 'scope, 'env> Copier<'a, 'scope, 'env> {
    pub fn new(
        source: &'a mut dyn Source,
        packer: &'a mut Packer<'scope, 'env>,
        earlier: &'a mut Earlier<'env>,
        watcher: &'a mut dyn Watcher,
        complains: bool,
    ) -> Self {
        Self { source, packer, earlier, watcher, complains, known: HashMap::new(), spoilt: HashSet::new() }
    }

    /// Returns where the catalogue lies.
    pub fn copy_all(mut self, view: &View) -> Result<(Spot, Tally)> {
        let mut tally = Tally { items: view.totals().items - 1, ..Tally::default() };
        let (mut catalogue, mut next_note) = (Binder::sharing(self.earlier.catalogue()), PACKS_PER_NOTE);
        let mut lost = HashMap::<_, Vec<_>>::new();
        for (want, path) in view.own_lost_saves() {
            lost.entry(want.seen.object).or_default().push(want.content);
            self.note_lack(&mut tally, &spell(&path), SAVE_WAS_LOST);
        }
        // How many old versions are gone although they were saved at this site, and the first of them.
        let (mut vanished, mut first_vanished) = (0, None);
        let mut holdings = view.holdings(None).peekable();
        while holdings.peek().is_some() {
            let (mut entries, mut new, mut saved_here) = (Vec::new(), Vec::new(), HashSet::new());
            for holding in holdings.by_ref().take(OBJECTS_AT_ONCE) {
                let own = holding.past.iter().filter(|past| past.saved.site == view.site());
                saved_here.extend(own.map(|past| past.content));
                let lost = lost.get(&holding.object).map_or(&[][..], Vec::as_slice);
                let (entry, known) = (self.look_up(holding, lost)?, new.len());
                new.extend(entry.1.iter().filter(|(_, spot)| spot.is_none()).map(|(content, _)| *content));
                entries.push(entry);
                if new[known..].iter().any(|content| content.size > LARGE_BYTES) {
                    break;
                }
            }
            let mut copied = self.copy(&new)?.into_iter();
            for (object, contents) in entries {
                let mut parts = Vec::new();
                for (content, spot) in contents {
                    if let Some(spot) = spot.or_else(|| copied.next().flatten()) {
                        parts.push(Part { content, spot });
                        tally.bytes = tally.bytes.saturating_add(content.size);
                    } else if view.path_of(object, content).is_some()
                        || self.spoilt.contains(&content) && !view.was_reported_lost(object, content)
                    {
                        self.note_lack(
                            &mut tally,
                            &view.label_of(object, content),
                            "no node of the site can read it",
                        );
                    } else {
                        tally.has_gaps_in_history = true;
                        if saved_here.contains(&content) {
                            vanished += 1;
                            first_vanished.get_or_insert_with(|| view.label_of(object, content));
                        }
                    }
                }
                if !parts.is_empty() {
                    catalogue.add(self.packer, Catalogue::row(object, &parts))?;
                }
            }
            if self.packer.stored.len() >= next_note {
                let so_far = catalogue.bind(self.packer)?;
                self.earlier.note_progress(self.packer, so_far)?;
                next_note = self.packer.stored.len() * 17 / 16 + PACKS_PER_NOTE;
            }
        }
        // No failure, since a site that has been recovered from the others never gets them back.
        if let Some(first) = first_vanished.filter(|_| self.complains || tally.lacking == 0) {
            let remark = format!(
                "left out, since the site no longer has it. Old versions that were saved here and are gone: {vanished}"
            );
            self.watcher.remark(&first, &remark);
        }
        Ok((catalogue.bind(self.packer)?, tally))
    }

    fn note_lack(&mut self, tally: &mut Tally, what: &str, why: &str) {
        tally.lacking += 1;
        if self.complains {
            self.watcher.complain(what, why);
        }
    }

    /// The site has `lost` some saves of the object. They are kept if an earlier backup has them.
    fn look_up(&mut self, Holding { object, needs, past, .. }: Holding, lost: &[Content]) -> Result<Entry> {
        let here = needs.iter().filter(|(_, need)| *need != Need::Wanted).map(|(content, _)| *content);
        let mut wanted = BTreeSet::from_iter(here.chain(past.iter().map(|past| past.content)));
        let before =
            if wanted.is_empty() && lost.is_empty() { Vec::new() } else { self.earlier.parts_of(object)? };
        let spots: HashMap<_, _> = before.iter().map(|part| (part.content, part.spot)).collect();
        wanted.extend(lost.iter().filter(|content| spots.contains_key(content)));
        let mut contents = Vec::new();
        for content in wanted {
            let spot = match spots.get(&content) {
                Some(spot) => Some(*spot),
                None => self.earlier.recognise(content)?,
            };
            contents.push((content, self.if_sound(content, spot)?));
        }
        if contents.iter().any(|(_, spot)| spot.is_none()) {
            self.learn(before)?;
        }
        Ok((object, contents))
    }

    fn if_sound(&self, content: Content, spot: Option<Spot>) -> Result<Option<Spot>> {
        match spot {
            Some(spot) if self.earlier.is_suspect && !self.packer.has_written(spot) => {
                let read = self.packer.vault.walk(Part { content, spot }, &mut Checker::default());
                self.earlier.excusing(read.map(|()| spot))
            }
            other => Ok(other),
        }
    }

    /// Comes to know the blobs of stored files, by reading only their lists.
    fn learn(&mut self, mut lists: Vec<Part>) -> Result<()> {
        while let Some(list) = lists.pop() {
            let may_have_children =
                list.content.size > hawser_content::MIN_CHUNK_BYTES as u64 && !is_hole(list.content);
            if may_have_children
                && self.remember(list)
                && let Some((blob, children)) = self.earlier.excusing(self.packer.vault.blob(list))?
            {
                match blob.level() {
                    ..=1 => children.into_iter().for_each(|chunk| _ = self.remember(chunk)),
                    _ => lists.extend(children),
                }
            }
        }
        Ok(())
    }

    /// Returns whether it is news.
    fn remember(&mut self, Part { content, spot }: Part) -> bool {
        if self.known.len() >= MOST_KNOWN {
            self.known.clear();
        }
        self.known.insert(content, spot).is_none()
    }

    /// Stores files or parts of one. Those that the site cannot give whole have `None`.
    fn copy(&mut self, contents: &[Content]) -> Result<Vec<Option<Spot>>> {
        let mut all = Vec::new();
        for some in contents.chunks(MAX_BLOBS_ASKED) {
            let (mut spots, mut new) = (HashMap::new(), Vec::new());
            for &content in some {
                let known =
                    if is_hole(content) { Some(Spot::default()) } else { self.known.get(&content).copied() };
                match self.if_sound(content, known)? {
                    Some(spot) => _ = spots.insert(content, spot),
                    None => new.push(content),
                }
            }
            let ids = Vec::from_iter(new.iter().copied().map(BlobId::from));
            let Supply { blobs, damaged } =
                if ids.is_empty() { Supply::default() } else { self.source.blobs(&ids)? };
            let mut blobs: HashMap<_, _> = blobs.into_iter().map(|blob| (blob.id, blob)).collect();
            for content in new {
                let blob = blobs.remove(&content.into());
                let is_held = blob.is_some() || damaged.contains(&content.into());
                if let Some(Ok(blob)) = blob.map(|blob| blob.check()) {
                    spots.extend(self.store(content, blob)?.map(|spot| (content, spot)));
                }
                if is_held && !spots.contains_key(&content) {
                    self.spoilt.insert(content);
                }
            }
            all.extend(some.iter().map(|content| spots.get(content).copied()));
        }
        Ok(all)
    }

    fn store(&mut self, content: Content, blob: Checked) -> Result<Option<Spot>> {
        let children = self.copy(&Vec::from_iter(blob.children()))?;
        let Some(children) = children.into_iter().collect() else { return Ok(None) };
        self.watcher.advance(blob.blob().len() as u64);
        let spot = self.packer.add(&Shelved { blob: blob.blob().clone().without_name(), children })?;
        self.remember(Part { content, spot });
        Ok(Some(spot))
    }
}
