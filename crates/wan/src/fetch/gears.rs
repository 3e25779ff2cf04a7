//! How hard one link's parcels are compressed, by how many makers, and how far ahead. It has no clock.
//!
//! The link must never wait for a parcel, and short of that the hardest gear is the best. A link begins in
//! first gear, with one maker that works only when there is room. If it runs dry, the gear is barred for
//! a while and an easier one taken. While it is full, the rate that it takes says which gear could keep up.
//!
//! For example, at 100 Mbit/s first gear runs dry at once. Blobs then go as they are stored, which fills
//! the link and shows that it takes 30 MB of text a second. Six makers can do that at level 12.

use std::collections::VecDeque;
use std::time::Duration;

use super::parcel::{Effort, LARGE_PARCEL_BYTES, PARCEL_BYTES};

/// Hardest first, each with the megabytes of text that one maker packs in a second. Only first gear has one maker.
/// Beyond level 6 the receiver would be the limit, which a sender cannot tell from a full link.
const GEARS: [(Effort, f64); 6] = [
    (Effort::Strong, 2.0),
    (Effort::Strong, 2.0),
    (Effort::Level(12), 12.0),
    (Effort::Level(9), 20.0),
    (Effort::Level(6), 35.0),
    (Effort::Least, f64::INFINITY),
];
const EASIEST: usize = GEARS.len() - 1;

/// A gear is chosen only if it leaves its makers this share of their time.
const SPARE: f64 = 0.15;

/// The link's rate is measured over this time.
const SPELL: Duration = Duration::from_millis(250);

/// What is made ahead is no more than the link has taken in this time, so that an urgent ask waits no longer.
const LEAD: Duration = Duration::from_millis(150);

/// How long the link may be dry before the gear changes. A lone maker begins while the link is still busy with
/// the last parcel, so it is allowed longer, and forgiven sooner.
const PATIENCE: Duration = Duration::from_millis(100);
const LONE_PATIENCE: Duration = Duration::from_millis(200);
const LONE_FORGIVENESS: u32 = 4;

/// A gear that has run dry is barred for this long, and for twice as long each time that it soon does so again.
const FIRST_BAR: Duration = Duration::from_secs(2);
const LONGEST_BAR: Duration = Duration::from_secs(64);

/// What the link has been doing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// It has had no room.
    Full,
    /// It has had room, and asks have waited for a maker.
    Dry,
    /// It has had room, and nothing was left to begin.
    Idle,
}

/// What making parcels has taken.
#[derive(Clone, Copy, Default)]
pub struct Labour {
    /// What could have been compressed, whether it was or not.
    pub text_bytes: usize,
    /// The time for all but compression.
    pub other_time: Duration,
}

#[derive(Default)]
pub struct Gearbox {
    gear: usize,
    now: Duration,
    /// How long the link has been dry, less what is forgiven, and whether it has been full since that was nothing.
    debt: Duration,
    has_been_full: bool,
    /// For each gear, when it last ran dry, and for how long that bars it.
    bars: [(Duration, Duration); GEARS.len()],
    spell: Spell,
    /// When each parcel within [`LEAD`] was sent, and its bytes.
    sent: VecDeque<(Duration, usize)>,
}

#[derive(Default)]
struct Spell {
    length: Duration,
    dry: Duration,
    labour: Labour,
}

impl Gearbox {
    pub fn effort(&self) -> Effort {
        GEARS[self.gear].0
    }

    pub fn wants_help(&self) -> bool {
        self.gear > 0
    }

    /// Whether several makers are compressing harder than they must.
    pub fn has_choice(&self) -> bool {
        (1..EASIEST).contains(&self.gear)
    }

    /// How many parcels may be begun and not sent, besides the one that the link has room for.
    pub fn lead(&self, makers: usize) -> usize {
        if self.wants_help() { self.sent.len().min(2 * makers) } else { 0 }
    }

    /// A fast link takes larger parcels, so that handing them from thread to thread costs less.
    pub fn parcel_bytes(&self) -> usize {
        let lately: usize = self.sent.iter().map(|(_, bytes)| bytes).sum();
        (lately / 32).clamp(PARCEL_BYTES, LARGE_PARCEL_BYTES)
    }

    pub fn handle_sent(&mut self, bytes: usize, labour: Labour) {
        self.sent.push_back((self.now, bytes));
        self.spell.labour.text_bytes += labour.text_bytes;
        self.spell.labour.other_time += labour.other_time;
    }

    /// The link has spent `time` in that state, and could have so many `makers`.
    pub fn handle_time(&mut self, lane: Lane, time: Duration, makers: usize) {
        self.now += time;
        while self.sent.pop_front_if(|(at, _)| *at + LEAD < self.now).is_some() {}
        let (patience, forgiveness) =
            if self.wants_help() { (PATIENCE, 1) } else { (LONE_PATIENCE, LONE_FORGIVENESS) };
        self.spell.length += time;
        if lane == Lane::Dry {
            self.debt += time;
            self.spell.dry += time;
        } else {
            self.debt = self.debt.saturating_sub(time * forgiveness);
        }
        let is_full = lane == Lane::Full && time >= Duration::from_millis(1);
        self.has_been_full = !self.debt.is_zero() && (self.has_been_full || is_full);
        if self.debt >= patience {
            self.bar();
            // A link that has never been full may be any amount faster.
            self.shift(if self.has_been_full { EASIEST.min(self.gear + 1) } else { EASIEST });
        } else if self.spell.length >= SPELL {
            let spell = std::mem::take(&mut self.spell);
            let harder = (0..self.gear).find(|&gear| self.would_keep_up(gear, &spell, makers));
            if let Some(gear) = harder.filter(|_| spell.dry < spell.length / 3) {
                self.shift(gear);
            }
        }
    }

    fn bar(&mut self) {
        let (since, length) = self.bars[self.gear];
        let is_again = self.now < since + 4 * length;
        self.bars[self.gear] = (self.now, if is_again { LONGEST_BAR.min(2 * length) } else { FIRST_BAR });
    }

    fn would_keep_up(&self, gear: usize, Spell { length, labour, .. }: &Spell, makers: usize) -> bool {
        let is_barred = self.bars[gear..EASIEST].iter().any(|&(since, length)| self.now < since + length);
        let seconds = labour.other_time.as_secs_f64() + labour.text_bytes as f64 / 1e6 / GEARS[gear].1;
        let makers = if gear == 0 { 1 } else { makers };
        !is_barred && seconds <= length.as_secs_f64() * makers as f64 * (1.0 - SPARE)
    }

    fn shift(&mut self, gear: usize) {
        if gear != self.gear {
            tracing::debug!(from = self.gear, to = gear, "content changes gear");
        }
        (self.gear, self.debt, self.has_been_full, self.spell) =
            (gear, Duration::ZERO, false, Spell::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAKERS: usize = 6;
    const STEP: Duration = Duration::from_millis(10);

    /// Feeds a link that takes so many megabytes of text a second, from makers that have `speed` times
    /// what is expected of them. Returns the share of the time in which it was not full.
    fn feed(gearbox: &mut Gearbox, link: f64, speed: f64, seconds: u32) -> f64 {
        let mut unused = 0.0;
        for _ in 0..seconds * 100 {
            let made = GEARS[gearbox.gear].1 * speed * if gearbox.wants_help() { MAKERS as f64 } else { 1.0 };
            let text_bytes = (made.min(link) * 1e4) as usize;
            gearbox.handle_sent(text_bytes / 4, Labour { text_bytes, other_time: Duration::ZERO });
            gearbox.handle_time(if made < link { Lane::Dry } else { Lane::Full }, STEP, MAKERS);
            unused += 1.0 - made.min(link) / link;
        }
        unused / f64::from(seconds * 100)
    }

    #[test]
    fn each_link_gets_the_hardest_gear_that_fills_it_also_as_its_rate_changes() {
        let mut gearbox = Gearbox::default();
        for (link, gear) in [(1.0, 0), (9.0, 1), (45.0, 2), (2000.0, EASIEST), (90.0, 3), (1.0, 0)] {
            assert!(feed(&mut gearbox, link, 1.0, 20) < 0.02, "{link}");
            assert_eq!(gearbox.gear, gear, "{link}");
        }
    }

    #[test]
    fn makers_that_are_slower_than_expected_do_not_keep_the_link_waiting() {
        assert!(feed(&mut Gearbox::default(), 45.0, 0.3, 120) < 0.02);
    }

    #[test]
    fn no_more_is_made_ahead_than_the_link_has_just_taken() {
        let mut gearbox = Gearbox::default();
        feed(&mut gearbox, 1.0, 1.0, 1);
        assert_eq!(gearbox.lead(MAKERS), 0);
        feed(&mut gearbox, 2000.0, 1.0, 1);
        assert_eq!((gearbox.lead(MAKERS), gearbox.parcel_bytes()), (2 * MAKERS, LARGE_PARCEL_BYTES));
        gearbox.handle_time(Lane::Full, LEAD + STEP, MAKERS);
        assert_eq!((gearbox.lead(MAKERS), gearbox.parcel_bytes()), (0, PARCEL_BYTES));
    }
}
