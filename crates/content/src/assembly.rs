//! Making this node hold a file that another holds, with only the blobs that it lacks.
//!
//! Blobs are asked for from the top down and stored from the bottom up: a list waits in memory
//! until its children are here. An interruption loses only the waiting lists, so the next attempt
//! skips all that had arrived.
//!
//! They are asked for in the order of the file, however the lists happen to arrive. That keeps the
//! waiting lists few, and it means that a site which passes a file on while it arrives gets first what
//! the next site asks for first.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::ops::Range;
use std::time::Instant;

use hawser_model::Content;

use crate::assembled::{self, Beginning};
use crate::blob::Node;
use crate::cut::{MAX_CHUNK_BYTES, MIN_CHILDREN, MIN_CHUNK_BYTES};
use crate::hint::{Base, Bearing};
use crate::list::Child;
use crate::{Blob, BlobId, Checked, Error, Hint, Pin, Purpose, Result, Store};

/// What a list counts as against a limit of bytes: more than it weighs, since each brings wants.
const LIST_COST_BYTES: u64 = 8 << 10;

/// How far each level is asked for ahead of the one below, so that the link does not idle while a list comes.
const LEAD_BYTES: i128 = 192 << 20;

/// Only a list that stands for as much as an honest one must gets a lead. Otherwise millions of tiny ones
/// could come before the first chunk, and wait in memory.
fn turn(offset: u64, level: u8, size: u64) -> i128 {
    let least_size =
        (MIN_CHILDREN as u64).saturating_pow(level.into()).saturating_mul(MIN_CHUNK_BYTES as u64);
    i128::from(offset) - if size >= least_size { i128::from(level) * LEAD_BYTES } else { 0 }
}

/// More lists at once would only wait in memory for their chunks.
const MAX_REQUESTED_LISTS: usize = 256;

/// The memory that a waiting list takes for each child, and for each absent child besides.
const CHILD_BYTES: u64 = 160;
const NEED_BYTES: u64 = 400;

/// Several times what the lists of any honest file take at once.
const MAX_WAITING_BYTES: u64 = 64 << 20;

/// The memory that a file's waiting lists may take: for a small file, what all its lists would if they were honest.
fn allowance_bytes(size: Option<u64>) -> u64 {
    let most_chunks = size.unwrap_or(u64::MAX) / MIN_CHUNK_BYTES as u64;
    ((most_chunks * 3 / 2 + 8) * (CHILD_BYTES + NEED_BYTES)).min(MAX_WAITING_BYTES)
}

/// One file on its way in. The caller moves the blobs; this says which, and stores them.
pub struct Assembly {
    store: Store,
    purpose: Purpose,
    pin: Pin,
    /// Unknown for a repair.
    size: Option<u64>,
    /// The memory that waiting lists take, at most [`allowance_bytes`].
    waiting_bytes: u64,
    /// Every blob that is known to be needed and is not yet stored.
    needs: HashMap<BlobId, Need>,
    /// What to ask for, by [`turn`]. It may name blobs that have come since.
    wanted: BinaryHeap<Reverse<(i128, BlobId)>>,
    /// The sum over the needs in [`State::Requested`].
    requested: Requested,
    base: Option<Base>,
    beginning: Option<Beginning>,
    /// See [`Self::hold_back`], and what has left `wanted` on that account.
    held_ranges: Vec<Range<u64>>,
    held: Vec<Reverse<(i128, BlobId)>>,
    finished_lists: Vec<BlobId>,
}

#[derive(Default)]
struct Requested {
    bytes: u64,
    lists: usize,
}

impl Requested {
    /// Puts `need` in a new state, and returns the old.
    fn shift(&mut self, need: &mut Need, state: State) -> State {
        let (bytes, lists) = (need.cost_bytes(), usize::from(need.is_list()));
        if let State::Requested = state {
            (self.bytes, self.lists) = (self.bytes + bytes, self.lists + lists);
        }
        if let State::Requested = need.state {
            (self.bytes, self.lists) = (self.bytes - bytes, self.lists - lists);
        }
        std::mem::replace(&mut need.state, state)
    }
}

struct Need {
    /// What the parent says of it. Unknown for the top of a repair.
    size: Option<u64>,
    level: Option<u8>,
    /// Where in the file it was first found.
    offset: u64,
    bearing: Bearing,
    parents: Vec<BlobId>,
    state: State,
}

enum State {
    Wanted,
    Requested,
    /// A list that has arrived before some of its children.
    Waiting {
        blob: Blob,
        node: Node,
        absent: usize,
        memory_bytes: u64,
        _pins: Vec<Pin>,
    },
}

impl Need {
    fn is_list(&self) -> bool {
        self.level > Some(0)
    }

    fn cost_bytes(&self) -> u64 {
        match self.level {
            Some(1..) => LIST_COST_BYTES,
            _ => self.size.unwrap_or(u64::MAX).min(MAX_CHUNK_BYTES as u64),
        }
    }
}

impl Assembly {
    /// Sets out to hold `content`. It is complete at once if the store already does.
    pub fn new(store: &Store, content: Content, purpose: Purpose) -> Result<Self> {
        let mut assembly = Self::begin(store, content.into(), Some(content.size), purpose);
        if store.holds(content)? {
            assembly.needs.clear();
        }
        Ok(assembly)
    }

    /// Sets out to replace a blob that was reported damaged or missing, and any absent under it.
    pub fn repair(store: &Store, id: BlobId) -> Result<Self> {
        let mut assembly = Self::begin(store, id, None, Purpose::Repair);
        if store.has_sound_copy(id)? {
            assembly.needs.clear();
        }
        Ok(assembly)
    }

    fn begin(store: &Store, root: BlobId, size: Option<u64>, purpose: Purpose) -> Self {
        let need = Need {
            size,
            level: None,
            offset: 0,
            bearing: Bearing::default(),
            parents: Vec::new(),
            state: State::Wanted,
        };
        let (needs, wanted) = (HashMap::from([(root, need)]), BinaryHeap::from([Reverse((0, root))]));
        let pin = store.pin_blob(root);
        let requested = Requested::default();
        Self {
            store: store.clone(),
            purpose,
            pin,
            size,
            waiting_bytes: 0,
            needs,
            wanted,
            requested,
            base: None,
            beginning: (size >= Some(assembled::LEAST_BYTES)).then(|| (Instant::now(), store.0.packs.end())),
            held_ranges: Vec::new(),
            held: Vec::new(),
            finished_lists: Vec::new(),
        }
    }

    /// Names an earlier version of the file that this node holds, before anything is requested.
    pub fn based_on(mut self, base: Content) -> Self {
        let base = Base::new(&self.store, base);
        for need in self.needs.values_mut() {
            need.bearing = base.bearing_of_root(need.size.unwrap_or(0));
        }
        self.base = Some(base);
        self
    }

    /// Until the next call, requests nothing that lies wholly within one of these ranges of the file.
    pub fn hold_back(&mut self, ranges: Vec<Range<u64>>) {
        self.held_ranges = ranges;
        self.wanted.extend(self.held.drain(..));
    }

    /// Stops giving hints, as when the earlier version cannot be read.
    pub fn forget_base(&mut self) {
        self.base = None;
    }

    /// What a needed blob probably resembles.
    pub fn hint(&self, id: BlobId) -> Option<Hint> {
        let need = self.needs.get(&id)?;
        Some(self.base.as_ref()?.hint(need.bearing, need.size?))
    }

    /// A list that has arrived, but is not in the store until its children are.
    pub fn waiting(&self, id: BlobId) -> Option<&Blob> {
        match &self.needs.get(&id)?.state {
            State::Waiting { blob, .. } => Some(blob),
            _ => None,
        }
    }

    /// The most that what has been requested, and has not come, is likely to weigh.
    pub fn requested_bytes(&self) -> u64 {
        self.requested.bytes
    }

    /// How much of the file is not known to be here.
    pub fn missing_bytes(&self) -> u64 {
        let missing = self.needs.values().filter(|need| !matches!(need.state, State::Waiting { .. }));
        missing.filter_map(|need| need.size).fold(0, u64::saturating_add)
    }

    /// The lists that have been stored since the last call, children first, but for the top of the file.
    pub fn take_finished_lists(&mut self) -> Vec<BlobId> {
        std::mem::take(&mut self.finished_lists)
    }

    /// Whether nothing more is needed.
    pub fn is_complete(&self) -> bool {
        self.needs.is_empty()
    }

    /// Takes blobs that were sent unasked, children first, and keeps those that are of use.
    pub fn offer(&mut self, blobs: &[Blob]) -> Result<()> {
        // From the top down, since only a parent shows that a blob is needed. But chunks are stored in
        // the order in which they will be read.
        let lists = blobs.iter().rev().filter(|blob| blob.level > 0);
        lists.chain(blobs.iter().filter(|blob| blob.level == 0)).try_for_each(|blob| self.accept(blob))
    }

    /// What to fetch next: at most `max_blobs`, stopping once they may come to `max_bytes`.
    ///
    /// Empty when nothing more can be requested until some of what has been arrives.
    pub fn request(&mut self, max_blobs: usize, max_bytes: u64) -> Vec<BlobId> {
        let (mut ids, mut bytes) = (Vec::new(), 0);
        while ids.len() < max_blobs && bytes < max_bytes && self.requested.lists < MAX_REQUESTED_LISTS {
            let Some(next @ Reverse((_, id))) = self.wanted.pop() else { break };
            if let Some(need @ Need { state: State::Wanted, .. }) = self.needs.get_mut(&id) {
                let end = need.offset.saturating_add(need.size.unwrap_or(u64::MAX));
                if self.held_ranges.iter().any(|range| range.start <= need.offset && end <= range.end) {
                    self.held.push(next);
                    continue;
                }
                self.requested.shift(need, State::Requested);
                bytes += need.cost_bytes();
                ids.push(id);
            }
        }
        ids
    }

    /// Like [`Self::request`], but only the lists that come before the first chunk, and one at a time.
    pub fn request_way_in(&mut self) -> Vec<BlobId> {
        let next = self.wanted.peek().and_then(|Reverse((_, id))| self.needs.get(id));
        let is_list = next.is_some_and(|need| need.size > Some(MAX_CHUNK_BYTES as u64));
        self.request(usize::from(is_list && self.requested_bytes() == 0), u64::MAX)
    }

    /// The most that a needed blob is likely to weigh.
    pub fn cost_bytes(&self, id: BlobId) -> u64 {
        self.needs.get(&id).map_or(0, Need::cost_bytes)
    }

    /// Whether a needed blob has reached the store by another way, as part of another file.
    pub fn find(&mut self, id: BlobId) -> Result<bool> {
        if !self.needs.contains_key(&id) {
            return Ok(true);
        }
        if !self.store.has_sound_copy(id)? {
            return Ok(false);
        }
        self.stored(id).map(|()| true)
    }

    /// Wants again everything that was requested and has not come.
    pub fn retry(&mut self) {
        for (&id, need) in &mut self.needs {
            if let State::Requested = need.state {
                self.requested.shift(need, State::Wanted);
                self.wanted
                    .push(Reverse((turn(need.offset, need.level.unwrap_or(0), need.size.unwrap_or(0)), id)));
            }
        }
    }

    /// Checks and stores a blob that has come. One that is not needed is ignored.
    ///
    /// After an error, [`Self::retry`] asks for it again.
    pub fn accept(&mut self, blob: &Blob) -> Result<()> {
        if self.awaited(blob.id).is_some() { self.accept_checked(&blob.clone().check()?) } else { Ok(()) }
    }

    fn awaited(&self, id: BlobId) -> Option<&Need> {
        self.needs.get(&id).filter(|need| !matches!(need.state, State::Waiting { .. }))
    }

    /// Like [`Self::accept`], for a blob that has been hashed already.
    pub fn accept_checked(&mut self, Checked { blob, node, pin }: &Checked) -> Result<()> {
        let Some(need) = self.awaited(blob.id) else { return Ok(()) };
        self.store.keep_pace()?;
        if need.size.is_some_and(|size| size != node.size())
            || need.level.is_some_and(|at| at != node.level())
        {
            return Err(Error::Invalid { blob: blob.id, reason: "it does not fit its place in the file" });
        }
        if pin.is_some() {
            return self.stored(blob.id);
        }
        let Node::List(list) = node else { return self.store_upward(blob, node) };
        let (bearing, mut end) = (need.bearing, need.offset);
        let pins = list.children().iter().map(|child| self.store.pin_blob(child.id)).collect();
        let is_present = |child: &Child| Ok(!self.needs.contains_key(&child.id) && self.store.has(child.id)?);
        let present = list.children().iter().map(is_present).collect::<Result<Vec<_>>>()?;
        let absent = present.iter().filter(|&&present| !present).count();
        if absent == 0 {
            return self.store_upward(blob, node);
        }
        let memory_bytes =
            blob.len() as u64 + present.len() as u64 * CHILD_BYTES + absent as u64 * NEED_BYTES;
        if self.waiting_bytes + memory_bytes > allowance_bytes(self.size) {
            // What is stored stays stored, so an honest file would lose only time.
            *self = Self::begin(&self.store, self.pin.id(), self.size, self.purpose);
            return Err(Error::Invalid {
                blob: blob.id,
                reason: "its file has far too many lists for its chunks",
            });
        }
        self.waiting_bytes += memory_bytes;
        let bearings = self.base.as_mut().map(|base| base.bearings(&self.store, list, bearing, &present));
        for (number, child) in list.children().iter().enumerate() {
            let offset = end;
            end = end.saturating_add(child.size);
            if present[number] {
                continue;
            }
            let need = self.needs.entry(child.id).or_insert_with(|| {
                self.wanted.push(Reverse((turn(offset, list.level() - 1, child.size), child.id)));
                let (size, level) = (Some(child.size), Some(list.level() - 1));
                let bearing = bearings.as_ref().map_or(Bearing::default(), |bearings| bearings[number]);
                Need { size, level, offset, bearing, parents: Vec::new(), state: State::Wanted }
            });
            need.parents.push(blob.id);
        }
        let state =
            State::Waiting { blob: blob.clone(), node: node.clone(), absent, memory_bytes, _pins: pins };
        self.needs.entry(blob.id).and_modify(|need| _ = self.requested.shift(need, state));
        Ok(())
    }

    /// Goes on without a needed chunk that nobody can supply. It counts as damaged from then on.
    /// Does nothing for a list, or the top of the file.
    pub fn do_without(&mut self, id: BlobId) -> Result<()> {
        if self.needs.get(&id).is_none_or(|need| need.level != Some(0)) {
            return Ok(());
        }
        if !self.store.is_stored(id)? {
            self.store.append(&[Blob::stand_in(id)], self.purpose)?;
            self.store.note_damage(id);
        }
        self.stored(id)
    }

    /// Stores a blob whose children are here, and then each parent that was waiting only for it.
    fn store_upward(&mut self, blob: &Blob, node: &Node) -> Result<()> {
        if let Some(Need { state: State::Waiting { memory_bytes, .. }, .. }) = self.needs.get_mut(&blob.id) {
            self.waiting_bytes -= std::mem::take(memory_bytes);
        }
        // A waiting parent pins it, or this assembly does.
        if let Err(error) = self.store.put_opened(blob, node, self.purpose) {
            self.needs.entry(blob.id).and_modify(|need| _ = self.requested.shift(need, State::Requested));
            return Err(error);
        }
        self.finished_lists.extend((blob.level > 0 && blob.id != self.pin.id()).then_some(blob.id));
        self.stored(blob.id)
    }

    fn stored(&mut self, id: BlobId) -> Result<()> {
        let Some(mut need) = self.needs.remove(&id) else { return Ok(()) };
        if let State::Waiting { memory_bytes, .. } = self.requested.shift(&mut need, State::Wanted) {
            self.waiting_bytes -= memory_bytes;
        }
        let mut result = Ok(());
        for parent in need.parents {
            if let Some(Need { state: State::Waiting { blob, node, absent, .. }, .. }) =
                self.needs.get_mut(&parent)
            {
                *absent -= 1;
                if *absent == 0 {
                    let (blob, node) = (blob.clone(), node.clone());
                    result = result.and(self.store_upward(&blob, &node));
                }
            }
        }
        result
    }

    /// The pin to keep until the tree names the content. The blobs still need [`Store::sync`].
    pub fn finish(self) -> Pin {
        self.beginning.inspect(|&beginning| self.store.0.assembled.note(self.pin.id(), beginning));
        self.pin
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::list::List;

    /// A list of different subtrees, down to one-byte chunks that nobody has.
    fn hollow_tree(level: u8, number: u64, lists: &mut HashMap<BlobId, Blob>) -> Child {
        if level == 0 {
            return Child { id: BlobId::of(0, &number.to_le_bytes()), size: 1 };
        }
        let width = if level == 3 { 4 } else { 256 };
        let children: Vec<_> = (0..width).map(|n| hollow_tree(level - 1, number * 256 + n, lists)).collect();
        let plain = List::encode(&children);
        let id = BlobId::of(level, &plain);
        lists.insert(id, Blob::seal(id, level, &plain));
        Child { id, size: children.iter().map(|child| child.size).sum() }
    }

    #[test]
    fn a_peer_that_sends_lists_and_never_chunks_fills_only_so_much_memory() {
        let (dir, mut lists) = (tempfile::tempdir().unwrap(), HashMap::new());
        let (store, top) =
            (Store::open(dir.path(), Default::default()).unwrap(), hollow_tree(3, 0, &mut lists));
        let file = Assembly::new(&store, top.into(), Purpose::Save);
        for (assembly, most_needs) in [(file, 50), (Assembly::repair(&store, top.id), 120_000)] {
            let mut assembly = assembly.unwrap();
            let refusal = loop {
                let ids = assembly.request(usize::MAX, u64::MAX);
                assert!(!ids.is_empty() && assembly.needs.len() <= most_needs);
                let mut sent = ids.iter().filter_map(|id| lists.get(id));
                if let Err(error) = sent.try_for_each(|list| assembly.accept(list)) {
                    break error;
                }
            };
            assert!(matches!(refusal, Error::Invalid { .. }), "{refusal}");
            assert_eq!((assembly.needs.len(), assembly.request(9, u64::MAX)), (1, vec![top.id]));
        }
    }

    #[test]
    fn only_a_list_of_honest_size_passes_the_chunks_before_it() {
        let first_chunk = turn(0, 0, 1);
        assert!(turn(1 << 20, 1, 4 << 20) < first_chunk);
        assert!(turn(256, 1, 256) > first_chunk && turn(1 << 20, 200, 1 << 20) > first_chunk);
    }
}
