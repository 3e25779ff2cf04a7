//! Spares rounds for a program that changes its locks in a known sequence of small steps.
//!
//! **The site's table always has at least what an owner has asked for.** For a moment it may have one *spare* range more: one that the
//! owner is about to ask for, or whose release can go with its next change. A step that leaves the table as it is needs no round.
//! A spare range ends with the owner's next round, or else after [`KEPT_FOR`].

use std::ops::RangeInclusive;
use std::time::Duration;

use hawser_model::Place;
use tokio::time::{Instant, sleep};

use super::{Holding, Lock, Mode, Owner, OwnersTurn, table};
use crate::Site;

/// Enough for a program on a busy machine to make its next call.
const KEPT_FOR: Duration = Duration::from_millis(200);

/// Bytes, and how they are locked.
pub type Span = (RangeInclusive<u64>, Mode);

/// Names the spare range, if any, for an owner that goes from the first set of ranges to the second.
/// Each set is in order, and has joined the ranges that touch.
pub type Foresight = fn(&[Span], &[Span]) -> Option<Span>;

/// What one owner has.
pub(super) struct Held {
    /// In the site's table.
    pub logged: Holding,
    /// What it has asked for, if that is less, and until when the rest is kept.
    pub less: Option<(Holding, Instant)>,
}

impl OwnersTurn {
    pub(super) fn asked(&self) -> &Holding {
        self.held.less.as_ref().map_or(&self.held.logged, |(asked, _)| asked)
    }

    /// Like [`Self::replace`] for one who does not wait, with a spare range if that is free.
    pub(super) async fn take(
        &mut self,
        place: Option<Place>,
        wanted: Holding,
        foresight: Option<Foresight>,
    ) -> Result<(), Lock> {
        let padded = self.padded(&wanted, foresight);
        let (site, file) = (self.site.clone(), self.owner.0);
        let in_the_way =
            |holding: &Holding| table::in_the_way(&site.view(), file, place.as_ref(), holding).next();
        if padded.as_ref() == Some(&self.held.logged)
            || self.held.less.is_some() && wanted == self.held.logged
        {
            // A node that has been silent may have lost its locks to another.
            site.fresh().await;
            if in_the_way(&wanted).is_none() {
                self.ask_only_for(wanted);
                return Ok(());
            }
        }
        if let Some(padded) = padded.filter(|padded| in_the_way(padded).is_none()) {
            if self.replace(place.clone(), padded, None).await.is_ok() {
                self.ask_only_for(wanted);
                return Ok(());
            }
            // The refusal has brought the view up to date. It may have been for the spare range alone.
            in_the_way(&wanted).map_or(Ok(()), Err)?;
        }
        self.replace(place, wanted, None).await
    }

    /// Like [`Self::reduce`], unless what is given up stays as a spare range.
    pub(super) async fn give_up(&mut self, less: Holding, foresight: Option<Foresight>) {
        if self.padded(&less, foresight).as_ref() == Some(&self.held.logged) {
            self.ask_only_for(less)
        } else {
            self.reduce(less).await
        }
    }

    fn padded(&self, wanted: &Holding, foresight: Option<Foresight>) -> Option<Holding> {
        let (range, mode) = foresight?(&self.asked().ranges, &wanted.ranges)?;
        Some(wanted.with(&range, Some(mode)))
            .filter(|padded| !wanted.ranges.is_empty() && wanted.is_within(padded))
    }

    /// `asked` is within what the table has.
    fn ask_only_for(&mut self, asked: Holding) {
        self.held.less = (asked != self.held.logged).then(|| (asked, Instant::now() + KEPT_FOR));
        if self.held.less.is_some() {
            self.site.spawn(self.site.clone().end_spare_range(self.owner));
        }
    }
}

impl Site {
    /// It never queues for the owner's turn, which would make the owner seem to be locking still after its last unlock.
    async fn end_spare_range(self, owner: Owner) {
        let held = loop {
            sleep(KEPT_FOR).await;
            let holdings = self.0.holdings.0.lock();
            let Some(belief) = holdings.get(&owner) else { return };
            if let Ok(held) = belief.held.clone().try_lock_owned() {
                break held;
            }
        };
        let mut turn = OwnersTurn { site: self, owner, held };
        // A later one has a task of its own.
        if let Some((asked, _)) = turn.held.less.clone().filter(|(_, until)| *until <= Instant::now()) {
            turn.reduce(asked).await;
        }
    }
}
