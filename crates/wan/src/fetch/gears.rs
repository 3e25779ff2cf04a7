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
const GEARS: [(Effort, f64); 7] = [
    (Effort::Strong, 2.0),
    (Effort::Strong, 2.0),
    (Effort::Level(12), 12.0),
    (Effort::Level(9), 20.0),
    (Effort::Level(6), 35.0),
    (Effort::Level(3), 90.0),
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

/// Up to 4 Mbit/s a lone maker has time to spare, so a dry spell is mostly a hiccup. Changing gear for that costs more
/// bytes than the link would have carried meanwhile.
const SLOW_RATE: u64 = 500_000;
const SLOW_PATIENCE: Duration = Duration::from_millis(1500);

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
    is_slow: bool,
    now: Duration,
    /// How long the link has been dry, less what is forgiven, and whether it has been full since that was nothing.
    debt: Duration,
    has_been_full: bool,
    bars: [Bar; GEARS.len()],
    may_squeeze: bool,
    squeezing_bar: Bar,
    spell: Spell,
    /// When each parcel within [`LEAD`] was sent, and its bytes.
    sent: VecDeque<(Duration, usize)>,
}

/// When something last ran dry, and for how long that bars it.
#[derive(Clone, Copy, Default)]
struct Bar(Duration, Duration);

impl Bar {
    fn raise(&mut self, now: Duration) {
        let is_again = now < self.0 + 4 * self.1;
        *self = Self(now, if is_again { LONGEST_BAR.min(2 * self.1) } else { FIRST_BAR });
    }

    fn holds(self, now: Duration) -> bool {
        now < self.0 + self.1
    }
}

#[derive(Default)]
struct Spell {
    length: Duration,
    dry: Duration,
    labour: Labour,
}

impl Gearbox {
    pub fn effort(&self) -> Effort {
        let squeezes =
            self.gear == 0 && self.is_slow && self.may_squeeze && !self.squeezing_bar.holds(self.now);
        if squeezes { Effort::Squeezed } else { GEARS[self.gear].0 }
    }

    /// With the receiver's [consent](super::consent), a slow link's first gear squeezes, unless that runs dry.
    pub fn handle_consent(&mut self, may_squeeze: bool) {
        self.may_squeeze = may_squeeze;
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
        match self.effort() {
            // A parcel of text takes about as long to make as to send, so it needs the time that the others leave.
            Effort::Squeezed => 2 * self.sent.len().min(1),
            _ if self.wants_help() => self.sent.len().min(2 * makers),
            _ => 0,
        }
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

    /// The link is thought to carry so many bytes a second.
    pub fn handle_rate(&mut self, rate: u64) {
        self.is_slow = rate <= SLOW_RATE;
    }

    /// The link has spent `time` in that state, and could have so many `makers`.
    pub fn handle_time(&mut self, lane: Lane, time: Duration, makers: usize) {
        self.now += time;
        while self.sent.pop_front_if(|(at, _)| *at + LEAD < self.now).is_some() {}
        let alone = if self.is_slow { SLOW_PATIENCE } else { LONE_PATIENCE };
        // A new link is only guessed to be slow. Consent says that it has been found so.
        let is_narrow = self.is_slow && self.may_squeeze;
        let (patience, forgiveness) =
            if self.wants_help() && !is_narrow { (PATIENCE, 1) } else { (alone, LONE_FORGIVENESS) };
        self.spell.length += time;
        if lane == Lane::Dry {
            self.debt += time;
            self.spell.dry += time;
        } else {
            self.debt = self.debt.saturating_sub(time * forgiveness);
        }
        let is_full = lane == Lane::Full && time >= Duration::from_millis(1);
        self.has_been_full = !self.debt.is_zero() && (self.has_been_full || is_full);
        if self.debt >= patience && self.effort() == Effort::Squeezed {
            self.squeezing_bar.raise(self.now);
            tracing::debug!("squeezing has not kept up with the link");
            self.shift(0);
        } else if self.debt >= patience {
            self.bars[self.gear].raise(self.now);
            // A link that has never been full may be any amount faster.
            self.shift(if self.has_been_full || is_narrow { EASIEST.min(self.gear + 1) } else { EASIEST });
        } else if self.spell.length >= SPELL {
            let spell = std::mem::take(&mut self.spell);
            let harder = (0..self.gear).find(|&gear| self.would_keep_up(gear, &spell, makers));
            if let Some(gear) = harder.filter(|_| spell.dry < spell.length / 3) {
                self.shift(gear);
            }
        }
    }

    fn would_keep_up(&self, gear: usize, Spell { length, labour, .. }: &Spell, makers: usize) -> bool {
        let is_barred = self.bars[gear..EASIEST].iter().any(|bar| bar.holds(self.now));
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
    fn only_a_slow_link_sits_out_a_hiccup() {
        for (rate, gear) in [(250_000, 0), (2_500_000, EASIEST)] {
            let mut gearbox = Gearbox::default();
            gearbox.handle_rate(rate);
            gearbox.handle_time(Lane::Dry, Duration::from_secs(1), MAKERS);
            assert_eq!(gearbox.gear, gear);
        }
    }

    #[test]
    fn a_slow_link_squeezes_with_consent_for_as_long_as_that_keeps_up() {
        let mut gearbox = Gearbox::default();
        let mut effort = |rate, consent, lane, seconds| {
            gearbox.handle_rate(rate);
            gearbox.handle_consent(consent);
            gearbox.handle_time(lane, Duration::from_secs(seconds), MAKERS);
            gearbox.effort()
        };
        assert_eq!(effort(250_000, false, Lane::Full, 1), Effort::Strong);
        assert_eq!(effort(2_500_000, true, Lane::Full, 1), Effort::Strong);
        assert_eq!(effort(250_000, true, Lane::Full, 1), Effort::Squeezed);
        assert_eq!(effort(250_000, true, Lane::Dry, 2), Effort::Strong);
        assert_eq!(effort(250_000, true, Lane::Full, 2), Effort::Squeezed);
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
