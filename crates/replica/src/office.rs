//! Handing the office of primary on, taking it by force, and ending a site's membership.
//!
//! A handover has three steps, and commits go on through the first two. The primary *nominates* an heir, and
//! from then on calls no more bytes stored. The heir fetches all that has been called so, and *accepts*.
//! The primary then *hands over* in its last commit, and the heir opens an epoch on the same chain.
//!
//! Until then the former primary answers for the bytes. An heir that has come to lack some, as by being restored, fetches them first.

use ed25519_dalek::SigningKey;
use hawser_model::{
    FleetChange, FleetId, Founding, Lamport, Member, Rule, SealedAuthority, SignedFounding, SiteId,
    Succession, Tenure,
};
use hawser_tree::storage::{Table, load};
use hawser_tree::{Tree, View};

use crate::chain::Statement;
use crate::log::Head;
use crate::writer::Writer;
use crate::{Claim, FleetError, Log, Signature};

/// How many objects one command looks at.
const SURVEY_OBJECTS: usize = 64;

const PROOF_KEY: &[u8] = b"tenure";

/// What makes the site of `log` the primary. `authority` is the key that signs commits.
pub fn take_over(log: &Log, authority: &SigningKey, sealed: SealedAuthority) -> FleetChange {
    let (view, tenure) = (&log.view, log.latest_tenure().taken_by(log.view.site()));
    let Signature(signature) = Statement::TakeOver(tenure).sign(view.genesis().fleet, authority);
    FleetChange::Succession(Succession::TakeOver { tenure, authority: sealed, signature })
}

/// `key` is that of the site whose life it is.
pub fn sign_founding(fleet: FleetId, founding: Founding, key: &SigningKey) -> SignedFounding {
    SignedFounding { founding, signature: Statement::Founded(founding).sign(fleet, key).0 }
}

/// Whether `site` has signed this.
pub fn is_founding_of(view: &View, site: SiteId, signed: &SignedFounding) -> bool {
    let (statement, signature) = (Statement::Founded(signed.founding), Signature(signed.signature));
    view.member(site).is_some_and(|member| statement.is_signed(view.genesis().fleet, &member.key, signature))
}

/// Whether `author` may log `change`. That depends on nothing that two sites could hear in different orders.
pub(crate) fn is_entitled(view: &View, author: SiteId, change: &FleetChange) -> bool {
    match change {
        FleetChange::Addresses(_)
        | FleetChange::Claim(_)
        | FleetChange::Runs(_)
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
        FleetChange::Found { site, founding, .. } => {
            (*site == author || view.has_authority(author)) && is_founding_of(view, *site, founding)
        }
        FleetChange::Rules(rules) if are_for_link_of(author, rules) => true,
        _ => view.has_authority(author),
    }
}

pub(crate) fn are_for_link_of(site: SiteId, rules: &[Rule]) -> bool {
    rules.iter().all(|rule| matches!(rule, Rule::Link(of, _) if *of == site))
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
        FleetChange::Found { site, .. } if *site == view.site() => {
            return require(is_entitled(view, *site, change), FleetError::Invalid);
        }
        _ if !view.is_primary() => return Err(FleetError::NotPrimary),
        FleetChange::Found { site, founding, .. } => {
            require(is_entitled(view, view.site(), change), FleetError::Invalid)?;
            let known = view.founding_of(*site).map_or(0, |known| known.founding.number());
            require(founding.founding.number() > known, FleetError::AlreadyFounded).map(|()| site)?
        }
        FleetChange::Succession(Succession::Nominate { during, heir: None }) => return is_current(*during),
        FleetChange::Succession(Succession::Nominate { during, heir: Some((site, _)) }) => {
            is_current(*during).map(|()| site)?
        }
        FleetChange::Revoke(..) if view.level() < hawser_model::Level::ENDORSEMENTS => {
            return Err(FleetError::LevelUnknown);
        }
        FleetChange::Revoke(site, generation, _) if *generation == view.key_generation(*site) => {
            return require(*generation > 0, FleetError::Invalid);
        }
        FleetChange::Rekey(site, _) | FleetChange::Revoke(site, ..) if view.has_authority(*site) => {
            return Err(FleetError::HasAuthority);
        }
        FleetChange::Retire(site) | FleetChange::Rekey(site, _) | FleetChange::Revoke(site, ..) => site,
        _ => return Err(FleetError::Invalid),
    };
    let is_member = view.members().iter().any(|member| member.id == *other);
    require(is_member && *other != view.site(), FleetError::NotAnotherMember)
}

/// Whether `change` names the heir again. That would void an acceptance that is on its way.
pub(crate) fn is_under_way(view: &View, change: &FleetChange) -> bool {
    matches!(change, FleetChange::Succession(Succession::Nominate { heir: Some((site, _)), .. }) if view.regime().heir == Some(*site))
}

/// Takes note of what an entry that is now held says of the primary or the members. None of that depends
/// on the order of entries, so it need not wait for a commit.
pub(crate) fn note(tree: &mut Tree, author: SiteId, lamport: Lamport, change: &FleetChange) {
    match change {
        FleetChange::Admit(member) if tree.view().member(member.id).is_none() => tree.put_member(member),
        FleetChange::Addresses(addresses) => {
            let member = tree.view().member(author).map(|old| Member { addresses: addresses.clone(), ..old });
            member.iter().for_each(|member| tree.put_member(member));
        }
        FleetChange::Found { site, founding, addresses } => {
            let is_news = tree.note_founding(*site, *founding);
            if is_news && !addresses.is_empty() {
                note(tree, *site, lamport, &FleetChange::Addresses(addresses.clone()));
            }
        }
        FleetChange::Claim(token) => tree.note_claim(token),
        FleetChange::Runs(release) => tree.note_release(author, lamport, *release),
        FleetChange::Level(level) => tree.note_level(*level),
        FleetChange::Rules(rules) => rules.iter().for_each(|rule| tree.note_rule(author, lamport, rule)),
        FleetChange::Succession(step) => tree.follow_succession(author, lamport, step),
        FleetChange::Retire(site) => tree.retire(*site),
        FleetChange::Rekey(site, generation) => tree.rekey(*site, *generation),
        FleetChange::Revoke(site, generation, key) => tree.revoke(*site, *generation, *key),
        _ => {}
    }
}

/// What a site has to do for the sake of the office.
pub(crate) enum Task {
    /// To log this.
    Succeed(Succession),
    /// To take back what an earlier primary said of bytes that this one lacks. That comes before its epoch opens.
    Disown,
    /// To announce bytes that arrived while it could not.
    Announce,
}

impl Task {
    /// Reads only counters, unless there is an heir.
    pub fn due(view: &View, head: &Head) -> Option<Self> {
        let (regime, totals) = (view.regime(), view.totals());
        match regime.heir.zip(view.nomination()) {
            Some((heir, nomination)) if heir == view.site() => {
                let is_ready = !nomination.accepted && totals.owed_files == 0;
                is_ready.then_some(Self::Succeed(Succession::Accept(nomination.at)))
            }
            _ if totals.owed_files > 0 && guarantor(view, head) == view.site() => Some(Self::Disown),
            _ if !head.committing => None,
            Some((heir, nomination)) => nomination
                .accepted
                .then(|| Self::Succeed(Succession::HandOver(regime.tenure.handed_to(heir)))),
            None => (totals.outgoing_bytes > 0).then_some(Self::Announce),
        }
    }
}

/// The site that must hold all that is called stored, or say that it does not.
fn guarantor(view: &View, head: &Head) -> SiteId {
    let (last, present) = (head.term.tenure, view.regime().tenure);
    let is_between = present == last.handed_to(present.site) && !view.is_retired(last.site);
    if is_between { last.site } else { present.site }
}

impl Log<'_> {
    /// Whether this site has handed the office over, and holds no commit of its heir's.
    pub(crate) fn has_just_handed_over(&self) -> bool {
        !self.is_primary() && guarantor(&self.view, &self.head) == self.view.site()
    }

    /// Whether the office has been handed to this site, which has yet to fetch some of what is committed.
    pub fn awaits_inheritance(&self) -> bool {
        self.is_primary()
            && self.view.totals().owed_files > 0
            && guarantor(&self.view, &self.head) != self.view.site()
    }

    /// The greatest tenure that this site has heard of. That is the one in force, unless it is this site's
    /// own, and the site has lost the fleet's authority by being restored from a backup.
    pub fn latest_tenure(&self) -> Tenure {
        let proven = self.proof_of_tenure().map(|proof| proof.term.tenure);
        proven.into_iter().fold(self.view.regime().tenure, Tenure::max)
    }

    /// Whether that is so. An administrator must then take over again.
    pub fn has_lost_authority(&self) -> bool {
        self.latest_tenure() > self.view.regime().tenure
    }

    /// What has shown this site a tenure before the entry that began it, which may never come.
    pub(crate) fn proof_of_tenure(&self) -> Option<Claim> {
        load(self.rows, Table::Meta, PROOF_KEY)
    }

    /// That proof, if it is of this site's own tenure, and the authority has come back since it was shown.
    pub(crate) fn proof_to_resume(&self) -> Option<Claim> {
        self.proof_of_tenure()
            .filter(|_| self.has_lost_authority() && self.view.has_authority(self.view.site()))
    }

    /// Whether a commit of the present primary has arrived, or the fleet has never had another.
    pub fn has_heard_from_primary(&self) -> bool {
        self.head.term.tenure == self.view.regime().tenure
    }

    /// Whether [`crate::Command::Tend`] would do anything.
    pub fn needs_tending(&self) -> bool {
        Task::due(&self.view, &self.head).is_some()
    }
}

impl Writer {
    /// Takes note of the term of `claim`, whose signature has been checked.
    pub fn recognise(&mut self, tree: &mut Tree, claim: Claim) {
        let tenure = claim.term.tenure;
        if tenure > tree.view().regime().tenure && tenure >= Log::new(tree.rows()).latest_tenure() {
            tree.txn().put(Table::Meta, PROOF_KEY, &claim);
            tree.learn_of(tenure);
            self.head.committing = false;
        }
        self.head.fence = self.head.fence.max(claim.term);
    }

    /// Does one slice of the [`Task`] that is due.
    pub fn tend(&mut self, tree: &mut Tree) {
        let (view, after) = (tree.view(), self.head.surveyed);
        let (ops, surveyed) = match Task::due(&view, &self.head) {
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
