//! What an administrator must be told. The command line, `/health`, `/metrics` and the console all show this one list.

use std::time::Duration;

use hawser_content::{BucketAccess, BucketState};
use hawser_model::Name;
use hawser_site::{Damage, FullDisk};
use hawser_tree::View;
use hawser_wan::Delivered;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::access::Caller;
use crate::home::Home;
use crate::serve::Node;
use crate::status::spell;
use crate::who::Who;
use crate::{SiteReport, size};

const RECORD_DAMAGE_EVERY: Duration = Duration::from_millis(500);

const WRITERS_NAMED: usize = 3;

/// Something that is wrong, for as long as it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alarm {
    /// What scripts go by.
    pub kind: AlarmKind,
    /// What is wrong and what to do, in words. Anybody may read it, so it names no file.
    pub message: String,
    /// The files concerned, as far as they are known and the caller may see them.
    pub paths: Vec<String>,
}

/// `docs/operations.md` lists these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::VariantArray)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum AlarmKind {
    /// Calls on this node's mount wait.
    NoMajority,
    /// Files in the tree cannot be read here.
    DamagedFiles,
    /// Bytes are damaged that no file in the tree needs.
    DamagedHistory,
    /// This node's site log or metadata is damaged.
    DamagedMetadata,
    /// A command has met a bug, and was skipped.
    Poison,
    /// This node's bucket does not answer.
    BucketDown,
    /// This node cannot get the port that `--http` names.
    ConsolePortTaken,
    /// Another site's commit log contradicts this site's.
    Forked,
    /// This site or a peer is older than the log that the other keeps, and has yet to adopt its state.
    OlderThanLog,
    /// This site refuses what a peer sends, or the other way round.
    Refused,
    /// The other sites take this one for the primary, and it has lost the fleet's authority.
    NoAuthority,
    /// The fleet has gone on with other nodes as this site.
    Superseded,
    /// Two copies of another site are running.
    SiteRunsTwice,
    /// This site has been taken out of the fleet.
    Retired,
    /// Another site shows another tree after the same commits.
    TreesDiffer,
    /// Another node of this site shows another tree after the same entries of the site log.
    NodesDiffer,
    /// This node's data directory is a copy, and has not taken its bucket over.
    BucketNotOwned,
    /// The directory beneath this node's mount has files, which are in no tree.
    FilesUnderMount,
    /// Calls on this node's mount wait, while it works off what its site has done meanwhile.
    Behind,
    /// This node's disk is nearly full, and has no history left that it may give up.
    DiskFull,
    /// One user has overwritten or deleted far more than usual.
    Destruction,
    /// The fleet has gone on to a level that not every node of this site knows.
    UnknownLevel,
    /// Another node of this site has not answered for some time.
    NodeDown,
    /// This node's disk fails writes or hangs, so saves on its mount wait or fail.
    DiskFailed,
    /// This node's tree is no longer at its mount point.
    Unmounted,
    /// This node cannot get the port that `--listen` names.
    NotListening,
    /// This node's mount, or the gate that its reads pass, does not answer.
    MountStuck,
}

impl AlarmKind {
    /// Whether `/health` fails for it.
    pub(crate) fn is_unhealthy(self) -> bool {
        !matches!(self, Self::DamagedHistory | Self::OlderThanLog | Self::Destruction)
    }

    pub(crate) fn because(self, message: impl Into<String>) -> Alarm {
        Alarm { kind: self, message: message.into(), paths: Vec::new() }
    }
}

impl Node {
    pub(crate) fn files_under_mount(&self) -> Option<Alarm> {
        let covered = self.covered.get().filter(|covered| covered.has_files())?;
        Some(AlarmKind::FilesUnderMount.because(format!(
            "the mount point {} hides files that were saved while this node was not running, and no site has them. \
             Stop the node, move them elsewhere, start it, and bring them in with `hawser import`",
            covered.path.display()
        )))
    }

    /// What makes this node's mount unusable, however well its site is.
    pub(crate) fn own_fault(&self) -> Option<Alarm> {
        if self.site.log().is_disk_failing() || self.site.content().has_failed() {
            let message = "this node's disk has failed a write, so saves here wait or fail. See to the disk, then restart the node";
            return Some(AlarmKind::DiskFailed.because(message));
        } else if let Some(hang) = self.hang() {
            return Some(hang);
        }
        // A superseded node has unmounted the tree itself, and says so.
        let mountpoint = &self.covered.get().filter(|_| self.site.log().outdated_by().is_none())?.path;
        let found = hawser_fs::locate(mountpoint).ok()?;
        found.is_none_or(|mount| mount.data_dir.to_string_lossy() != self.data.to_string_lossy()).then(|| {
            AlarmKind::Unmounted.because(format!(
                "the tree is no longer mounted at {}. Restart the node",
                mountpoint.display()
            ))
        })
    }

    /// The alarms that go with the rest of `report`.
    pub(crate) fn alarms(&self, caller: &Caller, view: &View, report: &SiteReport) -> Vec<Alarm> {
        let mut alarms = Vec::new();
        if !report.usable {
            alarms.push(self.why_unusable());
        }
        if self.site.is_retired() {
            let message = "this site has been retired, so it takes no changes. Get what it never sent out with \
                           `hawser site rescue`";
            alarms.push(AlarmKind::Retired.because(message));
        }
        alarms.extend(damage_alarms(caller, view, self.site.damage()));
        if let count @ 1.. = self.site.poison().len() {
            let message =
                format!("commands have met a bug in Hawser and were skipped ({count}); see `hawser poison`");
            let stuck =
                view.drafts().into_iter().filter(|draft| draft.is_stuck).flat_map(|draft| draft.objects);
            let paths =
                stuck.flat_map(|object| view.paths_of(object)).filter(|path| may_see(caller, view, path));
            alarms.push(Alarm {
                paths: paths.map(|path| spell(&path)).collect(),
                ..AlarmKind::Poison.because(message)
            });
        }
        if self.site.content().bucket_state() == Some(BucketState::Down) {
            let message = "this node's bucket does not answer, so reads of the files in it may wait";
            alarms.push(AlarmKind::BucketDown.because(message));
        }
        alarms.extend(self.site.full_disk().map(disk_alarm).or_else(|| {
            let message = "this node's disk has no inodes left, or few, so saves will be refused. Remove other programs' files from it";
            self.site.content().lacks_inodes().then(|| AlarmKind::DiskFull.because(message))
        }));
        alarms.extend(self.site.content().bucket_access().and_then(bucket_alarm));
        if let Some(Err(why)) = self.console.as_ref().map(|console| console.address()) {
            alarms.push(AlarmKind::ConsolePortTaken.because(why));
        }
        alarms.extend(self.net.why_not_listening().map(|why| AlarmKind::NotListening.because(why)));
        alarms.extend(self.files_under_mount());
        alarms.extend(self.burst_alarms(caller, view));
        if let differing @ [_, ..] = &self.site.differing_nodes()[..] {
            let nodes = Vec::from_iter(differing.iter().map(|node| node.address.as_str())).join(", ");
            alarms.push(AlarmKind::NodesDiffer.because(format!(
                "this node shows another tree than {nodes}, after the same changes. Copy what differs aside; \
                 then stop the node that differs from most, and run `hawser reset` there"
            )));
        }
        for peer in &report.peers {
            if peer.diverged {
                let message = format!("{} shows another tree after the same commits", peer.site);
                let paths = peer.differing_paths.clone();
                alarms.push(Alarm { paths, ..AlarmKind::TreesDiffer.because(message) });
            }
        }
        alarms.extend(self.down_alarms().into_iter().filter(|_| report.usable));
        alarms
    }

    pub(crate) async fn superseded_alarm(&self) -> Option<Alarm> {
        if !self.site.is_superseded().await {
            return None;
        }
        let saves = match self.wan.delivered().await {
            Delivered::To(site) => format!(
                "Their unsent saves have been delivered to {site}, but for any that are damaged: \
                 get those out with `hawser site rescue`"
            ),
            Delivered::NotYet(why) => format!(
                "DO NOT ERASE THEM: their unsent saves have yet to be delivered ({why}). If that lasts, get the \
                 saves out with `hawser site rescue`"
            ),
        };
        let next = match self.site.log().outdated_by() {
            Some(_) => "This node has unmounted the tree, and stops after the delivery",
            None => "If the others are gone, then run `hawser recover` here",
        };
        Some(AlarmKind::Superseded.because(format!(
            "the fleet has gone on with other nodes as this site, so these take no changes. {saves}. {next}"
        )))
    }

    /// Keeps a list of the damaged blobs on the disk, so that a restart does not silence the alarm.
    pub(crate) async fn remember_damage(&self, home: &Home) {
        let (store, mut written) = (self.site.content().clone(), block_in_place(|| home.damaged()));
        let (checker, earlier) = (store.clone(), written.clone());
        hawser_site::blocking(move || earlier.into_iter().for_each(|blob| checker.check_again(blob))).await;
        loop {
            let mut damaged = store.damaged();
            damaged.sort();
            if damaged != written && block_in_place(|| home.set_damaged(&damaged)).is_ok() {
                written = damaged;
            }
            tokio::time::sleep(RECORD_DAMAGE_EVERY).await;
        }
    }

    /// Whether the file at `path` is known to be damaged, or a file beneath it that the caller could list.
    pub(crate) fn is_damaged(&self, caller: &Caller, view: &View, path: &[Name]) -> bool {
        let Ok(item) = caller.resolve(view, path).and_then(|ino| Ok(view.stat(ino)?)) else { return false };
        let store = self.site.content();
        match item.body.bytes_apart() {
            _ if store.damaged().is_empty() => false,
            Some(content) => store.has_damage_in(content).unwrap_or(true),
            None => {
                let top = view.path(item.ino).unwrap_or_default();
                self.site.damaged_paths().any(|file| file.starts_with(&top) && may_see(caller, view, &file))
            }
        }
    }
}

fn disk_alarm(FullDisk { writers, protected_bytes }: FullDisk) -> Alarm {
    let name =
        |uid| Who::default().user(uid).map_or(format!("uid {uid}"), |name| format!("{name}, uid {uid}"));
    let writers = writers.into_iter().take(WRITERS_NAMED);
    let writers = Vec::from_iter(writers.map(|(uid, bytes)| format!("{} ({})", name(uid), size(bytes))));
    let mut message = "this node's disk is full, or nearly".to_owned();
    if !writers.is_empty() {
        message += &format!(". Most saved in the last week: {}", writers.join("; "));
    }
    if protected_bytes > 0 {
        let kept = size(protected_bytes);
        message += &format!(". {kept} of recent history are protected; see `hawser retention --release`");
    }
    AlarmKind::DiskFull.because(message)
}

fn bucket_alarm(access: BucketAccess) -> Option<Alarm> {
    let limit = match access {
        BucketAccess::Owner => return None,
        BucketAccess::AddOnly => "frees no room in its bucket",
        BucketAccess::ReadOnly => "only reads its bucket, and new content stays on its disk",
    };
    Some(AlarmKind::BucketNotOwned.because(format!(
        "this node's data has been copied, moved, restored or upgraded, so it {limit}. Once no other copy of this node will \
         run again, run `hawser node take-bucket` here"
    )))
}

fn damage_alarms(caller: &Caller, view: &View, damage: Damage) -> Vec<Alarm> {
    let metadata = |what| format!("this node's metadata is damaged ({what}); see `hawser verify`");
    let mut alarms =
        Vec::from_iter(damage.metadata.iter().map(|what| AlarmKind::DamagedMetadata.because(metadata(what))));
    if damage.is_searching || !damage.paths.is_empty() {
        let message = "files are damaged here, and will be repaired when a site that has them can be reached; \
                       see `hawser verify`";
        let paths = damage.paths.iter().filter(|path| may_see(caller, view, path)).map(|path| spell(path));
        alarms.push(Alarm { paths: paths.collect(), ..AlarmKind::DamagedFiles.because(message) });
    } else if damage.blobs > 0 {
        let message = "old versions are damaged here, but no file in the tree is; check this node's disk";
        alarms.push(AlarmKind::DamagedHistory.because(message));
    }
    alarms
}

pub(crate) fn may_see(caller: &Caller, view: &View, path: &[Name]) -> bool {
    let dir = path.split_last().and_then(|(_, parents)| caller.resolve(view, parents).ok());
    dir.is_some_and(|dir| caller.may_list(view, dir))
}
