//! What a site shows of the replicated tree, given which versions' bytes it has.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use hawser_model::{
    Attrs, Body, MEMBER_XATTR, Name, NameRules, ObjectId, Seen, SiteId, Time, VersionId, codec,
};
use hawser_tree::ConflictKind::{self, *};

use super::logs::{NOTE, Standing, database_of};
use super::{Deed, Line, Reference, Withdrawals};

/// What one name stands for.
pub struct Thing {
    /// The directory that it is in.
    pub parent: Option<Seen>,
    pub name: Naming,
    pub body: Body,
    pub mtime: Time,
    pub attrs: Attrs,
    pub is_copy: bool,
    /// How many files or directories have merged into it.
    pub members: usize,
    /// A newer version has been made than the one shown.
    pub outdated: bool,
    pub records: BTreeSet<(ConflictKind, SiteId)>,
}

/// How a thing is named.
pub enum Naming {
    /// It has the name that it wants.
    Holds(Name),
    /// It is a conflict copy of this name, and this operation last saved it or put it there.
    CopyOf(Name, Deed),
    /// Likewise, but it is the log of this conflict copy, and lies beside that if it can. If not, it has a record of this kind.
    LogOf(Name, Deed, Seen, ConflictKind),
}

/// Whether a directory's owner is known to be in a group whose members may do all that the owner may.
fn owning_adds_nothing(attrs: &Attrs) -> bool {
    let Some(note) = attrs.xattrs.get(MEMBER_XATTR) else { return false };
    let (user, group): (u32, u32) = codec::decode(note).expect("a user and a group");
    let anothers = Attrs { uid: user + 1, ..attrs.clone() };
    let is_kept = |right| !attrs.grants(user, &[], right) || anothers.grants(user, &[group], right);
    user == attrs.uid && [1, 2, 4].into_iter().all(is_kept)
}

impl Reference {
    /// Every shown thing, by the version of the first of its members.
    pub fn show(
        &self,
        rules: NameRules,
        is_here: impl Fn(Seen) -> bool,
        was_shown: impl Fn(Seen) -> bool,
        withdrawals: &Withdrawals,
    ) -> BTreeMap<Seen, Thing> {
        let is_left_out = |id| withdrawals.include(id, &self.line(id).place);
        let shown = self.shown_versions(is_here, was_shown, is_left_out);
        let root = ObjectId::ROOT.0;
        let mut things = BTreeMap::new();
        let mut unlisted = vec![(None, vec![root], true, Standing::Unknown)];
        while let Some((parent, members, holds, standing)) = unlisted.pop() {
            let seen = self.seen(members[0]);
            things.insert(seen, self.thing(parent, &members, holds, standing));

            let mut places = BTreeMap::<_, Vec<VersionId>>::new();
            for &child in shown.iter().filter(|child| members.contains(&self.line(**child).place.parent.0)) {
                places.entry(rules.key(self.line(child).place.name.as_bytes())).or_default().push(child);
            }
            // A log's place depends on its database's.
            let (mut places, mut placed) = (Vec::from_iter(places.into_values()), Vec::new());
            let name = |id: &VersionId| Some(self.line(*id).place.name.clone());
            places.sort_by_key(|all| all.iter().map(|id| successors(name(id), database_of).count()).max());
            for rivals in places {
                let judge = |members: Vec<VersionId>| (self.standing(rules, &members, &placed), members);
                let mut merged = Vec::from_iter(self.merge(rivals).into_iter().map(judge));
                merged.sort_by_key(|(it, members)| {
                    let line = self.line(members[0]);
                    let yields = line.yielded == Some(line.arrival.order);
                    (yields || !self.versions[&members[0]].body.is_directory(), it.rank())
                });
                for (rank, (standing, members)) in merged.into_iter().enumerate() {
                    let holds = rank == 0 && !standing.is_away();
                    placed.push((members[0], holds));
                    unlisted.push((Some(seen), members, holds, standing));
                }
            }
        }
        let reached: usize = things.values().map(|thing| thing.members).sum();
        assert_eq!(reached, shown.len() + 1, "the rules have made an orphan or a cycle");
        things
    }

    /// A version is shown if its bytes are here, it is not dismissed, and nothing made from it is here
    /// or dismissed. One whose entry is held is not here. A dismissed directory is shown while something in it is.
    fn shown_versions(
        &self,
        is_here: impl Fn(Seen) -> bool,
        was_shown: impl Fn(Seen) -> bool,
        is_left_out: impl Fn(VersionId) -> bool,
    ) -> BTreeSet<VersionId> {
        let here = |id: &VersionId| {
            let version = &self.versions[id];
            let is_admitted = version.body.is_directory() || !self.held.contains(&version.made.entry);
            ObjectId(*id).is_shown_on_demand() || !version.forgotten && is_here(self.seen(*id)) && is_admitted
        };
        let mut shown: BTreeSet<VersionId> = self.versions.keys().copied().filter(here).collect();
        for (id, version) in &self.versions {
            // One that a lasting record keeps is not shown again when what had replaced it here is forgotten.
            let had_replaced = version.forgotten && was_shown(self.seen(*id));
            if version.dismissed_by.is_some() || here(id) || had_replaced {
                let hidden = self.ancestry(*id).skip(usize::from(version.dismissed_by.is_none()));
                hidden.for_each(|id| _ = shown.remove(&id));
            }
        }
        shown.retain(|id| !is_left_out(*id));
        let above = shown.iter().flat_map(|id| self.ancestors(self.line(*id).place.parent));
        let above: Vec<VersionId> = above.map(|directory| directory.head).collect();
        shown.extend(above);
        shown.remove(&ObjectId::ROOT.0);
        shown
    }

    /// Directories merge and so do equal files, if the same people may read them. A directory comes
    /// first, or else the latest to have claimed the name since it arrived, or else the first to arrive.
    /// What has yielded comes last.
    fn merge(&self, mut rivals: Vec<VersionId>) -> Vec<Vec<VersionId>> {
        rivals.sort_by_key(|id| {
            let arrival = self.line(*id).arrival;
            let claims = self
                .ancestry(*id)
                .map(|id| &self.versions[&id])
                .take_while(|it| !it.is_disclaimed)
                .filter(|version| version.claims);
            let claim = claims.map(|version| version.made.lamport).filter(|at| *at >= arrival.lamport).max();
            let yields = claim.is_none() && self.line(*id).yielded == Some(arrival.order);
            (yields, !self.versions[id].body.is_directory(), std::cmp::Reverse(claim), arrival.order, *id)
        });
        let looks = |id: VersionId| {
            let Attrs { mode, gid, xattrs, .. } = &self.versions[&id].attrs;
            let is_list = |name: &[u8]| !name.starts_with(b"user.") && ![MEMBER_XATTR, NOTE].contains(&name);
            let acls: Vec<_> = xattrs.iter().filter(|(name, _)| is_list(name)).collect();
            let version = &self.versions[&id];
            (
                &version.body,
                version.layer.ok_or(version.apart.then_some((version.made.lamport, version.made.site))),
                mode,
                gid,
                acls,
            )
        };
        let are_one = |ids: [VersionId; 2]| {
            let [a, b] = ids.map(|id| &self.versions[&id].attrs);
            looks(ids[0]) == looks(ids[1])
                && self.line(ids[0]).place.parent != ObjectId::QUARANTINE
                && (a.uid == b.uid || owning_adds_nothing(a) && owning_adds_nothing(b))
        };
        let mut things: Vec<Vec<VersionId>> = Vec::new();
        for rival in rivals {
            match things.iter_mut().find(|thing| are_one([thing[0], rival])) {
                Some(thing) => thing.push(rival),
                None => things.push(vec![rival]),
            }
        }
        things
    }

    fn thing(&self, parent: Option<Seen>, members: &[VersionId], holds: bool, standing: Standing) -> Thing {
        let (first, line, version) = (members[0], self.line(members[0]), &self.versions[&members[0]]);
        let mut forks = self.lines_of(line.object).skip(1);
        let forked = forks.any(|fork| fork == version.line || self.deleter(&self.lines[fork]).is_none());
        let clash = if forked { EditEdit } else { SameName };
        let label = if version.made.lamport > line.arrival.lamport { version.made } else { line.arrival };
        let is_listed = !holds && !matches!(standing, Standing::Follows(_));
        let mut records = BTreeSet::from_iter(is_listed.then_some((clash, label.site)));
        for &member in members {
            let line = self.line(member);
            let kept = self.deleter(line).map(|deleter| (DirectoryKept, deleter.site));
            let is_news = |(kind, _): &_| *kind != DirectoryKept || !line.object.is_shown_on_demand();
            records.extend(line.records.keys().copied().chain(kept).filter(is_news));
            records.extend(line.losses.iter().map(|(site, _)| (LostSave, *site)));
            // A log that has been pinned with its database is a part of that one's conflict.
            let pin = line.pinned_from.as_ref().filter(|_| standing == Standing::Unknown);
            records.extend(pin.map(|_| (clash, self.versions[&member].made.site)));
        }
        let (name, mut attrs) = (line.place.name.clone(), version.attrs.clone());
        let mut dissenter = None;
        for version in members.iter().map(|member| &self.versions[member]) {
            let differs = version.attrs.has_other_value_than(&attrs);
            dissenter = dissenter.or(differs.then_some((AttributeAttribute, version.made.site)));
            attrs.merge_xattrs(&version.attrs);
        }
        // The product has named the copies. That the greatest value has the name, and that no other is dropped or made up, is checked here.
        let given = || members.iter().flat_map(|member| self.versions[member].attrs.xattrs.iter());
        for (name, value) in given() {
            let greatest = given().filter(|(other, _)| *other == name).map(|(_, value)| value).max();
            assert_eq!(attrs.xattrs.get(name), greatest, "the greatest value has the name");
            let is_kept = attrs.xattrs.values().any(|shown| shown == value);
            assert!(is_kept || !hawser_model::holds_values(name), "merging drops no value");
        }
        assert!(attrs.xattrs.values().all(|shown| given().any(|(_, value)| value == shown)));
        records.extend(dissenter);
        attrs.xattrs.remove(MEMBER_XATTR);
        Thing {
            parent,
            name: match standing {
                _ if holds => Naming::Holds(name),
                Standing::Follows(copy) => Naming::LogOf(name, label, self.seen(copy), clash),
                _ => Naming::CopyOf(name, label),
            },
            body: version.body.clone(),
            mtime: line
                .late_touch
                .filter(|(touched, _)| *touched == first)
                .map_or(version.mtime, |(_, time)| time),
            attrs,
            is_copy: !holds || line.pinned_from.is_some(),
            members: members.len(),
            outdated: line.head != first,
            records,
        }
    }

    pub(super) fn line(&self, version: VersionId) -> &Line {
        &self.lines[self.versions[&version].line]
    }

    pub(super) fn seen(&self, version: VersionId) -> Seen {
        Seen { object: self.line(version).object, version }
    }
}
