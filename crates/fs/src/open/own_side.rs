//! Sends an append to [this site's own side](hawser_tree::View::own_side) of a conflict, so that it makes no further copy.
//!
//! **Only bytes whose program cannot know what is before them are sent there**, and only while both sides look like one log that is
//! still being written. For example, a shell's `>>` is, a second after the last. A PDF's update is not, since its program has read the file.
//! Nor is `cat COPY >> log`: whoever has read a copy may be merging the sides, and counts on which of them has the name.
//! It may have been read on another node, so bytes that repeat a line of a copy are not sent there either.

use std::collections::HashSet;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hawser_content::{Patch, Saved, Store};
use hawser_file_state::{Action, Event};
use hawser_model::{Body, Content, Level, Place};
use hawser_site::Site;
use hawser_tree::{Ino, Item, Manner, Save, Writing};

use crate::FileSystem;
use crate::open::file::State;
use crate::open::handles::Handle;
use crate::recent::Recent;

/// A side that has not been appended to for this long is left alone.
const RUN_ENDS_AFTER: Duration = Duration::from_secs(600);

/// So many files' runs are remembered.
const RUNS: usize = 4096;

/// So many of the last bytes that two sides should share are compared.
const COMPARED_BYTES: u64 = 4096;

/// So many of a copy's last bytes are searched for an append's lines. A longer append is taken for a merge.
const SEARCHED_BYTES: u64 = 256 << 10;

/// The last saves on this node under each name, if those were appends.
pub(crate) struct Runs(Recent<Place, Run>);

#[derive(Clone, Copy)]
struct Run {
    file: Ino,
    /// The file's size before the first.
    began_at: u64,
    last: Instant,
}

impl Runs {
    pub fn new() -> Self {
        Self(Recent::new(RUNS))
    }

    /// Notes a save, which has `appended_at` an offset or else has done something other.
    pub fn note(&mut self, file: &Item, appended_at: Option<u64>) {
        let run = self.0.remove(&file.place).filter(|run| run.file == file.ino);
        if let Some(offset) = appended_at {
            let began_at = run.map_or(offset, |run| run.began_at);
            self.0.insert(file.place.clone(), Run { file: file.ino, began_at, last: Instant::now() });
        }
    }

    /// Notes that a conflict copy has been opened for reading.
    pub fn end_beside(&mut self, copy: &Item) {
        self.0.remove(&copy.place);
    }
}

/// The file that an append may go to instead of the one that was opened.
pub(crate) struct OwnSide {
    item: Item,
    content: Content,
    /// Its size when this node began to append to it.
    shared_bytes: u64,
    /// The conflict copies of its name, if it is one of them.
    copies: Vec<Content>,
    /// What the other side has lately held. It still begins with each, if it has only been appended to.
    others_past: Vec<Content>,
}

impl OwnSide {
    pub fn has_name(&self) -> bool {
        !self.item.is_copy
    }

    /// `save`, made to this side. No release will name that, so it is not held.
    pub fn redirect(&self, save: Save) -> Save {
        Save {
            built_on: Some(self.content),
            manner: Manner::Append,
            basis: Some(self.item.seen.into()),
            reclaim: true,
            in_place_of: Some(save.ino),
            ..Save::new(self.item.ino, save.content, save.mtime)
        }
    }
}

impl State {
    /// The unsaved writes are in the own side. The handles keep the file as they have seen it, with `content`.
    pub fn saved_elsewhere(&mut self, site: &Site, content: Content) {
        let mtime = self.metadata(self.item.ino).mtime;
        self.saved_as(site, Item { body: Body::File(content), mtime, ..self.item.clone() });
        self.note(Event::Done(Action::Save { writing: Writing::default(), finishes: true }));
    }
}

impl FileSystem {
    /// Where the unsaved writes of a file may go instead.
    pub(super) fn own_side(&self, state: &State) -> Option<OwnSide> {
        let unsaved = state.unsaved.as_ref().filter(|it| it.stage.only_appends() && it.by_real_name)?;
        let has_read = |handle: &Handle| {
            handle.knows_content.load(Ordering::Relaxed) || handle.read_before == Some(state.item.seen)
        };
        let is_blind =
            unsaved.writers.keys().all(|id| self.0.handles.get(*id).is_ok_and(|it| !has_read(&it)));
        let is_plain =
            !state.progress.is_held() && state.unshown_changes.is_empty() && state.database.is_none();
        if !is_blind || !is_plain || state.has_lost_no_name || state.size() == state.base().size {
            return None;
        }
        let rows = self.0.site.view();
        let item = rows.tree().own_side(&state.item).filter(|_| rows.tree().level() >= Level::OWN_SIDES)?;
        let run = *self.0.append_runs.lock().0.get(&item.place).filter(|run| run.file == item.ino)?;
        let Body::File(content) = item.body else { return None };
        let copies = if item.is_copy { rows.tree().copies_at(&item.place) } else { Vec::new() };
        let others_past = rows.tree().earlier_bytes(&state.item, &item).unwrap_or_default();
        (run.last.elapsed() < RUN_ENDS_AFTER).then_some(OwnSide {
            item,
            content,
            shared_bytes: run.began_at,
            copies,
            others_past,
        })
    }

    /// The own side's bytes, followed by those that `appended` has more than `base`. There are none if `base` has been
    /// rewritten since the two parted, if they may be a merge, or if anything fails: the append is then saved where it was made.
    pub(super) async fn extend_own_side(
        &self,
        own: &OwnSide,
        base: Content,
        appended: Content,
    ) -> Option<Saved> {
        let own_bytes = own.content;
        if base.size <= own.shared_bytes || !self.agree_before(own.shared_bytes, base, own_bytes).await? {
            return None;
        }
        for earlier in &own.others_past {
            // An append never waits for old bytes to be fetched.
            let is_here = self.0.site.content().holds(*earlier).unwrap_or(false);
            if earlier.size > base.size || is_here && !self.agree_before(earlier.size, base, *earlier).await?
            {
                return None;
            }
        }
        if self.repeats_any(&own.copies, appended, base.size).await? {
            return None;
        }
        let size = own_bytes.size + (appended.size - base.size);
        let tail = [Patch::Copied(own_bytes.size..size, appended, base.size)];
        let build = move |store: &Store| store.edit(own_bytes, size, &tail, |_, _| Ok(()));
        self.build_on(&[own_bytes], build).await.ok()
    }

    /// Whether two files have the same bytes just before `end`.
    async fn agree_before(&self, end: u64, one: Content, other: Content) -> Option<bool> {
        let length = end.min(COMPARED_BYTES);
        let read = async |content| self.0.site.read(content, end - length, length as usize).await.ok();
        Some(length == 0 || read(one).await? == read(other).await?)
    }

    /// Whether the bytes of `appended` that begin at `from` may have come out of one of the `copies`.
    async fn repeats_any(&self, copies: &[Content], appended: Content, from: u64) -> Option<bool> {
        let read = async |content: Content, from: u64| {
            self.0.site.read(content, from, (content.size - from) as usize).await.ok()
        };
        if copies.is_empty() || appended.size - from > SEARCHED_BYTES {
            return Some(!copies.is_empty());
        }
        let added = read(appended, from).await?;
        for copy in copies {
            if repeats(&added, &read(*copy, copy.size.saturating_sub(SEARCHED_BYTES)).await?) {
                return Some(true);
            }
        }
        Some(false)
    }
}

/// Whether `added` has a line of `copy`, or the end of its last line as part of a longer one.
fn repeats(added: &[u8], copy: &[u8]) -> bool {
    fn lines(text: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
        text.split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii).filter(|line| !line.is_empty())
    }
    let new: HashSet<_> = lines(added).collect();
    let end = lines(copy).next_back().and_then(|last| last.rchunks(64).next());
    lines(copy).any(|line| new.contains(line))
        || end.is_some_and(|end| added.windows(end.len()).any(|part| part == end))
}
