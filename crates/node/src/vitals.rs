//! Whether this node's disk and mount answer now. A hang gives no error, and nothing else notices it on a node that is alone.
//!
//! Each has a thread that tries it every few seconds, in a way that costs the device nothing. `/ready` has them try it in earnest,
//! and waits for that. A thread that hangs is not replaced, so any number of questions cost two threads.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use hawser_fs::Gate;
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::oneshot;

use crate::serve::Node;
use crate::{Alarm, AlarmKind};

const TRY_EVERY: Duration = Duration::from_secs(2);

/// What has not answered for so long hangs. A busy disk can take several seconds.
const HANGS_AFTER: Duration = Duration::from_secs(15);

/// How long `/ready` waits for an answer.
const READY_WITHIN: Duration = Duration::from_secs(10);

/// How many questions may wait for one try.
const MAX_WAITING: usize = 1024;

/// The probes of a node that is mounted.
pub(crate) struct Vitals {
    disk: Probe,
    mount: Probe,
}

struct Probe {
    questions: mpsc::SyncSender<oneshot::Sender<bool>>,
    /// When the try that is under way began.
    began: Arc<Mutex<Option<Instant>>>,
}

impl Probe {
    /// `works` is told whether somebody is waiting for it.
    fn start(name: &str, works: impl Fn(bool) -> bool + Send + 'static) -> io::Result<Self> {
        let ((questions, asked), began) = (mpsc::sync_channel(MAX_WAITING), Arc::<Mutex<_>>::default());
        let probe = Self { questions, began: began.clone() };
        std::thread::Builder::new().name(name.into()).spawn(move || {
            loop {
                let first = match asked.recv_timeout(TRY_EVERY) {
                    Err(RecvTimeoutError::Disconnected) => return,
                    first => first.ok(),
                };
                let askers = Vec::from_iter(first.into_iter().chain(asked.try_iter()));
                *began.lock() = Some(Instant::now());
                let outcome = works(!askers.is_empty());
                *began.lock() = None;
                askers.into_iter().for_each(|asker| _ = asker.send(outcome));
            }
        })?;
        Ok(probe)
    }

    fn hangs(&self) -> bool {
        self.began.lock().is_some_and(|began| began.elapsed() > HANGS_AFTER)
    }

    /// Whether a try that begins after this call succeeds in time.
    async fn works_now(&self) -> bool {
        let (asker, answer) = oneshot::channel();
        self.questions.try_send(asker).is_ok()
            && tokio::time::timeout(READY_WITHIN, answer).await == Ok(Ok(true))
    }
}

impl Vitals {
    pub(crate) fn start(data: &Path, gate: Weak<Gate>) -> io::Result<Self> {
        let dir = data.join("content");
        Ok(Self {
            disk: Probe::start("probe-disk", move |is_asked| takes_a_write(&dir, is_asked))?,
            mount: Probe::start("probe-mount", move |is_asked| {
                gate.upgrade().is_some_and(|it| it.answers(is_asked))
            })?,
        })
    }
}

/// Neither way needs room, or leaves anything behind.
fn takes_a_write(dir: &Path, must_reach_device: bool) -> bool {
    let written = match must_reach_device {
        true => {
            File::open(dir).and_then(|dir| dir.set_modified(SystemTime::now()).and_then(|()| dir.sync_all()))
        }
        // The kernel waits for the right to write before it finds that there is nothing to remove.
        false => fs::remove_dir(dir.join("no such directory")),
    };
    // Other errors, such as a lack of descriptors, say nothing of the disk.
    !written.is_err_and(|error| matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::ROFS)))
}

impl Node {
    /// The alarm for a disk or a mount that has kept a caller waiting for too long.
    pub(crate) fn hang(&self) -> Option<Alarm> {
        let vitals = self.vitals.get()?;
        // A flush syncs a pack and its directory.
        let waited = (self.site.content().flushing_for() / 2).max(self.site.log().disk_wait());
        if vitals.disk.hangs() || waited > HANGS_AFTER {
            Some(
                AlarmKind::DiskFailed
                    .because("this node's disk does not answer, so saves here wait. See to the disk"),
            )
        } else {
            vitals.mount.hangs().then(|| {
                AlarmKind::MountStuck.because(
                    "this node's mount, or its second process, `hawser gate`, does not answer. Resume that, or restart the node",
                )
            })
        }
    }

    /// Tries the disk and the mount, and says which does not work.
    pub(crate) async fn try_vitals(&self) -> Result<(), AlarmKind> {
        let vitals = self.vitals.get().ok_or(AlarmKind::Unmounted)?;
        match tokio::join!(vitals.disk.works_now(), vitals.mount.works_now()) {
            (false, _) => Err(AlarmKind::DiskFailed),
            (_, false) => Err(AlarmKind::MountStuck),
            _ => Ok(()),
        }
    }
}
