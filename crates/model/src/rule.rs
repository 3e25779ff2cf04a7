//! What an administrator may rule for the whole fleet: quotas, and the use of each site's link.
//!
//! Each rule has a subject, and replaces only the earlier rule on that. So a budget that is set ashore does not undo a pause
//! that was set aboard meanwhile.

use serde::{Deserialize, Serialize};

use crate::{Name, ObjectId, SiteId, Time};

/// The most rules in one change, and the most items in any list of one.
pub const MAX_RULE_ITEMS: usize = 32;
/// The longest path or pattern in a rule.
pub const MAX_RULE_PATH_BYTES: usize = 1024;
/// In bytes a second. On less, a link could not even bring the rule that lifts its cap.
pub const LEAST_RATE: u64 = 4000;

const MINUTES_A_DAY: u16 = 24 * 60;

/// One ruling.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rule {
    /// The most bytes that an account's files may have, if there is a limit.
    Quota(Account, Option<u64>),
    /// For that site's link to all others.
    Link(SiteId, LinkRule),
}

/// What a quota is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Account {
    /// The files that this user owns.
    User(u32),
    /// The files beneath this directory, wherever it is moved.
    Folder(ObjectId),
}

/// Replaces the field of [`LinkRules`] that has its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are described")]
pub enum LinkRule {
    Caps(Vec<Cap>),
    Budget(Option<u64>),
    First(Vec<Vec<Name>>),
    Waiting(Vec<Selection>),
    Paused(bool),
    Unmetered(bool),
}

/// All that holds for one site's link, in both directions. By default nothing does.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkRules {
    /// Of those that hold at a time, the lowest counts.
    pub caps: Vec<Cap>,
    /// The bytes in a calendar month after which no content crosses.
    pub budget: Option<u64>,
    /// The paths of the folders whose content goes first.
    pub first: Vec<Vec<Name>>,
    /// What crosses only while the link is unmetered.
    pub waiting: Vec<Selection>,
    /// No content crosses. The log always does, and with it the rule that ends the pause.
    pub paused: bool,
    /// Bytes cost nothing just now, as in port.
    pub unmetered: bool,
}

/// A bound on a link's rate, for a part of each day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cap {
    /// In minutes after midnight, UTC.
    pub from: u16,
    /// Likewise. If it is no later, it is on the next day.
    pub until: u16,
    /// Bytes a second, each way.
    pub rate: u64,
}

/// Some files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    /// Those beneath this path.
    Folder(Vec<Name>),
    /// Those whose names fit this, with `*` and `?`, in any case.
    Pattern(String),
}

impl Rule {
    /// The same for two rules if one replaces the other.
    pub fn subject(&self) -> Vec<u8> {
        match self {
            Self::Quota(account, _) => crate::codec::encode(&(0_u8, account)),
            // A record has its label, and then the position of its variant.
            Self::Link(site, rule) => crate::codec::encode(&(1_u8, site, crate::codec::encode(rule)[1])),
        }
    }

    /// Whether its lists and numbers are within bounds.
    pub fn is_valid(&self) -> bool {
        fn all<T>(items: &[T], is_valid: impl Fn(&T) -> bool) -> bool {
            items.len() <= MAX_RULE_ITEMS && items.iter().all(is_valid)
        }
        let is_short = |path: &Vec<Name>| {
            path.iter().map(|name| name.as_bytes().len() + 1).sum::<usize>() <= MAX_RULE_PATH_BYTES
        };
        match self {
            Self::Link(_, LinkRule::Caps(caps)) => {
                all(caps, |cap| cap.rate >= LEAST_RATE && cap.from.max(cap.until) < MINUTES_A_DAY)
            }
            Self::Link(_, LinkRule::First(folders)) => all(folders, is_short),
            Self::Link(_, LinkRule::Waiting(selections)) => all(selections, |selection| match selection {
                Selection::Folder(path) => is_short(path),
                Selection::Pattern(pattern) => pattern.len() <= MAX_RULE_PATH_BYTES,
            }),
            _ => true,
        }
    }
}

impl LinkRules {
    /// Takes in one rule.
    pub fn follow(&mut self, rule: LinkRule) {
        match rule {
            LinkRule::Caps(caps) => self.caps = caps,
            LinkRule::Budget(budget) => self.budget = budget,
            LinkRule::First(first) => self.first = first,
            LinkRule::Waiting(waiting) => self.waiting = waiting,
            LinkRule::Paused(paused) => self.paused = paused,
            LinkRule::Unmetered(unmetered) => self.unmetered = unmetered,
        }
    }

    /// The most bytes a second at that time.
    pub fn cap_at(&self, time: Time) -> Option<u64> {
        let minute = (time.parts().0.rem_euclid(86_400) / 60) as u16;
        let holds = |cap: &&Cap| match cap.from < cap.until {
            true => (cap.from..cap.until).contains(&minute),
            false => !(cap.until..cap.from).contains(&minute),
        };
        self.caps.iter().filter(holds).map(|cap| cap.rate).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_cap_of_the_hour_counts_also_across_midnight() {
        let cap = |from: u16, until: u16, rate| Cap { from: from * 60, until: until * 60, rate };
        let mut rules = LinkRules { caps: vec![cap(8, 18, 5), cap(22, 6, 7)], ..LinkRules::default() };
        let through_the_day = |rules: &LinkRules| {
            [0, 6, 8, 17, 18, 22].map(|hour| rules.cap_at(Time::from_parts(hour * 3600, 0)))
        };
        assert_eq!(through_the_day(&rules), [Some(7), None, Some(5), Some(5), None, Some(7)]);
        rules.caps.push(cap(0, 0, 6));
        assert_eq!(through_the_day(&rules), [6, 6, 5, 5, 6, 6].map(Some));
    }
}
