//! `committed` is not taken back.

use hawser_model::{Place, Seen};
use hawser_tree::View;

use crate::shown::Node;

/// The versions that show as one thing, each with its place and those of the directories above it.
#[derive(Clone, PartialEq)]
pub struct Standing(Vec<(Seen, Vec<Place>)>);

impl Standing {
    /// That of a thing which is shown.
    pub fn of(view: &View, node: &Node) -> Self {
        let above = |place: &Place| {
            let directory =
                view.object(place.parent).filter(|_| place.parent != hawser_model::ObjectId::ROOT);
            Some(directory?.trunk().place.clone())
        };
        let members = view.members_of(node.item.ino).into_iter().flatten();
        Self(
            members
                .map(|(seen, place)| (seen, std::iter::successors(Some(place), above).collect()))
                .collect(),
        )
    }
}

/// What a site called committed after its last command.
#[derive(Clone, Default)]
pub struct Committed {
    /// Those things.
    pub things: Vec<Standing>,
    /// The versions that it showed where commits had them, whether or not the directories above were committed.
    pub placed: Vec<(Seen, Place)>,
}

impl Committed {
    /// Whether all the versions of one of those things are still where they were, and show as `now`.
    pub fn has(&self, now: &Standing) -> bool {
        self.things.iter().any(|was| was.0.iter().all(|member| now.0.contains(member)))
    }
}
