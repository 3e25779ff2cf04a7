//! What a node knows of the backups that are made from it: when the last good one was, which disks they have gone to, and
//! which places are being written now.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use hawser_model::Time;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

use crate::home;

const FILE: &str = "backups-made";

/// What a backup tells the node.
#[derive(Serialize, Deserialize)]
pub enum BackupNews {
    /// It is about to write.
    Begun {
        /// Where its disk is mounted, unless it goes to a bucket.
        mount_point: Option<PathBuf>,
        /// Mount points that the administrator says are no longer in use.
        given_up: Vec<PathBuf>,
    },
    /// It has ended, lacks nothing, and shows this moment.
    Whole(Time),
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct BackupRecord {
    last_good: Option<Time>,
    mount_points: BTreeSet<PathBuf>,
}

pub(crate) struct Backups {
    data: PathBuf,
    record: Mutex<BackupRecord>,
    /// By the place's address.
    turns: Mutex<HashMap<String, Weak<AsyncMutex<()>>>>,
}

impl Backups {
    /// A damaged record does not keep a node from starting.
    pub fn open(data: &Path) -> Self {
        let record = home::read(data.join(FILE))
            .inspect_err(|error| tracing::warn!(%error, "forgetting earlier backups"));
        Self {
            data: data.into(),
            record: Mutex::new(record.ok().flatten().unwrap_or_default()),
            turns: Mutex::default(),
        }
    }

    pub fn last_good(&self) -> Option<Time> {
        self.record.lock().last_good
    }

    pub fn mount_points(&self) -> Vec<PathBuf> {
        self.record.lock().mount_points.iter().cloned().collect()
    }

    /// Lets one backup at a time write to `place`. `None` if another does, and the caller will not wait.
    pub async fn take_turn(&self, place: String, waits: bool) -> Option<OwnedMutexGuard<()>> {
        let turn = {
            let mut turns = self.turns.lock();
            turns.retain(|_, turn| turn.strong_count() > 0);
            let turn = turns.get(&place).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert(place, Arc::downgrade(&turn));
            turn
        };
        if waits { Some(turn.lock_owned().await) } else { turn.try_lock_owned().ok() }
    }

    /// A node whose disk is full needs its backup most, so this cannot fail. The record is then kept in memory.
    pub fn note(&self, news: BackupNews) {
        let mut record = self.record.lock();
        match news {
            BackupNews::Begun { mount_point, given_up } => {
                record.mount_points.retain(|point| !given_up.contains(point));
                record.mount_points.extend(mount_point);
            }
            BackupNews::Whole(moment) => record.last_good = Some(moment),
        }
        if let Err(error) = home::write(&self.data, FILE, &*record) {
            tracing::warn!(%error, "cannot record a backup");
        }
    }
}
