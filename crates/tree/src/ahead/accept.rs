//! Taking in a preview. Nothing in it is trusted, and after a refusal the tree must be dropped.
//!
//! **It opens nothing to anybody.** A version is shown early only behind all the barriers that its source has above it, and
//! nothing is moved early across a barrier. So if the backlog closes a folder, what is saved there waits for the backlog.
//!
//! A preview is not signed. So all that it shows goes by the name of the site that handed it over.

use std::collections::HashSet;

use hawser_model::{Barriers, Csn, Lamport, MAX_BARRIERS, ObjectId, SiteId};
use hawser_rules::Branch;
use serde::{Deserialize, Serialize};

use super::fold::common_attrs;
use super::offer::{MAX_GLIMPSES, MAX_LISTED};
use super::{Glimpse, Graft, MOVED_ROW, Moves, Preview, Previews, Tips, covers, include};
use crate::storage::{Key, Table};
use crate::{MAX_DEPTH, Need, Tree, View};

/// The most grafts at a site, and the most layers on an object that is to get another.
const MAX_GRAFTS: u64 = 16_384;
const MAX_LAYERS: usize = 128;

/// A file keeps this many grafts whose versions have been superseded, for the programs that have read those.
const KEPT_GRAFTS: usize = 8;

/// The most objects that are shown in another directory than the log's. Each is looked at whenever the log grows.
const MAX_MOVED: usize = 64;

/// Serials and timestamps that a site may come to count on from.
const MAX_COUNTER: u64 = 1 << 48;

/// Whether a thing may be moved early, given the barriers above the two directories.
type MayPass = fn(&Barriers, &Barriers) -> bool;

/// Why a preview is not shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Declined {
    /// No honest site makes such a one.
    Malformed,
    /// The site has as much ahead of its log as it may.
    Full,
    /// It is not safe to show before the entries that come first.
    Unsafe,
    /// These have one of its places here, and its source knows what has become of them. A preview that has them too may do.
    InTheWay(Vec<ObjectId>),
}

fn require(holds: bool, or: Declined) -> Result<(), Declined> {
    if holds { Ok(()) } else { Err(or) }
}

impl Glimpse {
    fn is_valid(&self) -> bool {
        let Branch { head, attrs, arrival, guarding, .. } = &self.branch;
        let counters = [self.object.0.serial, head.id.serial, head.lamport.0, arrival.lamport.0];
        let barriers = [&self.barriers.0, &head.concealed_by, &head.confined_to, &guarding.relied_on];
        self.object.0.origin != ObjectId::ROOT.0.origin
            && counters.iter().all(|counter| (1..MAX_COUNTER).contains(counter))
            && head.body.is_valid()
            && (!head.body.is_directory() || head.id == self.object.0)
            && attrs.is_valid()
            && self.others.len().max(self.early.len()) <= MAX_LISTED
            && barriers.iter().all(|it| it.len() <= MAX_BARRIERS / 4)
    }

    /// The entries that have made it what it is, given all that its source holds.
    fn stamps(&self, tips: &Tips) -> Vec<(hawser_model::Origin, Lamport)> {
        let Branch { head, arrival, .. } = &self.branch;
        let mut stamps = vec![(head.id.origin, head.lamport), (arrival.origin, arrival.lamport)];
        if let Some(removal) = self.branch.removal() {
            let origins =
                tips.iter().filter(|(it, tip)| it.site == removal.by.site && **tip >= removal.lamport);
            stamps.extend(origins.map(|(origin, _)| (*origin, removal.lamport)));
        }
        if self.is_unlogged { Vec::new() } else { stamps }
    }

    fn in_the_name_of(mut self, site: SiteId) -> Self {
        let Branch { head, arrival, dismissed, .. } = &mut self.branch;
        let stamps =
            [&mut head.by, &mut arrival.by].into_iter().chain(dismissed.iter_mut().map(|it| &mut it.by));
        stamps.for_each(|by| by.site = site);
        self
    }
}

impl Tree<'_> {
    /// Shows `preview`, which is one of those that the site `via` has handed over. The log has the entries `held`, up to `csn`.
    pub fn accept(
        &mut self,
        (via, from): (SiteId, &Previews),
        preview: &Preview,
        (held, csn): (&Tips, Csn),
    ) -> Result<(), Declined> {
        let (view, glimpses) = (self.view(), &preview.glimpses);
        require(
            glimpses.len() <= MAX_GLIMPSES && glimpses.iter().all(Glimpse::is_valid),
            Declined::Malformed,
        )?;
        let is_other_member =
            |site| site != view.site() && view.member(site).is_some() && !view.is_retired(site);
        require(is_other_member(from.source) && is_other_member(via), Declined::Unsafe)?;
        require(view.lead().grafts < MAX_GRAFTS, Declined::Full)?;

        let (mut needs, mut news) = (Tips::new(), Vec::new());
        for glimpse in glimpses {
            let mut lacked = glimpse.stamps(&from.tips);
            lacked.retain(|(origin, lamport)| !covers(held, *origin, *lamport));
            if !lacked.is_empty() || glimpse.is_unlogged && !view.is_logged(glimpse.seen()) {
                // A restored site gets its own work back only from the log.
                require(
                    glimpse.branch.head.id.origin.site != view.site() || view.is_logged(glimpse.seen()),
                    Declined::Unsafe,
                )?;
                news.extend(view.is_news(glimpse).then_some(glimpse));
            }
            lacked.into_iter().for_each(|(origin, lamport)| include(&mut needs, origin, lamport));
        }
        // This site's own save may have gone on as a file that is no part of the preview.
        let goes_on =
            |body| glimpses.iter().any(|it| it.branch.removal().is_none() && it.branch.head.body == body);
        let mut deleted =
            news.iter().map(|it| &it.branch).filter(|it| it.removal().is_some()).map(|it| &it.head);
        require(
            deleted.all(|it| it.by.site != view.site() || it.body.is_directory() || goes_on(it.body.clone())),
            Declined::Unsafe,
        )?;
        require(news.iter().all(|it| !view.lacks_what_was_set_aside(it, glimpses)), Declined::Unsafe)?;
        // A backup, or a file that another is renamed over, gets bytes that are here.
        let retained = glimpses.iter().flat_map(|glimpse| view.retained_of(glimpse.object));
        let here =
            HashSet::<_>::from_iter(retained.filter(|(_, need)| *need == Need::Shown).map(|(it, _)| it));

        let forked = news.chunk_by(|a, b| a.object == b.object).filter(|branches| branches.len() > 1);
        let shown = Vec::from_iter(forked.map(|it| it[0].object).map(|id| (id, view.record(id).faces(id))));
        for glimpse in &news {
            let (view, is_informed) = (self.view(), from.csn >= csn);
            view.check_before(glimpse, is_informed)?;
            let graft = Graft {
                glimpse: Glimpse::clone(glimpse).in_the_name_of(via),
                source: from.source,
                knows: view.bearing_on(glimpse.object, &from.tips, held),
                needs: needs.clone(),
                is_informed,
                is_new: view.logged().object(glimpse.object).is_none(),
                is_latch: false,
            };
            self.add_graft(&graft);
            if glimpse.branch.head.body.bytes_apart().is_none_or(|content| here.contains(&content)) {
                self.land(glimpse.seen());
            }
            self.take_back_move(glimpse.object, |from, to| from == to);
        }
        // One branch may have left a name that the next is on its way to.
        for (id, shown) in shown {
            let mut record = self.view().record(id);
            record.hold_back(shown);
            self.store(id, record);
        }
        let view = self.view();
        require(view.moved_early().len() <= MAX_MOVED, Declined::Full)?;
        require(news.iter().all(|glimpse| view.is_in_place(glimpse)), Declined::Unsafe)?;
        let mut rivals =
            Vec::from_iter(news.iter().flat_map(|glimpse| view.known_rivals(glimpse, &from.tips)));
        rivals.retain(|rival| glimpses.iter().all(|glimpse| glimpse.object != *rival));
        require(rivals.is_empty(), Declined::InTheWay(rivals))?;
        self.latch_above(&news, from, held);
        Ok(())
    }

    fn add_graft(&mut self, graft: &Graft) {
        let (id, Branch { head, arrival, .. }) = (graft.glimpse.object, &graft.glimpse.branch);
        self.push_graft(graft);
        self.header.lead.lamport = self.header.lead.lamport.max(head.lamport).max(arrival.lamport);
        self.edit_layers(id, |ahead| ahead.moves = Moves::All);
        if graft.is_new && head.body.is_directory() {
            self.set_date(id, Some((head.lamport, head.id.origin.site)));
        }
        self.refold(id);
        if let Some(oldest) = self.view().needless_graft(id) {
            self.remove_graft(oldest, id);
        }
    }

    /// Takes back the grafts' moves that other sites' entries have made a way out from behind a barrier. Also breaks cycles.
    pub fn check_early_moves(&mut self) {
        self.take_back_moves(|from, to| from.is_subset(to));
    }

    /// Takes back the layers' moves that close a cycle. Call it after the log or a layer has changed, before walking the tree.
    pub fn break_cycles(&mut self) {
        self.take_back_moves(|_, _| true);
    }

    fn take_back_moves(&mut self, may_pass: MayPass) {
        while self.view().moved_early().into_iter().any(|id| self.take_back_move(id, may_pass)) {}
    }

    /// Returns whether it has taken any back.
    fn take_back_move(&mut self, id: ObjectId, may_pass: MayPass) -> bool {
        let view = self.view();
        let Some(ahead) = view.record(id).ahead else { return false };
        let crosses_barrier = |&(from, to): &(ObjectId, ObjectId)| {
            view.is_rooted(from) && view.is_rooted(to) && !may_pass(&view.barriers(from), &view.barriers(to))
        };
        if ahead.moves == Moves::None
            || !view.is_inside_itself(id) && !ahead.carried.iter().any(crosses_barrier)
        {
            return false;
        }
        let moves = if ahead.carried.is_empty() { Moves::None } else { Moves::Steps };
        self.edit_layers(id, |ahead| ahead.moves = moves);
        self.refold(id);
        true
    }
}

impl View<'_> {
    fn moved_early(&self) -> Vec<ObjectId> {
        let rows = self.lead().has_layers().then(|| self.rows.scan(Table::Meta, MOVED_ROW, MOVED_ROW));
        rows.into_iter().flatten().map(|(key, _)| Key::split_object(&key[MOVED_ROW.len()..]).0).collect()
    }

    /// The directories above an object, as far as a tree can be deep. Layers may have closed a cycle.
    fn above(&self, id: ObjectId) -> impl Iterator<Item = ObjectId> {
        let parent =
            |id: &ObjectId| Some(self.object(*id).filter(|_| *id != ObjectId::ROOT)?.trunk().place.parent);
        let mut met = HashSet::new();
        std::iter::successors(parent(&id), parent).take_while(move |id| met.insert(*id))
    }

    pub(super) fn is_rooted(&self, directory: ObjectId) -> bool {
        self.above(directory).last().unwrap_or(directory) == ObjectId::ROOT
    }

    fn is_inside_itself(&self, id: ObjectId) -> bool {
        self.above(id).any(|above| above == id)
    }

    /// Whether no graft says the same as `glimpse` already, or something later.
    fn is_news(&self, glimpse: &Glimpse) -> bool {
        let new = &glimpse.branch;
        self.grafts_of(glimpse.object).all(|(_, Graft { glimpse: old, knows, .. })| {
            if old.branch.head.id != new.head.id {
                let is_later = covers(&knows, new.head.id.origin, new.head.lamport) && !glimpse.is_unlogged;
                return !is_later || old.others.contains(&new.head.id);
            }
            let age = |it: &Branch| (it.arrival.lamport, it.removal().is_some());
            age(&old.branch) < age(new) || age(&old.branch) == age(new) && old.branch.attrs != new.attrs
        })
    }

    /// Whether `glimpse` supersedes a version that has gone on as another file, which is neither here nor among the `others`.
    fn lacks_what_was_set_aside(&self, glimpse: &Glimpse, others: &[Glimpse]) -> bool {
        let Some((aside, object)) = glimpse.branch.aside.as_ref().zip(self.object(glimpse.object)) else {
            return false;
        };
        let mut here = object
            .branches
            .into_iter()
            .chain(self.grafts_of(glimpse.object).map(|(_, it)| it.glimpse.branch));
        !here.any(|it| it.aside.is_some_and(|it| (&it.to, it.by) == (&aside.to, aside.by)))
            && others.iter().all(|it| it.branch.place != aside.to)
    }

    fn check_before(
        &self,
        Glimpse { object: id, branch: new, .. }: &Glimpse,
        is_informed: bool,
    ) -> Result<(), Declined> {
        let (record, parent) = (self.record(*id), new.place.parent);
        require(self.layers_of(*id).len() < MAX_LAYERS, Declined::Full)?;
        let has_room = self.object(parent).is_some_and(|it| it.is_directory())
            && self.is_rooted(parent)
            && self.above(parent).count() < MAX_DEPTH;
        let is_of_its_kind = match &record.object {
            Some(object) => object.is_directory() == new.head.body.is_directory(),
            None => id.0.origin.site != self.site(),
        };
        require(has_room && is_of_its_kind, Declined::Unsafe)?;
        if new.head.body.is_directory() {
            return Ok(());
        }
        let agrees = |ours: &Branch| common_attrs(&ours.attrs, &new.attrs, new.head.by.uid).is_some();
        let has_rights =
            is_informed && !record.tentative && !self.has_steps(*id) || record.living().all(agrees);
        require(has_rights && !self.may_be_database(&new.place), Declined::Unsafe)
    }

    /// Whether a glimpse that has been grafted is behind all its barriers.
    fn is_in_place(&self, glimpse @ Glimpse { barriers: (above, root), .. }: &Glimpse) -> bool {
        // Forks need a version to fork from.
        let id = glimpse.object;
        if self.logged().object(id).is_none() && self.object(id).is_some_and(|it| it.has_forked()) {
            return false;
        }
        match self.branch_of(glimpse.seen()) {
            Some(Branch { place, .. }) => {
                self.is_rooted(place.parent)
                    && above.is_subset(&self.barriers(place.parent))
                    && (root.is_none() || *root == self.root_barrier())
            }
            None => glimpse.branch.removal().is_some(),
        }
    }

    /// The objects that want a glimpse's place here, and came there by an entry that its source `holds`.
    fn known_rivals(&self, glimpse: &Glimpse, holds: &Tips) -> Vec<ObjectId> {
        let place = self.branch_of(glimpse.seen()).filter(|it| it.removal().is_none()).map(|it| it.place);
        let tenants = place.iter().flat_map(|place| self.tenants_at(place));
        let is_known = |tenant: &crate::shown::index::Tenant| {
            let mut faces = self.record(tenant.object).sealed_faces(tenant.object).into_iter();
            faces.any(|it| it.ino == tenant.ino && covers(holds, it.arrival.origin, it.arrival.lamport))
        };
        tenants.filter(is_known).map(|tenant| tenant.object).collect()
    }

    /// Those of a source's `tips` that are beyond what is `held` here, or are of origins that have changed an object.
    fn bearing_on(&self, id: ObjectId, tips: &Tips, held: &Tips) -> Tips {
        const MOST_SEARCHED: usize = 64;
        let states = [self.object(id), self.logged().object(id)].into_iter().flatten();
        let branches = states.flat_map(|object| object.branches);
        let mut origins =
            HashSet::<_>::from_iter(branches.flat_map(|it| [it.head.id.origin, it.arrival.origin]));
        origins.extend(self.superseded(id).take(MOST_SEARCHED).map(|old| old.version.origin));
        let tips = tips.iter().map(|(origin, tip)| (*origin, *tip));
        tips.filter(|(origin, tip)| origins.contains(origin) || !covers(held, *origin, *tip)).collect()
    }

    /// Of a file that is saved again and again, an old graft that nothing here depends on.
    fn needless_graft(&self, id: ObjectId) -> Option<u64> {
        let is_long = self.layers_of(id).len() > KEPT_GRAFTS && !self.has_steps(id);
        let object = self.object(id).filter(|it| is_long && !it.has_forked())?;
        let is_needless = |Graft { glimpse, .. }: &Graft| {
            object.trunk().head.id != glimpse.branch.head.id && !self.is_in_use(glimpse.seen(), 0)
        };
        self.grafts_of(id).find(|(_, graft)| is_needless(graft)).map(|(number, _)| number)
    }
}
