//! Where the write of a handle that cannot read lands. Windows appends by writing at the size that it was told,
//! so a log's next line looks just like the next block of a file that several workers fill.
//!
//! Invariant: a write lands at its offset, unless it is a line and others have put bytes there. Only then does it go to the end.
//! A *line* is a write at the end that its client knows, through a handle that has made no other kind.
//! Any other write that covers what others have added since the open leaves that version as a conflict copy.
//!
//! Once a line has been moved, the client's offsets are wrong from there on. So its next lines follow, and its other writes there fail.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use hawser_model::Content;

use super::opens::Descriptor;
use super::ranges::Ranges;
use crate::error::broken;
use crate::open::file::{State, Turn};
use crate::open::handles::Handle;
use crate::open::overlaps::next_data;
use crate::open::stage::{Piece, Stage};
use crate::{Access, Edit, FileSystem, Result};

const READ_AT_ONCE: u64 = 1 << 20;

/// What a client knows of a file, through a handle that cannot read. All offsets are the client's.
pub(super) struct Outlook {
    /// The bytes that the file had at the open, and those that the handle has written.
    known: Ranges,
    /// From the start of its first line to the end of its last. Before the first, it is empty, at the size that the open has told.
    lines: Range<u64>,
    /// It has changed the file other than by a line.
    has_patched: bool,
    /// Its lines from here on are not where it takes them to be.
    moved_from: Option<u64>,
    /// The offset of the write that is on its way as an [`Edit::Append`]. The kernel lets a file have one write at a time.
    next_offset: Option<u64>,
}

impl Outlook {
    /// `None` if the handle can read, and so may know any byte.
    pub(super) fn new(access: Access, size: u64) -> Option<Self> {
        let (mut known, has_patched) = (Ranges::default(), access.truncate);
        known.insert(0..if access.truncate { 0 } else { size });
        let outlook = Self { known, lines: size..size, has_patched, moved_from: None, next_offset: None };
        (!access.read).then_some(outlook)
    }

    fn is_line(&self, offset: u64, size: u64) -> bool {
        (!self.has_patched || self.moved_from.is_some()) && (offset == self.lines.end || offset == size)
    }
}

/// What has been decided about an edit that is about to be staged.
#[derive(Default)]
pub(crate) struct Landing {
    /// Where its client takes it to be, if it is a line.
    line: Option<Range<u64>>,
    /// The size of the saved bytes, which it follows if it is an append.
    origin: u64,
    is_moved: bool,
    covers_unseen: bool,
}

impl Handle {
    fn with_outlook<T>(&self, action: impl FnOnce(&mut Outlook) -> T) -> Option<T> {
        Some(action(&mut self.samba.as_ref()?.outlook.as_ref()?.lock()))
    }

    /// Whether a write at `offset` is to go on as an append. [`FileSystem::land`] has the last word.
    pub(crate) async fn is_appending_for_windows(&self, offset: u64) -> bool {
        if self.with_outlook(|_| ()).is_none() {
            return false;
        }
        let size = self.file.state.lock().await.size();
        let has_only_appended = offset > 0 && !self.knows_content.load(Ordering::Relaxed);
        self.with_outlook(|it| {
            // A first write short of the end may as well be meant for the bytes that are there by now.
            let may_move = if offset == size { has_only_appended } else { !it.lines.is_empty() };
            let appends = it.is_line(offset, size) && (may_move || it.moved_from.is_some());
            it.next_offset = appends.then_some(offset);
            appends
        }) == Some(true)
    }
}

impl Landing {
    /// Call it once `edit` has been staged, in the same turn.
    pub(crate) fn note(self, handle: &Handle, state: &mut State, edit: &Edit) {
        handle.with_outlook(|it| {
            match *edit {
                Edit::Truncate(size) => it.known.remove_from(size),
                Edit::Grow(_) => {}
                _ => it.known.insert(self.line.clone().unwrap_or(edit.range(0))),
            }
            let Some(line) = &self.line else { return it.has_patched = true };
            it.lines = if it.lines.is_empty() { line.start } else { it.lines.start }..line.end;
            it.moved_from = it.moved_from.or(self.is_moved.then_some(line.start));
        });
        let Some(unsaved) = &mut state.unsaved else { return };
        unsaved.overwritten.is_known_to_cover |= self.covers_unseen;
        if self.line.is_some() && unsaved.stage.only_appends() {
            unsaved.lines_origin.get_or_insert(self.origin);
        }
    }
}

impl FileSystem {
    /// Decides where an edit lands, and returns it as it is to be staged.
    pub(crate) async fn land(&self, handle: &Handle, edit: Edit, turn: &Turn<'_>) -> Result<(Edit, Landing)> {
        if handle.with_outlook(|_| ()).is_none() {
            return Ok((edit, Landing::default()));
        }
        let mut state = handle.file.state.lock().await;
        self.place_staged_lines(&mut state).await;
        let (size, base, stage) = (state.size(), state.base(), state.unsaved.as_ref().map(|it| &*it.stage));
        match edit {
            Edit::Append(data) => {
                let said = handle.with_outlook(|it| Some((it.next_offset.take()?, it.moved_from.is_some())));
                let Some((offset, has_moved)) = said.flatten() else {
                    return Ok((Edit::Append(data), Landing::default()));
                };
                let line = offset..offset.saturating_add(data.len() as u64);
                if offset != size && !has_moved && !self.covers(base, stage, line.clone(), &[]).await {
                    return Ok((Edit::Write { offset, data }, Landing::default()));
                }
                let origin = size - stage.filter(|it| it.only_appends()).map_or(0, |it| it.size(0));
                let landing =
                    Landing { line: Some(line), origin, is_moved: offset != size, covers_unseen: false };
                Ok((Edit::Append(data), landing))
            }
            Edit::Write { .. } | Edit::Zero(_) => {
                let (range, mut landing) = (edit.range(size), Landing::default());
                let is_line =
                    |it: &mut Outlook| matches!(edit, Edit::Write { .. }) && it.is_line(range.start, size);
                landing.line = (handle.with_outlook(is_line) == Some(true)).then_some(range.clone());
                for gap in handle.with_outlook(|it| it.known.gaps_in(range.clone())).unwrap_or_default() {
                    let data = match &edit {
                        Edit::Write { data, .. } => &data[(gap.start - range.start) as usize..],
                        _ => &[],
                    };
                    landing.covers_unseen =
                        landing.covers_unseen || self.covers(base, stage, gap, data).await;
                }
                drop(state);
                if landing.covers_unseen {
                    // The copy is made of what has been saved.
                    self.save_if_written(&handle.file, turn).await?;
                }
                Ok((edit, landing))
            }
            Edit::Grow(_) | Edit::Truncate(_) => Ok((edit, Landing::default())),
        }
    }

    /// Call it before a save. If another node has lengthened the file since lines were staged, and has left
    /// a hole for them, they stay there. Otherwise they go to the new end, as any append does.
    pub(crate) async fn place_staged_lines(&self, state: &mut State) {
        let base = state.base();
        let Some(unsaved) = &mut state.unsaved else { return };
        let Some(origin) = unsaved.lines_origin.filter(|origin| *origin != base.size) else { return };
        let Some(stage) = Arc::get_mut(&mut unsaved.stage) else { return };
        if !stage.put_appends_at(None) {
            return;
        }
        let lines = origin..origin + stage.size(0);
        if origin < base.size && !self.covers(base, None, lines, &[]).await {
            stage.put_appends_at(Some(origin));
        } else {
            unsaved.lines_origin = Some(base.size);
            for writer in unsaved.writers.keys().filter_map(|id| self.0.handles.get(*id).ok()) {
                writer.with_outlook(|it| it.moved_from = it.moved_from.or(Some(origin.max(it.lines.start))));
            }
        }
        state.pages.outdate();
    }

    /// Whether a write of `data` would cover anything in `range` but zeros and its own bytes. Beyond `data` it counts as zeros.
    /// What cannot be read may be anything.
    async fn covers(&self, base: Content, stage: Option<&Stage>, range: Range<u64>, data: &[u8]) -> bool {
        let saved = || vec![Piece::Base(range.start..range.end.min(base.size))];
        for piece in stage.map_or_else(saved, |stage| stage.pieces(base.size, range.clone())) {
            let (Piece::Base(part) | Piece::Staged(part)) = &piece else { continue };
            let mut offset = part.start;
            while offset < part.end {
                let len = READ_AT_ONCE.min(part.end - offset) as usize;
                let found = match stage {
                    Some(stage) => {
                        self.read_staged(base, stage, offset, len).await.ok().and_then(|it| it.ok())
                    }
                    None => self.0.site.read(base, offset, len).await.ok(),
                };
                let own = data.get((offset - range.start) as usize..).unwrap_or_default();
                let is_covered = |(at, byte): (usize, &u8)| *byte != 0 && own.get(at) != Some(byte);
                if found.is_none_or(|found| found.iter().enumerate().any(is_covered)) {
                    return true;
                }
                offset += len as u64;
                if offset < part.end && matches!(piece, Piece::Base(_)) {
                    offset = next_data(&self.0.site, [base; 2], offset).await;
                }
            }
        }
        false
    }

    /// Call it before an `edit`. It fails if that goes by offsets which no longer hold, or cuts off what has come after the handle's lines.
    pub(super) async fn check_offsets(&self, handle: &Handle, samba: &Descriptor, edit: &Edit) -> Result<()> {
        let Some(outlook) = samba.outlook.as_ref().filter(|_| !matches!(edit, Edit::Append(_))) else {
            return Ok(());
        };
        let (file, reach) = (&handle.file, edit.reach(0));
        let lines = outlook.lock().lines.clone();
        if lines.is_empty() || reach <= lines.start {
            return Ok(());
        }
        // Only their save gives lines a place.
        if file.state.lock().await.unsaved.as_ref().is_some_and(|it| it.lines_origin.is_some()) {
            self.save_if_written(file, &self.turn_to_save(file).await).await?;
        }
        let size = file.state.lock().await.size();
        let Outlook { moved_from, has_patched, .. } = *outlook.lock();
        let cuts_others = matches!(edit, Edit::Truncate(_)) && !has_patched && reach.max(lines.end) < size;
        match cuts_others || moved_from.is_some_and(|from| reach > from) {
            true => Err(broken(
                "a client of Samba's would write over what another program has appended beside its own",
            )),
            false => Ok(()),
        }
    }
}
