//! A history: everything that happens to a fleet, as plain data.
//!
//! Any list of steps is a valid history. A step that makes no sense where it stands, such as a
//! message on a link that is down, does nothing. That is what lets a failure be shrunk by dropping
//! steps, and be kept as a text file.

use std::fmt;
use std::str::FromStr;

use hawser_model::{Level, NameRules, Release};
use serde::{Deserialize, Serialize};

/// A site, by its position in the fleet.
pub type SiteIndex = usize;

/// The site that founds the fleet, and commits until another takes its place.
pub const PRIMARY: SiteIndex = 0;

/// A user of a site. Each runs one process, with at most one open file.
pub type User = u32;

/// Names joined by `/`. `f (conflict from Skarv)` stands for that copy, whatever its date and tag.
pub type Path = String;

/// The bytes of a file: at most 32, so that they can be their own content id.
pub type Text = String;

/// What does not change during a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setup {
    /// How many sites there are, from 2 to 20.
    pub sites: usize,
    /// Which names are the same.
    pub names: NameRules,
    /// The fleet's level, which is never raised.
    pub level: Level,
}

impl Setup {
    /// A fleet at the highest level.
    pub fn new(sites: usize, names: NameRules) -> Self {
        Self { sites, names, level: Release::THIS.highest }
    }
}

/// One thing that happens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// A user acts.
    Do(SiteIndex, User, Act),
    /// From now on users own what they make, and can do only what permissions allow. User 0 is root. Those
    /// listed never open anything up.
    Permissions(Vec<User>),
    /// So many milliseconds pass at a site, and its drafts age.
    Wait(SiteIndex, u64),
    /// A program at a site locks a file.
    Lock(SiteIndex, Path),
    /// The file that was locked first at a site, of those that still are, is unlocked.
    Unlock(SiteIndex),
    /// A site is asked to seal its drafts now.
    Seal(SiteIndex),
    /// A site's wall clock is set so many seconds wrong. If that is forward, as much time passes for the site.
    Skew(SiteIndex, i64),
    /// The same, and no time passes.
    Jump(SiteIndex, i64),
    /// From now on a site redoes at most so many operations in one command, so its replays are rehearsed.
    Throttle(SiteIndex, u64),

    /// A link comes up, or starts to carry both ways again.
    Connect(SiteIndex, SiteIndex),
    /// The first site takes the second for its hub, until its gateway changes.
    Hub(SiteIndex, SiteIndex),
    /// Likewise for its feeder.
    Feeder(SiteIndex, SiteIndex),
    /// A link breaks, and what was on it is lost.
    Cut(SiteIndex, SiteIndex),
    /// The second site stops hearing the first, and neither is told.
    Mute(SiteIndex, SiteIndex),
    /// At most so many messages travel from the first site to the second.
    Deliver(SiteIndex, SiteIndex, usize),
    /// The last message from the first site to the second arrives again.
    Repeat(SiteIndex, SiteIndex),
    /// A site ingests again the batch that it got so many batches ago, as after a lost reply.
    Reingest(SiteIndex, usize),
    /// Two sites connect and talk until they fall silent. No bytes travel, and the link stays up.
    Talk(SiteIndex, SiteIndex),
    /// Two sites talk, trade all bytes that they can, and part.
    Meet(SiteIndex, SiteIndex),

    /// The first site fetches from the second those of its wants that the mask has bits for.
    Fetch(SiteIndex, SiteIndex, u8),
    /// A site lands what it has fetched, however long ago that was.
    Land(SiteIndex),
    /// A site drops all bytes that it is not told to keep.
    Reclaim(SiteIndex),
    /// A site runs out of space, and gives up the bytes of all deleted files.
    DiskFull(SiteIndex),

    /// The fleet's retention becomes zero, so that only acknowledgements hold reclaiming back.
    KeepNothing,
    /// A site does at most so many of its chores: acknowledging, truncating, sweeping and adopting.
    Tidy(SiteIndex, usize),

    /// The node that a user works on dies, with its open files.
    NodeDies(SiteIndex, User),
    /// The stopwatch of the node that a user works on stands still, as if it stalled after each call.
    Stall(SiteIndex, User),
    /// The nodes of a site that have stalled run again, for long enough to refill a name.
    Resume(SiteIndex),
    /// Another node of a site takes over its links.
    NewLeader(SiteIndex),
    /// All nodes of a site lose power and start again.
    Restart(SiteIndex),
    /// A site's rows are copied.
    Backup(SiteIndex),
    /// A site starts from its last copy, and is not told so.
    Restore(SiteIndex),
    /// Like `Restore`, but the bytes that it has gained since are gone too.
    Lose(SiteIndex),
    /// A site says which doubted versions it lacks. The primary calls them missing, as if no other site were within reach.
    Doubt(SiteIndex),
    /// An old disk turns up at a site of a settled fleet, with all that is missing. The fleet then settles again.
    Unearth(SiteIndex),

    /// Whoever is the primary begins to hand over to a site, or calls that off if the site is itself.
    HandOver(SiteIndex),
    /// A site makes itself the primary by force, whether or not the old one is gone.
    TakeOver(SiteIndex),
    /// A site is gone for good, with its disks, unless fewer than two would be left.
    Destroy(SiteIndex),
    /// Like `Destroy`, and whoever is the primary retires it. Otherwise that waits until the fleet settles.
    Retire(SiteIndex),
    /// Whoever is the primary retires a site that works on, and trades with those that have not heard.
    /// It is destroyed when the fleet settles.
    Expel(SiteIndex),
    /// Whoever is the primary revokes a site's keys. It works on, and trades with those that have not heard.
    Revoke(SiteIndex),
    /// A site that has been revoked restarts with its new keys. Each does when the fleet settles.
    Rekey(SiteIndex),

    /// All files are closed, all faults end, and the fleet runs until it is quiet.
    Settle,
}

/// What a user does. It may fail, if POSIX says that it must.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// Makes a directory.
    Mkdir(Path),
    /// Makes a directory in which this group has all rights, whether or not the user is in it.
    MkdirFor(Path, u32),
    /// Makes a symbolic link with the given target.
    Symlink(Path, Text),
    /// Makes a named pipe.
    Mkfifo(Path),
    /// Removes a directory.
    Rmdir(Path),
    /// Removes anything else.
    Unlink(Path),
    /// Renames, replacing what has the new name.
    Rename(Path, Path),
    /// Renames unless the new name is taken.
    RenameNew(Path, Path),
    /// Exchanges two names.
    Swap(Path, Path),
    /// Sets the mode.
    Chmod(Path, u16),
    /// Sets the owner and the group.
    Chown(Path, u32),
    /// Sets the group alone.
    Chgrp(Path, u32),
    /// Sets an access list that admits only the owner and this user.
    Share(Path, User),
    /// Sets the modification time, in seconds.
    Touch(Path, i64),
    /// Sets or removes an extended attribute.
    Xattr(Path, String, Option<Text>),

    /// Settles a conflict about this name or copy, in the way that has this place in `Resolution::ALL`.
    Resolve(Path, usize),
    /// Has a log name its version, as a node does once this database or log has been copied in. Texts that end in `#` are databases.
    Pair(Path),
    /// Dismisses all lasting records of unread work.
    DismissUnread,

    /// Loads a file into an editor, whose saves under that path are based on it from then on.
    Load(Path),
    /// Opens a file for writing, and creates it if need be.
    Open(Path),
    /// Writes the open file and closes a descriptor of it, which may not be the last.
    Close(Text),
    /// Writes the open file and calls `fsync`.
    Fsync(Text),
    /// Lets go of the open file.
    Release,
    /// `Open`, `Close` and `Release`.
    Write(Path, Text),
    /// Appends to a file without reading it, and calls `fsync`. What no longer fits in a [`Text`] is dropped from its start.
    Append(Path, Text),
}

/// A fleet and what happens to it. As text it is one line for each, in RON.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    /// The fleet.
    pub setup: Setup,
    /// What happens. A final [`Step::Settle`] is implied.
    pub steps: Vec<Step>,
}

impl Step {
    /// The sites that it cannot do without.
    pub fn sites(&self) -> Vec<SiteIndex> {
        use Step::*;
        match *self {
            Connect(a, b) | Cut(a, b) | Mute(a, b) | Deliver(a, b, _) | Repeat(a, b) => vec![a, b],
            Talk(a, b) | Meet(a, b) | Fetch(a, b, _) => vec![a, b],
            Revoke(site) | Rekey(site) => vec![site],
            Do(site, ..) | Wait(site, _) | Seal(site) | Reingest(site, _) | NodeDies(site, _) => vec![site],
            Lock(site, _) | Unlock(site) | Stall(site, _) | Resume(site) | Expel(site) => vec![site],
            Tidy(site, _) | Land(site) | Reclaim(site) | DiskFull(site) | NewLeader(site) | Restart(site) => {
                vec![site]
            }
            Restore(site) | Lose(site) | Doubt(site) | Unearth(site) | HandOver(site) | TakeOver(site) => {
                vec![site]
            }
            _ => Vec::new(),
        }
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.setup {
            Setup { sites, names, level } if level == Release::THIS.highest => {
                writeln!(f, "{:?}", (sites, names))?
            }
            Setup { sites, names, level } => writeln!(f, "{:?}", (sites, names, level.0))?,
        }
        self.steps.iter().try_for_each(|step| writeln!(f, "{step:?}"))
    }
}

impl FromStr for History {
    type Err = ron::error::SpannedError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut lines =
            text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with("//"));
        let first = lines.next().unwrap_or_default();
        let setup = ron::from_str(first)
            .map(|(sites, names, level)| Setup { sites, names, level: Level(level) })
            .or_else(|_| ron::from_str(first).map(|(sites, names)| Setup::new(sites, names)))?;
        Ok(Self { setup, steps: lines.map(ron::from_str).collect::<Result<_, _>>()? })
    }
}
