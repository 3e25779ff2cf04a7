//! The steps that bring the shown tree to a rewound one.

mod databases;
mod planner;

use std::collections::HashSet;

use hawser_model::{Barriers, Body, Name, ObjectId, Place};
use hawser_tree::{Imported, Ino, Item};

/// The name that something has while it is in the way of another step, until its own.
pub fn name_aside(name: &Name, ino: Ino) -> Name {
    let aside = format!("{:.50} (set aside {})", name.to_string(), ino.0);
    Name::new(aside).expect("fifty characters of a name leave room for the rest")
}

/// Whether a move is to a [`name_aside`].
pub(crate) fn is_set_aside(from: &Place, to: &Place) -> bool {
    let name = to.name.to_string();
    let number = name.strip_suffix(')').and_then(|it| it.rsplit(' ').next()?.parse().ok());
    from.parent == to.parent && number.is_some_and(|it| name_aside(&from.name, Ino(it)) == to.name)
}

/// What programs are doing to the site's files, which no log says.
#[derive(Clone, Copy)]
pub struct InUse<'a> {
    /// The files with writes that no disk has.
    pub unsaved: &'a HashSet<Ino>,
    /// Whether a step for a file would be refused.
    pub is_busy: &'a dyn Fn(&Item) -> bool,
}

/// A directory that something is to be in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Folder {
    /// One that is shown.
    Shown(Ino),
    /// The one that this index into [`Route::puts`] makes.
    Made(usize),
}

/// Gives something its former name, bytes and attributes.
#[derive(Clone, Debug)]
pub struct Put {
    /// What is to be changed, with its path. With none, it is made.
    pub now: Option<(Item, Vec<Name>)>,
    /// Where it is to be.
    pub folder: Folder,
    /// What it is to be.
    pub thing: Imported,
    /// The path that it had, or is to have in a copy.
    pub path: Vec<Name>,
    /// It is somewhere else now.
    pub moves: bool,
    /// Its name is taken, so it gets another.
    pub is_beside: bool,
    /// It is for its owner alone, since the directory that protected it no longer does.
    pub is_narrowed: bool,
    /// What protected it, and is to be above it again. An earlier step that was to see to that may have failed.
    pub relies_on: Barriers,
    /// If it is named like a database's log: the one version of that database which it may be put beside.
    pub database: Option<Body>,
}

/// Removes something that has been made since.
#[derive(Clone, Debug)]
pub struct Removal {
    /// What.
    pub item: Item,
    /// Where it is now.
    pub path: Vec<Name>,
}

/// Why something is not put back, or not wholly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Excuse {
    #[error("permission denied")]
    Denied,
    #[error("permission denied, for something that is or was in it")]
    Hidden,
    #[error("it has been saved since by somebody else, whose version stays")]
    Overtaken,
    #[error("the history no longer has its version of that time")]
    Forgotten,
    #[error("this site does not know the owner, mode or attributes that it had")]
    UnknownAttributes,
    #[error("a newer version is on its way, or is being written; run `hawser wait`, and repeat the command")]
    Unsettled,
    #[error("somebody else's moves would put it inside itself")]
    Cycle,
    #[error("it is named like a database's log, and would damage the version of that file which stays")]
    StaleLog,
    #[error("it has later work in a closed directory, which moving it back would open to others")]
    Exposed,
    #[error("it is a database with a log, for which this name is too long")]
    NoNameForLog,
}

/// What a restore has to do.
#[derive(Debug, Default)]
pub struct Route {
    /// First these, in order.
    pub puts: Vec<Put>,
    /// Then these, in order.
    pub removals: Vec<Removal>,
    /// The deleted directories that come back in place, each with what stands for it.
    pub remakes: Vec<(ObjectId, Folder, Vec<Name>)>,
    /// What it cannot do.
    pub left_out: Vec<(Vec<Name>, Excuse)>,
}
