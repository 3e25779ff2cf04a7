//! One object's part in a draft.
//!
//! A draft does not store operations. It stores each face before and now, and the operations are
//! worked out when it is sealed. So any sequence of calls collapses to its net effect, and other
//! sites' changes cannot come between the steps of a save by replacement.

use std::collections::BTreeSet;

use hawser_model::{
    Attrs, Barriers, Body, Lamport, Name, NameRules, NodeId, ObjectId, Place, Seen, Time, VersionId,
};
use serde::{Deserialize, Serialize};

use crate::local::Unseen;
use crate::shown::face::Face;
use crate::view::Directory;
use crate::{Fate, Ino, Manner, NO_NODE, Save, Writing};

/// Names a draft within its site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DraftId(pub u64);

/// The faces of an object that is in a draft.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sketch {
    /// `None` during the call that begins the sketch.
    pub draft: Option<DraftId>,
    pub slots: Vec<Slot>,
}

/// One face, before and now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slot {
    pub before: Before,
    /// `None` once it has been removed.
    pub now: Option<Face>,
    pub hold: Option<Hold>,
    /// The names that it has left, oldest first.
    pub vacancies: Vec<Vacancy>,
    /// The barriers that it has been moved out of, as they were at the time of each call.
    pub left: Barriers,
    /// It was not removed by a user, but left out of a save on the forks that it had merged with.
    pub absorbed: bool,
    /// The files that its earlier content went on as, when a new file took its name.
    pub backups: BTreeSet<Ino>,
    /// The other sides of its conflict that were left when it was last removed. They are in the same draft.
    pub in_favour_of: Vec<Seen>,
    /// For a new file whose id has been reissued, the one that it had in the life that last changed its draft.
    pub former_id: Option<ObjectId>,
    /// The user whose call has last removed it.
    #[serde(with = "hawser_model::Added::<3217>")]
    pub remover: Option<u32>,
}

/// What the log knows of a slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Before {
    /// Nothing: the object is new.
    New,
    /// It was shown like this.
    Shown(Box<Face>),
    /// It was made from this version, which was no longer shown: a stale editor saved it.
    Unshown(VersionId),
}

/// The file is open, and its content may be half-written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hold {
    /// The nodes that have yet to close it, each with the number by which it will release it. Merging
    /// can carry a hold to a file that has another number.
    pub holders: Vec<(NodeId, Ino)>,
    /// The last content that other sites may see, if it has had any.
    pub public: Option<(Body, Time)>,
    /// The attributes that those bytes had, if they have been changed since the bytes were overwritten.
    pub public_attrs: Option<Attrs>,
    /// A program has been told that it is durable. Otherwise it has only been created.
    pub saved: bool,
    /// As its latest save said.
    pub writing: Writing,
    pub last_close: LastClose,
    /// The nodes whose latest saves have said that they are half-way through writing it.
    pub rewriters: Vec<NodeId>,
    /// Its saves have only appended, so each state of it is whole.
    #[serde(with = "hawser_model::Added::<5233>")]
    pub is_log: bool,
    /// Set if the file was created where another had just been.
    #[serde(with = "hawser_model::Added::<5239>")]
    pub predecessor: Option<Box<Predecessor>>,
    /// What was closed before the latest close, and is overwritten. That close need not have been the last either.
    #[serde(with = "hawser_model::Added::<6351>")]
    pub earlier_close: Option<Box<Unseen>>,
    /// Set while other sites have some of its bytes under a marked name.
    #[serde(with = "hawser_model::Added::<6352>")]
    pub shared: Option<Box<Shared>>,
}

/// The file that has a held one's bytes [under a marked name](super::unfinished).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shared {
    pub ino: Ino,
    pub name: Name,
    pub body: Body,
    /// Where the held file was.
    pub of: Place,
}

/// A file that had just left the name under which a held one was created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    /// The directory that it left.
    pub parent: ObjectId,
    /// Other sites go on seeing this under the name until the hold ends.
    pub body: Body,
    /// It has moved on, or its removal has been synced. So it does not come back if the held file is broken off.
    pub has_gone: bool,
}

/// Where the bytes are that a program last saved by a close, after which the file stayed open. They may be a whole version or
/// only half of one. So they get no name of their own, and are not given up either until the next close.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LastClose {
    #[default]
    None,
    /// The file still has them, and perhaps more at its end.
    Present,
    /// Writes that nobody has closed have replaced them. This is the file as it was before.
    Overwritten(Box<Unseen>),
}

/// A name that a file has just left. If the same user puts a new file there, the file has been saved by replacement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vacancy {
    /// That user, or `None` once another file has left the name too.
    pub uid: Option<u32>,
    /// The file as it was under that name.
    pub face: Face,
    /// Its last whole version then, if it had one. That is `face`, unless a program was still writing it.
    pub whole: Option<Face>,
    /// It was deleted from there or given a backup's name, and no node has died since. So a crash may bring it back.
    pub makes_way: bool,
}

impl Sketch {
    /// Keeps `faces` as they are.
    pub fn frozen(faces: Vec<Face>) -> Self {
        let unchanged = |face: Face| Slot::new(Before::Shown(Box::new(face.clone())), face);
        Self { draft: None, slots: faces.into_iter().map(unchanged).collect() }
    }
}

impl Hold {
    /// The hold of one node, with nothing public.
    pub fn new(node: NodeId, ino: Ino, saved: bool) -> Self {
        let (public, public_attrs, writing, last_close, rewriters, is_log) = Default::default();
        Self {
            holders: vec![(node, ino)],
            public,
            public_attrs,
            saved,
            writing,
            last_close,
            rewriters,
            is_log,
            predecessor: None,
            earlier_close: None,
            shared: None,
        }
    }

    /// Notes what the latest save says. It speaks for its own `node`'s programs, and unless it only appends, for those that only patch.
    pub fn after_save(mut self, node: NodeId, save: &Save) -> Self {
        let mut writing = save.writing;
        if self.writing.only_patches && (writing.only_patches || save.manner != Manner::Append) {
            self.rewriters.clear();
        }
        self.rewriters.retain(|other| *other != node && self.holders.iter().any(|(by, _)| by == other));
        let joins_rewrite = !self.rewriters.is_empty() && !writing.is_unasked;
        let is_half = writing.fate.is_half();
        if !self.rewriters.is_empty() {
            writing.only_patches = self.writing.only_patches && !is_half;
        }
        if !self.rewriters.is_empty()
            && self.writing.fate.is_half()
            && matches!(writing.fate, Fate::Sealed | Fate::Unfinished)
        {
            writing.fate = self.writing.fate;
        }
        self.rewriters.extend(is_half.then_some(node));
        writing.includes_save |= writing.fate.is_half() && (joins_rewrite || self.writing.includes_save);
        writing.is_finished &= self.holders.iter().all(|(by, _)| *by == node);
        let last_close = if save.closes_bytes() { LastClose::Present } else { self.last_close };
        Self { saved: true, writing, last_close, ..self }
    }

    /// What is left of it once `node` has called its own writes whole.
    pub fn after_sync(mut self, node: NodeId) -> Option<Self> {
        self.rewriters.retain(|other| *other != node);
        self.holders.retain(|(by, _)| self.rewriters.contains(by));
        Some(self).filter(|hold| !hold.holders.is_empty() && hold.writing.fate.is_half())
    }

    /// Whether all that other sites may see of it is a file with no bytes.
    pub fn shows_empty_file(&self) -> bool {
        self.public.as_ref().is_some_and(|(body, _)| body.bytes_apart().is_none())
    }

    /// Whether the file has only been created or is growing, and no bytes of it have been overwritten.
    pub fn replaces_nothing(&self) -> bool {
        self.writing.fate == if self.saved { Fate::Unfinished } else { Fate::Sealed }
    }

    /// Whether the version that other sites see may have its name back if this is broken off.
    pub fn may_fall_back_to(&self, public: &Face) -> bool {
        let has_gone = |it: &Predecessor| (it.has_gone || self.replaces_nothing()) && it.body == public.body;
        (self.saved || !self.replaces_nothing()) && !self.predecessor.as_deref().is_some_and(has_gone)
    }

    /// See [`LastClose::Overwritten`] and [`Self::earlier_close`].
    pub fn overwritten_closes(&self) -> impl Iterator<Item = &Unseen> {
        let last = if let LastClose::Overwritten(closed) = &self.last_close { Some(closed) } else { None };
        self.earlier_close.iter().chain(last).map(|closed| &**closed)
    }

    /// Call it when one of those has become a file of its own.
    pub fn forget_close(&mut self, body: &Body) {
        self.earlier_close.take_if(|closed| closed.face.body == *body);
        if matches!(&self.last_close, LastClose::Overwritten(closed) if closed.face.body == *body) {
            self.last_close = LastClose::None;
        }
    }

    /// Whether its latest save was a close. If the file is empty, that may have been meant, or only a shell's redirection.
    pub fn was_just_closed(&self) -> bool {
        self.saved && !self.writing.is_unasked
    }

    /// Whether only its node can say if it is finished, since the close that has saved it may have been the last.
    pub fn awaits_release(&self) -> bool {
        self.was_just_closed() && self.writing.fate == Fate::Sealed && !self.is_log
    }

    /// Whether it only keeps the copy of a [silent](super::silence) node's file from other sites.
    pub fn is_of_copy(&self) -> bool {
        self.writing.fate == Fate::Sealed && self.writing.is_unasked && !self.is_log
    }

    /// A file that has only been created is to outlive its node as it is.
    pub fn call_saved(&mut self) {
        if !std::mem::replace(&mut self.saved, true) {
            self.writing.fate = Fate::Sealed;
        }
    }

    /// Call it when holders have let go. What only they were half-way through is finished.
    pub fn forget_finished(&mut self) {
        let had_rewriters = !self.rewriters.is_empty();
        self.rewriters.retain(|node| self.holders.iter().any(|(by, _)| by == node));
        if had_rewriters && self.rewriters.is_empty() && self.writing.fate.is_half() {
            self.writing = Writing::default();
        }
    }

    /// Whether it keeps a program's save from other sites.
    pub fn is_awaited(&self) -> bool {
        self.saved && (!self.writing.is_unasked || self.writing.includes_save)
    }

    pub fn is_by(&self, node: NodeId) -> bool {
        self.holders.iter().any(|&(holder, _)| holder == node)
    }
}

/// The extended attributes that give no rights.
pub(super) fn notes(attrs: &Attrs) -> impl Iterator<Item = (&Vec<u8>, &Vec<u8>)> {
    attrs.xattrs.iter().filter(|(name, _)| name.starts_with(b"user."))
}

/// The attributes that a file has `now`, for the bytes that it had `earlier`. It keeps its notes, unless their owner may not read those.
fn with_rights_of(earlier: &Attrs, now: &Attrs) -> Attrs {
    let mut attrs = now.no_wider_than(earlier);
    notes(earlier)
        .filter(|(name, _)| !now.xattrs.contains_key(*name))
        .for_each(|(name, _)| _ = attrs.xattrs.remove(name));
    if attrs.uid == 0 || [&[][..], &[now.gid]].iter().all(|groups| now.grants(attrs.uid, groups, 0o4)) {
        notes(now).for_each(|(name, value)| _ = attrs.xattrs.insert(name.clone(), value.clone()));
    }
    attrs
}

impl Vacancy {
    pub fn is_at(&self, rules: NameRules, dir: &Directory, name: &Name) -> bool {
        dir.members.contains(&self.face.place.parent) && rules.same(&self.face.place.name, name)
    }
}

impl Slot {
    pub fn new(before: Before, now: Face) -> Self {
        Self {
            before,
            now: Some(now),
            hold: None,
            vacancies: Vec::new(),
            left: Barriers::new(),
            absorbed: false,
            backups: BTreeSet::new(),
            in_favour_of: Vec::new(),
            former_id: None,
            remover: None,
        }
    }

    pub fn shown_before(&self) -> Option<&Face> {
        match &self.before {
            Before::Shown(face) => Some(face),
            Before::New | Before::Unshown(_) => None,
        }
    }

    /// Whether it has only been given its backup's name, which may be the first step of a save.
    pub fn is_renamed_to_backup(&self) -> bool {
        self.shown_before().zip(self.now.as_ref()).is_some_and(|(before, now)| {
            before.seen == now.seen
                && !self.vacancies.is_empty()
                && hawser_rules::is_backup_of(&before.place.name, &now.place.name)
        })
    }

    /// The face as other sites may see it. It differs from `now` only in content that is held, and the rights to that.
    pub fn public(&self) -> Option<Face> {
        let now = self.now.clone()?;
        match (self.hold.as_ref().map(|hold| hold.public.clone()), self.shown_before()) {
            (None, _) => Some(now),
            (Some(Some((body, mtime))), _) => {
                let earlier = self.hold.as_ref().and_then(|hold| hold.public_attrs.as_ref());
                let attrs = earlier.map_or(now.attrs.clone(), |earlier| with_rights_of(earlier, &now.attrs));
                Some(Face { body, mtime, attrs, ..now })
            }
            (Some(None), Some(before)) => Some(Face {
                body: before.body.clone(),
                mtime: before.mtime,
                attrs: before.attrs.clone(),
                ..now
            }),
            (Some(None), None) => None,
        }
    }

    /// Call it before the attributes change. New rights are for the new bytes, not for those that others still see.
    pub fn keep_attrs_of_public_bytes(&mut self) {
        if let (Some(hold), Some(now)) = (&mut self.hold, &self.now)
            && hold.public.as_ref().is_some_and(|(body, _)| *body != now.body)
            // A database stays held for as long as it is in use, and what others see of it is no older version.
            && hold.writing.fate != Fate::Kept
        {
            hold.public_attrs.get_or_insert_with(|| now.attrs.clone());
        }
    }

    /// The version that other sites see, if its bytes have been written over here by a program that has yet to let go.
    pub fn being_overwritten(&self) -> Option<&Face> {
        let (hold, now) = self.hold.as_ref().zip(self.now.as_ref())?;
        let is_emptied = hold.writing.fate.is_half() && now.body.bytes_apart().is_none();
        let is_replaced = hold.is_awaited() || hold.writing.fate == Fate::SetAside || is_emptied;
        self.shown_before().filter(|before| is_replaced && now.body != before.body)
    }

    /// Call it when a node has let go. Those who take turns at a log might never all have done so at once.
    pub fn show_log_elsewhere(&mut self) {
        if let (Some(hold @ Hold { is_log: true, .. }), Some(now)) = (&mut self.hold, &self.now) {
            (hold.public, hold.public_attrs) = (Some((now.body.clone(), now.mtime)), None);
        }
    }

    /// See [`crate::Fate::Kept`].
    pub fn hold_for_no_node(&mut self, hold: Hold) {
        let Some(face) = &mut self.now else { return };
        // These rows may be a backup, and the database must not take the name from its own future.
        face.claim = Lamport(0);
        let writing = Writing { is_unasked: false, ..hold.writing };
        self.hold = Some(Hold { holders: vec![(NO_NODE, face.ino)], writing, ..hold });
    }

    /// Whether sealing would tell other sites anything.
    pub fn is_ripe(&self) -> bool {
        match (self.shown_before(), self.public()) {
            (Some(before), Some(public)) if self.hold.is_some() => !before.looks_like(&public),
            (Some(before), Some(public)) => *before != public,
            (before, public) => before.is_some() || public.is_some(),
        }
    }
}
