//! Handing the office of primary on, taking it by force, and ending a site's membership.
//!
//! A handover has three steps, and commits go on through the first two. The primary *nominates* an heir, and
//! from then on calls no more bytes stored. The heir fetches all that has been called so, and *accepts*.
//! The primary then *hands over* in its last commit, and the heir opens an epoch on the same chain.

use ed25519_dalek::SigningKey;
use hawser_model::{Entry, FleetChange, SealedAuthority, SiteId, Succession, Tenure};
use hawser_tree::{Tree, View};

use crate::chain::Statement;
use crate::writer::Writer;
use crate::{FleetError, Log, Signature};

/// How many objects one command looks at.
const SURVEY_OBJECTS: usize = 64;

/// What makes the site of `view` the primary. `authority` is the key that signs commits.
pub fn take_over(view: &View, authority: &SigningKey, sealed: SealedAuthority) -> FleetChange {
    let tenure = view.regime().tenure.taken_by(view.site());
    let Signature(signature) = Statement::TakeOver(tenure).sign(view.genesis().fleet, authority);
    FleetChange::Succession(Succession::TakeOver { tenure, authority: sealed, signature })
}

/// Whether `author` may log `change`. That depends on nothing that two sites could hear in different orders.
pub(crate) fn is_entitled(view: &View, author: SiteId, change: &FleetChange) -> bool {
    match change {
        FleetChange::Addresses(_)
        | FleetChange::Acknowledge { .. }
        | FleetChange::Succession(Succession::Accept(_)) => true,
        FleetChange::Succession(Succession::TakeOver { tenure, signature, .. }) => {
            let genesis = view.genesis();
            tenure.site == author
                && Statement::TakeOver(*tenure).is_signed(
                    genesis.fleet,
                    &genesis.primary.key,
                    Signature(*signature),
                )
        }
        _ => view.has_authority(author),
    }
}

/// Checks a change that an administrator asks of this site.
pub(crate) fn check_request(view: &View, change: &FleetChange) -> Result<(), FleetError> {
    let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
    let is_current = |tenure| require(tenure == view.regime().tenure, FleetError::Overtaken);
    let other = match change {
        FleetChange::Succession(Succession::TakeOver { tenure, .. }) => {
            require(is_entitled(view, view.site(), change), FleetError::NoAuthority)?;
            return require(*tenure > view.regime().tenure, FleetError::Overtaken);
        }
        _ if !view.is_primary() => return Err(FleetError::NotPrimary),
        FleetChange::Succession(Succession::Nominate { during, heir: None }) => return is_current(*during),
        FleetChange::Succession(Succession::Nominate { during, heir: Some((site, _)) }) => {
            is_current(*during).map(|()| site)?
        }
        FleetChange::Rekey(site, _) if view.has_authority(*site) => return Err(FleetError::HasAuthority),
        FleetChange::Retire(site) | FleetChange::Rekey(site, _) => site,
        _ => return Err(FleetError::Invalid),
    };
    let is_member = view.members().iter().any(|member| member.id == *other);
    require(is_member && *other != view.site(), FleetError::NotAnotherMember)
}

/// Takes note of what an entry that is now held says of the primary or the members.
pub(crate) fn note(tree: &mut Tree, entry: &Entry) {
    match &entry.fleet {
        Some(FleetChange::Succession(step)) => {
            tree.follow_succession(entry.id.origin.site, entry.lamport, step)
        }
        Some(FleetChange::Retire(site)) => tree.retire(*site),
        Some(FleetChange::Rekey(site, generation)) => tree.rekey(*site, *generation),
        _ => {}
    }
}

/// What a site has to do for the sake of the office.
pub(crate) enum Task {
    /// To log this.
    Succeed(Succession),
    /// To take back what an earlier primary said of bytes that this one lacks.
    Disown,
    /// To announce bytes that arrived while it could not.
    Announce,
}

impl Task {
    /// Reads only counters, unless there is an heir.
    pub fn due(view: &View, committing: bool) -> Option<Self> {
        let (regime, totals) = (view.regime(), view.totals());
        match regime.heir.zip(view.nomination()) {
            Some((heir, nomination)) if heir == view.site() => {
                let is_ready = !nomination.accepted && totals.owed_files == 0;
                is_ready.then_some(Self::Succeed(Succession::Accept(nomination.at)))
            }
            _ if !committing => None,
            _ if totals.owed_files > 0 => Some(Self::Disown),
            Some((heir, nomination)) => nomination
                .accepted
                .then(|| Self::Succeed(Succession::HandOver(regime.tenure.handed_to(heir)))),
            None => (totals.outgoing_bytes > 0).then_some(Self::Announce),
        }
    }
}

impl Log<'_> {
    /// Whether a commit of the present primary has arrived, or the fleet has never had another.
    pub fn has_heard_from_primary(&self) -> bool {
        let tenure = self.view.regime().tenure;
        self.head.term.tenure == tenure || tenure == Tenure::first(tenure.site)
    }

    /// Whether [`crate::Command::Tend`] would do anything.
    pub fn needs_tending(&self) -> bool {
        Task::due(&self.view, self.head.committing).is_some()
    }
}

impl Writer {
    /// Does one slice of the [`Task`] that is due.
    pub fn tend(&mut self, tree: &mut Tree) {
        let (view, after) = (tree.view(), self.head.surveyed);
        let (ops, surveyed) = match Task::due(&view, self.head.committing) {
            None => return,
            Some(Task::Succeed(step)) => {
                return self.write(tree, 0, Vec::new(), Some(FleetChange::Succession(step)));
            }
            Some(Task::Disown) => view.missing(after, SURVEY_OBJECTS),
            Some(Task::Announce) => view.unannounced(after, SURVEY_OBJECTS),
        };
        self.head.surveyed = surveyed;
        self.write_all(tree, &ops);
    }
}
