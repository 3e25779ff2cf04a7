//! Makes the reports, from the site's state and the caller's rights.

use std::time::Duration;

use hawser_fs::UNFINISHED_XATTR;
use hawser_model::{Name, Seen, Time};
use hawser_site::Role;
use hawser_tree::{CallError, Ino};
use hawser_wan::Scope;
use tokio::task::block_in_place;

use crate::access::{Caller, PathError};
use crate::beneath::all_committed;
use crate::report::{NodeReport, PathReport, SiteReport, State};
use crate::serve::Node;
use crate::{AlarmKind, arrivals, fleet, unshown};

/// Longer than an election. A call on the mount waits for a majority, but a report must not hang.
const MAJORITY_LIMIT: Duration = Duration::from_secs(5);

impl Node {
    pub(crate) async fn site_report(&self, caller: &Caller) -> SiteReport {
        let report = self.report_without_counts(caller).await;
        block_in_place(|| SiteReport {
            open_conflicts: self.conflicts_to_count(caller, &[]).count(),
            unread_records: self.unread_count.read(|count, _| count.get()).1,
            ..report
        })
    }

    /// It lacks the numbers of conflicts and of records, which take a node that has just started some time.
    pub(crate) async fn report_without_counts(&self, caller: &Caller) -> SiteReport {
        let fresh = async { (self.unsaved().await, self.fresh().await) };
        let ((unsaved, fresh), contact) = tokio::join!(fresh, self.contact());
        let superseded = self.superseded_alarm().await;
        let (usable, rows) = (fresh.is_ok(), fresh.unwrap_or_else(|_| self.site.view()));
        let (view, log) = (rows.tree(), rows.log());
        let (totals, frozen) = (view.totals(), block_in_place(|| view.frozen()));
        let current_at = self.lag.lock().current_at();
        let space = self.site.content().space().ok();
        let scrub = block_in_place(|| self.site.last_scrub());
        let mut report = SiteReport {
            site: self.identity.credentials.site_name().to_string(),
            primary: fleet::name_of(&view, view.primary()),
            succession: fleet::succession(&view, &log),
            commits_taken_back: log.commits_taken_back(),
            retired: view.retired().into_iter().map(|site| fleet::name_of(&view, site)).collect(),
            committed_csn: log.csn().0,
            // Entries travel ahead of their bytes. A site acknowledges only what it shows.
            complete_csn: if totals.incoming_files == 0 {
                log.csn()
            } else {
                log.acknowledged_by(view.site())
            }
            .0,
            tentative_entries: log.tentative_entries() + view.drafts().len() as u64,
            incoming_bytes: frozen.iter().fold(totals.incoming_bytes, |sum, it| sum.saturating_add(it.bytes)),
            incoming_files: totals.incoming_files + frozen.len() as u64,
            held_changes: totals.held_entries,
            waits_for: block_in_place(|| {
                arrivals::awaited(caller, &view, view.held().take(1).map(|it| it.entry))
            }),
            outgoing_bytes: totals.outgoing_bytes,
            tree_digest: totals.digest.to_string(),
            truncated_csn: log.floor().0,
            reclaiming_waits_for: block_in_place(|| crate::retention::holding_back(&rows)),
            nodes: self.node_reports(),
            usable,
            release: view.release_of(view.site()).map(|release| release.to_string()),
            level: Some(view.level().0),
            next_level: Some(view.common_level().0).filter(|next| *next > view.level().0),
            as_of: current_at.filter(|_| !usable).map(|time| Time::from(time).to_string()),
            unsaved_files: unsaved.iter().filter(|ino| view.stat(**ino).is_ok()).count() as u64,
            locks: block_in_place(|| self.locks_in_the_way(caller, &rows)),
            oldest_unsent: block_in_place(|| log.oldest_unsent()).map(|time| time.to_string()),
            disk_bytes: space.map(|it| it.total_bytes),
            disk_free_bytes: space.map(|it| it.free_bytes),
            last_backup: self.backups.last_good().map(|it| it.to_string()),
            last_scrub: scrub.map(|it| it.at.to_string()),
            last_scrub_bytes: scrub.map(|it| it.bytes),
            last_scrub_damaged: scrub.map(|it| it.damaged),
            damaged_blobs: self.site.content().damaged().len() as u64,
            quotas_nearly_full: block_in_place(|| {
                self.quota_reports(caller, crate::QuotaReport::is_nearly_full)
            }),
            ..SiteReport::default()
        };
        if log.has_lost_authority() {
            let message = "the other sites take this one for the primary, but it has been restored from a backup that lacks the \
               fleet's authority; run `hawser primary take-over --authority FILE` here";
            report.alarms.push(AlarmKind::NoAuthority.because(message));
        }
        report.alarms.extend(superseded);
        self.report_peers(caller, &view, contact, &mut report);
        let alarms = block_in_place(|| self.alarms(caller, &view, &report));
        report.alarms.splice(..0, alarms);
        let fault = block_in_place(|| self.own_fault());
        if fault.is_some() {
            report.as_of = current_at.map(|time| Time::from(time).to_string());
        }
        report.usable &= fault.is_none() && self.site.log().outdated_by().is_none();
        report.alarms.extend(fault);
        report
    }

    pub(crate) fn node_reports(&self) -> Vec<NodeReport> {
        let (behind, has_neighbours) = (self.nodes_behind(), self.site.nodes().len() > 1);
        let node = |node: hawser_site::NodeStatus| NodeReport {
            role: match node.role {
                Role::Follower if behind.contains_key(&node.member.id) => Role::CatchingUp.to_string(),
                Role::Leader if has_neighbours && !self.site.log().serves(node.member.id) => {
                    Role::CatchingUp.to_string()
                }
                role => role.to_string(),
            },
            entries_behind: behind.get(&node.member.id).copied(),
            release: self.site.release_of(node.member.id).map(|release| release.to_string()),
            id: node.member.id.to_string(),
            this_node: node.member.id == self.identity.node,
            address: node.member.address,
        };
        let mut nodes: Vec<_> = self.site.nodes().into_iter().map(node).collect();
        nodes.sort_by(|a, b| a.address.cmp(&b.address));
        nodes
    }

    pub(crate) async fn path_report(&self, caller: &Caller, path: &[Name]) -> Result<PathReport, String> {
        let ((unsaved, silent_nodes), rows) = (self.unsaved_and_silent().await, self.fresh().await?);
        let report = || {
            let view = rows.tree();
            let ino = match caller.resolve(&view, path) {
                Err(error @ PathError::Tree(CallError::NotFound)) => {
                    return unshown::report(caller, &rows, path).ok_or(error);
                }
                found => found?,
            };
            let (item, is_unsaved) = (view.stat(ino)?, unsaved.contains(&ino));
            let is_committed = !is_unsaved && rows.is_committed(ino)?;
            let beneath = self.beneath(caller, &rows, &unsaved, ino);
            let held = arrivals::held_at(&view, |place| {
                place == item.place || beneath.is_some() && view.lies_in(place.parent, item.seen.object)
            });
            let is_complete = silent_nodes.is_empty()
                && beneath.as_ref().map_or(!item.body.is_directory(), |it| it.complete);
            let is_settled = is_committed && !rows.log().has_tentative_attrs(ino)?;
            let state = State::of(&rows, is_committed, is_unsaved);
            let all_committed = all_committed(is_settled, beneath.as_ref().map(|it| it.total), is_complete)
                .filter(|_| state != State::Unknown);
            Ok::<_, PathError>(PathReport {
                path: spell(path),
                state,
                shown: true,
                incoming: view.is_incoming(ino),
                waits_for: arrivals::awaited(caller, &view, held),
                unsaved: is_unsaved,
                unfinished: item.attrs.xattrs.contains_key(UNFINISHED_XATTR)
                    || view.writing(ino).is_some_and(|it| it.is_unasked || it.fate.is_half()),
                locks: self.locks_on(caller, &rows, view.locks_over(item.seen.object)),
                conflict: view.has_conflict(ino),
                damaged: self.is_damaged(caller, &view, path),
                beneath,
                all_committed,
                open_elsewhere: self.open_elsewhere(&rows, ino),
                silent_nodes,
            })
        };
        block_in_place(report).map_err(|error| format!("{}: {error}", spell(path)))
    }

    /// What is at or under `path`, and the versions that are incoming there, as far as the caller could list them.
    pub(crate) async fn incoming_at(
        &self,
        caller: &Caller,
        path: &[Name],
    ) -> Result<(Scope, Vec<(Seen, u64)>), String> {
        let rows = self.fresh().await?;
        let find = || {
            let view = rows.tree();
            let shown = caller.resolve(&view, path).and_then(|ino| Ok(view.stat(ino)?));
            let (dir, name) = match (&shown, path.split_last()) {
                (Ok(item), _) if item.body.is_directory() => (item.ino, None),
                (_, Some((name, parents))) => (caller.resolve(&view, parents)?, Some(name.clone())),
                (_, None) => (Ino::ROOT, None),
            };
            if !caller.may_browse(&view.stat(dir)?.attrs) {
                return Err(PathError::Denied);
            }
            let directories = view.members_of(dir)?.iter().map(|(seen, _)| seen.object).collect();
            let scope = Scope { directories, name };
            let incoming = scope.incoming(&view, |attrs| caller.may_browse(attrs));
            // A new file is not shown until it has arrived.
            if incoming.is_empty() { shown.map(|_| (scope, incoming)) } else { Ok((scope, incoming)) }
        };
        block_in_place(find).map_err(|error| format!("{}: {error}", spell(path)))
    }

    pub(crate) async fn fresh(&self) -> Result<hawser_site::View, String> {
        let confirmed = tokio::time::timeout(MAJORITY_LIMIT, self.site.confirmed()).await;
        confirmed.map_err(|_| {
            format!("{}\nhint: `hawser status` shows how each node stands", self.why_unusable().message)
        })
    }

    /// Why the mount is not usable yet.
    pub(crate) fn why_starting(&self) -> String {
        if let Some(why) = self.wan.why_undelivered() {
            return format!(
                "the site has gone on from a backup, without changes that this node has. It catches up once it has \
                 delivered those, and has yet to ({why})\nhint: do not erase it. If this lasts, `hawser recover` here \
                 makes the site carry on from this node, and `hawser reset` sets its data aside"
            );
        }
        let nodes = self.site.nodes();
        if nodes.iter().any(|node| node.role == Role::Leader) || nodes.len() < 2 {
            return "the node is still starting, or catching up with its site".to_owned();
        }
        let addresses = nodes.into_iter().map(|node| node.member.address).collect::<Vec<_>>().join(", ");
        format!(
            "the node is waiting for the rest of its site ({addresses})\nhint: start them; if some are lost for \
             good, see `hawser recover --help`"
        )
    }
}

pub(crate) fn spell(path: &[Name]) -> String {
    if path.is_empty() {
        ".".to_owned()
    } else {
        path.iter().map(Name::to_string).collect::<Vec<_>>().join("/")
    }
}
