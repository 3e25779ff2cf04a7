//! Fresh saves: those made after link-up, which pass the backlog.
//!
//! A save is fresh if it lies beyond the [`Horizon`], however long it has waited and whoever starts its job. Each person
//! has a line, and may have only so much on its way, so nobody's saves wait for another's. A line that overflows is a
//! flood: its oldest saves become backlog, where they keep their order and compress together.
//!
//! Ola copies 50,000 files while Kari saves one. Kari's begins at once. Ola's last 512 wait in his line, behind
//! whatever he saves next, and the rest go as a backlog does.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Lamport, Origin, Seen, SiteId};
use hawser_replica::Horizon;

use super::class::Class;
use super::job::Wanted;

/// A flood is over once its line has not overflowed for this long.
const EBB: Duration = Duration::from_secs(1);

/// Sizes of file that wait apart, so that a note does not wait for its own author's drawings.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    /// Up to 32 KiB, which cross 2 Mbit/s in a moment.
    Express,
    Small,
    Medium,
}

impl Tier {
    fn of(wanted: &Wanted) -> Option<Self> {
        match wanted.class() {
            Class::Small if wanted.content.size <= 32 << 10 => Some(Self::Express),
            Class::Small => Some(Self::Small),
            Class::Medium => Some(Self::Medium),
            _ => None,
        }
    }

    fn class(self) -> Class {
        if self == Self::Express { Class::FreshSmall } else { Class::FreshMedium }
    }
}

/// What one person may have on its way in one tier: a second of 2 Mbit/s. One site may have twice as much.
const WINDOW_BYTES: u64 = 256 << 10;

/// What may wait in one line. More could not cross a slow link in time anyway.
const LINE_BYTES: u64 = 8 * WINDOW_BYTES;

/// What a save counts for. A larger file may be a small edit, and takes turns with others at the sender.
fn cost_bytes(wanted: &Wanted) -> u64 {
    wanted.content.size.clamp(4 << 10, WINDOW_BYTES / 4)
}

/// The order in which one origin's saves were made. Their entries are in another, since each waits for its file's last handle.
fn age(wanted: &Wanted) -> u64 {
    wanted.seen.version.serial
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Person {
    tier: Tier,
    site: SiteId,
    user: u32,
}

impl Person {
    fn of(wanted: &Wanted) -> Option<Self> {
        // By its id, which cannot change while it waits in a line.
        Some(Self { tier: Tier::of(wanted)?, site: wanted.seen.version.origin.site, user: wanted.user })
    }
}

#[derive(Default)]
struct Line {
    /// A site that has been restored gives its next save of a file the age of the one that it has lost.
    waiting: BTreeMap<(u64, Seen), Wanted>,
    waiting_bytes: u64,
    load_bytes: u64,
    floods_until: Duration,
}

/// The fresh saves that wait or are on their way.
#[derive(Default)]
pub struct Fresh {
    horizon: Horizon,
    /// The last entry and the last save of each flood that have become backlog.
    floods: BTreeMap<(Person, Origin), (Lamport, u64)>,
    /// Only those with something waiting or on its way.
    lines: BTreeMap<Person, Line>,
    site_load_bytes: BTreeMap<(Tier, SiteId), u64>,
}

impl Fresh {
    pub fn handle_horizon(&mut self, horizon: &Horizon) {
        self.horizon.merge(horizon);
    }

    pub fn was_saved_before_link_up(&self, wanted: &Wanted) -> bool {
        self.horizon.covers(wanted.seen.version.origin, wanted.lamport)
    }

    /// Whether it was saved before link-up, or in a flood.
    pub fn is_backlog(&self, wanted: &Wanted) -> bool {
        let origin = wanted.seen.version.origin;
        let flood = Person::of(wanted).and_then(|person| self.floods.get(&(person, origin)));
        self.was_saved_before_link_up(wanted)
            || flood.is_some_and(|&(entry, save)| wanted.lamport <= entry && age(wanted) <= save)
    }

    /// The class in which `wanted` passes the backlog, if it does. The horizon takes no save out of its line.
    pub fn class_of(&self, wanted: &Wanted) -> Option<Class> {
        let person = Person::of(wanted)?;
        let is_waiting = |line: &Line| line.waiting.contains_key(&(age(wanted), wanted.seen));
        let is_fresh = !self.is_backlog(wanted) || self.lines.get(&person).is_some_and(is_waiting);
        is_fresh.then_some(person.tier.class())
    }

    /// Returns what is backlog: `wanted` itself unless it is fresh, or else the saves that it has pushed out.
    pub fn push(&mut self, now: Duration, wanted: Wanted) -> Vec<Wanted> {
        let Some(person) = self.class_of(&wanted).and(Person::of(&wanted)) else { return vec![wanted] };
        let line = self.lines.entry(person).or_default();
        if line.waiting.insert((age(&wanted), wanted.seen), wanted).is_none() {
            line.waiting_bytes += cost_bytes(&wanted);
        }
        if line.waiting_bytes > LINE_BYTES {
            line.floods_until = now + EBB;
        }
        self.shorten(person, LINE_BYTES)
    }

    /// The newest save of the person who has the least on its way in `class`, if any may have more.
    pub fn pop(&mut self, now: Duration, class: Class) -> Option<Wanted> {
        let is_open = |(person, line): &(&Person, &Line)| {
            person.tier.class() == class
                && !line.waiting.is_empty()
                && now >= line.floods_until
                && line.load_bytes < WINDOW_BYTES
                && self
                    .site_load_bytes
                    .get(&(person.tier, person.site))
                    .is_none_or(|load| *load < 2 * WINDOW_BYTES)
        };
        let (&person, _) = self.lines.iter().filter(is_open).min_by_key(|(_, line)| line.load_bytes)?;
        self.update(person, |line| {
            let (_, wanted) = line.waiting.pop_last()?;
            line.waiting_bytes -= cost_bytes(&wanted);
            Some(wanted)
        })
    }

    /// For when there is no backlog of the size `class` to pass: the saves that wait only for their own authors'.
    /// They become one, since that is faster.
    pub fn take_bursts(&mut self, now: Duration, class: Class) -> Vec<Wanted> {
        let is_burst = |(_, line): &(&Person, &Line)| {
            (line.load_bytes >= WINDOW_BYTES || now < line.floods_until)
                && line.waiting.first_key_value().is_some_and(|(_, wanted)| wanted.class() == class)
        };
        let people = Vec::from_iter(self.lines.iter().filter(is_burst).map(|(person, _)| *person));
        people.into_iter().flat_map(|person| self.shorten(person, 0)).collect()
    }

    /// A job of a fresh class has begun, whether or not it came from here.
    pub fn handle_started(&mut self, wanted: &Wanted) {
        let Some(person) = Person::of(wanted) else { return };
        self.update(person, |line| line.load_bytes += cost_bytes(wanted));
        *self.site_load_bytes.entry((person.tier, person.site)).or_default() += cost_bytes(wanted);
    }

    pub fn handle_ended(&mut self, wanted: &Wanted) {
        let Some(person) = Person::of(wanted) else { return };
        self.update(person, |line| line.load_bytes -= cost_bytes(wanted));
        *self.site_load_bytes.entry((person.tier, person.site)).or_default() -= cost_bytes(wanted);
    }

    /// Makes a backlog of the oldest in a line, until it is no longer than `bytes`.
    fn shorten(&mut self, person: Person, bytes: u64) -> Vec<Wanted> {
        let mut oldest = Vec::new();
        self.update(person, |line| {
            while line.waiting_bytes > bytes
                && let Some((_, wanted)) = line.waiting.pop_first()
            {
                line.waiting_bytes -= cost_bytes(&wanted);
                oldest.push(wanted);
            }
        });
        for wanted in &oldest {
            let last = self.floods.entry((person, wanted.seen.version.origin)).or_default();
            *last = (wanted.lamport.max(last.0), age(wanted).max(last.1));
        }
        oldest
    }

    fn update<T>(&mut self, person: Person, change: impl FnOnce(&mut Line) -> T) -> T {
        let line = self.lines.entry(person).or_default();
        let result = change(line);
        if line.waiting.is_empty() && line.load_bytes == 0 {
            self.lines.remove(&person);
        }
        result
    }
}
