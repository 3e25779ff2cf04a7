//! A client's handle, and the descriptors that Samba has on the mount for it. One for a stream, or only for deleting, has none.
//!
//! Invariant: its [share mode](super::share_modes) is claimed before Samba can change the file, and until it has closed that.
//! A delete that waits for the file's last handle is claimed for as long.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use hawser_tree::Ino;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, RwLock};

use super::appends::Outlook;
use super::departures::Word;
use super::resumptions::Attempt;
use super::rewrites::SharedStreams;
use super::share_modes::ShareMode;
use super::wire::{Machine, Wish};
use crate::locks::claims::{Claim, Use};
use crate::locks::lost::Program;
use crate::{Access, Caller, FileSystem, HandleId, Result};

/// One handle of a client's.
pub(crate) struct ClientOpen {
    pub(super) by: Program,
    pub(super) machine: Machine,
    pub(super) wish: Wish,
    claim: Mutex<Option<(Ino, ShareMode, Claim)>>,
    pub(super) descriptors: Mutex<Vec<HandleId>>,
    presence: Mutex<Option<Presence>>,
    /// The file whose streams it may change.
    pub(super) streams: OnceLock<(Ino, SharedStreams)>,
}

/// For each file that this node's clients have open: how often, and the claim of a delete that waits for them.
pub(crate) type OpenCounts = Arc<Mutex<HashMap<Ino, (usize, Option<Claim>)>>>;

/// One handle's part in the [`OpenCounts`] of a file.
struct Presence(OpenCounts, Ino);

impl Presence {
    fn new(counts: &OpenCounts, file: Ino) -> Self {
        counts.lock().entry(file).or_default().0 += 1;
        Self(counts.clone(), file)
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        let mut counts = self.0.lock();
        if let Some((count, claim)) = counts.remove(&self.1).filter(|(count, _)| *count > 1) {
            counts.insert(self.1, (count - 1, claim));
        }
    }
}

/// What the node keeps for one of Samba's descriptors, beside what it keeps for any program's.
pub(crate) struct Descriptor {
    pub(super) open: Arc<ClientOpen>,
    pub(super) word: OnceCell<Word>,
    pub(super) attempt: Mutex<Attempt>,
    pub(super) outlook: Option<Mutex<Outlook>>,
    /// Shared by its edits, so that a flush does not end the note of one that it has missed.
    pub(super) editing: RwLock<()>,
}

impl ClientOpen {
    pub(super) fn new(by: Program, machine: Machine, wish: Wish) -> Arc<Self> {
        let (claim, descriptors, presence, streams) = Default::default();
        Arc::new(Self { by, machine, wish, claim, descriptors, presence, streams })
    }

    /// Such an open goes on with no earlier save.
    pub(super) fn wants_empty_file(&self) -> bool {
        self.wish.overwrites || self.wish.must_create
    }

    pub(super) fn give_up_claim(&self) {
        self.claim.lock().take();
        self.presence.lock().take();
    }

    fn claimed(&self, file: Ino) -> Option<ShareMode> {
        self.claim.lock().as_ref().filter(|(claimed, ..)| *claimed == file).map(|(_, mode, _)| *mode)
    }
}

impl FileSystem {
    /// Fails if another node's client is in the way. There is no `file` yet if Samba is to make one.
    pub(super) async fn allow_open(&self, open: &ClientOpen, file: Option<Ino>) -> Result<()> {
        self.announce_samba().await;
        let Some(file) = file else { return Ok(()) };
        self.claim_mode(open, file, self.mode_of(&open.wish, file)).await
    }

    /// Samba has opened `file`, with that `access`.
    pub(super) async fn confirm_open(&self, open: &Arc<ClientOpen>, file: Ino, access: u32) -> Result<()> {
        let mode = self.mode_of(&Wish { access, ..open.wish.clone() }, file);
        self.claim_mode(open, file, mode.when_open()).await?;
        *open.presence.lock() = Some(Presence::new(&self.0.samba_clients.open_counts, file));
        if open.wish.stream_name().is_some() {
            if mode.changes() {
                self.note_stream_as_opened(open, file).await;
            }
            // Each write to a new stream is a save. So a file that Samba has made for it must be finished by then.
            let descriptors = open.descriptors.lock().clone();
            for made in descriptors.into_iter().filter_map(|id| self.0.handles.get(id).ok()) {
                if made.may_have_written() {
                    self.sync(made.id).await?;
                }
            }
        }
        Ok(())
    }

    /// Samba will delete the file of `open` at its last close. Until then no other node's client may save what would go with it.
    pub(super) fn claim_pending_delete(&self, open: &ClientOpen) {
        if let (Some(Presence(counts, file)), None) = (&*open.presence.lock(), open.wish.stream_name()) {
            let claim = self.0.claims.record(*file, Use::Share(ShareMode::REMOVAL), open.by);
            counts.lock().entry(*file).and_modify(|(_, pending)| *pending = Some(claim));
        }
    }

    fn mode_of(&self, wish: &Wish, file: Ino) -> ShareMode {
        ShareMode::of(wish, self.0.site.view().stat(file).is_ok_and(|it| it.body.is_directory()))
    }

    async fn claim_mode(&self, open: &ClientOpen, file: Ino, mode: ShareMode) -> Result<()> {
        let claim = match open.claimed(file) {
            Some(claimed) if claimed == mode => return Ok(()),
            _ if !mode.counts() => None,
            Some(claimed) if claimed.covers(mode) => {
                Some(self.0.claims.record(file, Use::Share(mode), open.by))
            }
            _ => Some(self.claim(file, Use::Share(mode), open.by).await?),
        };
        *open.claim.lock() = claim.map(|claim| (file, mode, claim));
        Ok(())
    }

    /// Call it before `file` is opened. Another node may have put that under the name since Samba asked.
    pub(crate) async fn admit_samba_to(&self, caller: Caller, file: Ino, access: Access) -> Result<()> {
        match self.samba_open(caller, access.write || access.truncate)? {
            Some(open) if open.claimed(file).is_none() => self.allow_open(&open, Some(file)).await,
            _ => Ok(()),
        }
    }

    /// Call it before anything is made.
    pub(crate) fn admit_samba_as_maker(&self, caller: Caller) -> Result<()> {
        self.samba_open(caller, true).map(drop)
    }

    /// Whether the open that `caller` is in would also make the file, or overwrite it. `None` unless it is Samba.
    pub(crate) fn samba_may_create(&self, caller: Caller) -> Option<bool> {
        Some(self.samba_client(caller)?.opening()?.wish.may_create)
    }

    /// Ties the new handle `id` to the client's, if `caller` is Samba. A file that has just been made is claimed here, before another node can ask.
    pub(crate) fn samba_descriptor(
        &self,
        caller: Caller,
        id: HandleId,
        (file, size): (Ino, u64),
        access: Access,
    ) -> Option<Descriptor> {
        let open = self.samba_client(caller)?.opening()?;
        let mode = ShareMode::of(&open.wish, false);
        if open.claimed(file).is_none() && mode.counts() {
            *open.claim.lock() = Some((file, mode, self.0.claims.record(file, Use::Share(mode), open.by)));
        }
        open.descriptors.lock().push(id);
        Some(Descriptor {
            open,
            word: OnceCell::new(),
            attempt: Mutex::default(),
            outlook: Outlook::new(access, size).map(Mutex::new),
            editing: RwLock::default(),
        })
    }
}
