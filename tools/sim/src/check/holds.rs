//! No other site sees a file between a program's open and its last close, unless it called `fsync`.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use hawser_model::{Action, Body, Entry, NodeId, Op, SiteId, Time};
use hawser_tree::{Call, Ino, Item};

use super::{Checked, Promise::NoHalfWritten, ensure};
use crate::shown::{Node, describe};

/// One state of a file. No two calls happen at the same time, so even empty files differ.
type State = (Body, Time);

/// Whether `op` makes a file that its own entry removes. No site may ever show that.
pub fn is_only_history(entry: &Entry, op: &Op) -> bool {
    let Action::Create { place, .. } = &op.action else { return false };
    let removals = [Action::Delete { from: place.clone() }, Action::Absorb];
    let mut own = entry.changes().map(|(_, it)| it).filter(|it| it.seen.object == op.seen.object);
    own.next_back().is_some_and(|last| last.seen == op.seen && removals.contains(&last.action))
}

/// The files that one site has open.
#[derive(Clone, Default)]
pub struct Holds {
    open: BTreeMap<Ino, (BTreeSet<NodeId>, State)>,
    /// States that are held now, or that were written over while they were.
    secret: HashSet<State>,
    /// Numbers that nodes have given up for others, and have yet to release.
    former: Vec<(Ino, NodeId)>,
}

impl Holds {
    /// Notes a call that succeeded, and the `item` in its reply.
    pub fn record(&mut self, call: &Call, now: Time, item: Option<&Item>) {
        // The state is the call's, since the reply may show an equal file that it has merged with.
        let (held_by, state) = match call {
            Call::Create { held_by, body, .. } => (*held_by, (body.clone(), now)),
            Call::Save(save) => (save.held_by, (Body::File(save.content), save.mtime)),
            Call::Release { ino, node } => return self.let_go(|held, by| (held, by) == (*ino, *node)),
            _ => return,
        };
        let item = item.expect("creates and saves reply with an item");
        let mut nodes = self.open.remove(&item.ino).map(|(nodes, _)| nodes).unwrap_or_default();
        if let Some(node) = held_by {
            nodes.insert(node);
            self.secret.insert(state.clone());
            self.open.insert(item.ino, (nodes, state));
        }
    }

    /// A node goes on holding a file under the number of another, with which it has merged.
    pub fn renumber(&mut self, node: NodeId, old: Ino, new: Ino) {
        let Some((nodes, state)) = self.open.get_mut(&old) else { return };
        let (held, state) = (nodes.remove(&node), state.clone());
        self.open.retain(|_, (nodes, _)| !nodes.is_empty());
        if held {
            self.former.extend((old != new).then_some((old, node)));
            self.open.entry(new).or_insert((BTreeSet::new(), state)).0.insert(node);
        }
    }

    /// If a held file has merged with another site's, which is finished, a move of the two may publish that one with the time that they show.
    pub fn moved(&mut self, file: &Node, site: SiteId) {
        if file.members.len() > 1 && file.members.iter().any(|it| it.version.origin.site != site) {
            self.secret.remove(&(file.item.body.clone(), file.item.mtime));
        }
    }

    /// Whether any node holds a file.
    pub fn has(&self, ino: Ino) -> bool {
        self.open.contains_key(&ino)
    }

    /// The calls that would end every hold.
    pub fn releases(&self) -> impl Iterator<Item = Call> {
        let open = self.open.iter().flat_map(|(&ino, (nodes, _))| nodes.iter().map(move |&node| (ino, node)));
        self.former.iter().copied().chain(open).map(|(ino, node)| Call::Release { ino, node })
    }

    /// Ends the holds that `ended` picks.
    pub fn let_go(&mut self, ended: impl Fn(Ino, NodeId) -> bool) {
        self.former.retain(|(ino, node)| !ended(*ino, *node));
        self.open.retain(|ino, (nodes, state)| {
            nodes.retain(|node| !ended(*ino, *node));
            if nodes.is_empty() {
                self.secret.remove(state);
            }
            !nodes.is_empty()
        });
    }

    /// Checks an entry that the site has just sealed.
    pub fn check(&self, entry: &Entry) -> Checked {
        for op in entry.ops.iter().filter(|op| !is_only_history(entry, op)) {
            if let Action::Create { body, mtime, .. } | Action::Write { body, mtime, .. } = &op.action {
                let secret = self.secret.contains(&(body.clone(), *mtime));
                ensure!(
                    !secret,
                    NoHalfWritten,
                    "{} publishes {} before its release",
                    entry.id,
                    describe(body)
                );
            }
        }
        Ok(())
    }
}
