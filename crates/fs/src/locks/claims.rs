//! Uses of a file that exclude each other, across the nodes of a site.
//!
//! Whoever runs or writes a file, or opens it for a Samba client, holds a [`Claim`]. Of two that [conflict](Use::is_kept_out_by),
//! the later fails with `ETXTBSY`, which Samba passes on as a sharing violation.
//!
//! Each side first records its claim and then looks for the other's, so at least one of them sees the conflict. A claim is recorded
//! in its node's memory, which costs no round. The rare side pays, with a [`Family::Running`] lock in the site's table:
//!
//! - A program that starts locks its file, which later writers see, and asks the other nodes for earlier ones.
//! - A node that serves Samba locks the root, once. Only while several nodes have done so do they ask each other.
//!
//! So while `cp` has `solver` open on one node, starting it on another locks it, hears of that claim, unlocks it and fails.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hawser_model::{Level, NodeId};
use hawser_site::{Family, Fence, Lock, Mode, Site, View};
use hawser_tree::{At, Ino};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle as Runtime;
use tokio::time::Instant;

use crate::locks::lost::Program;
use crate::samba::share_modes::ShareMode;
use crate::{Access, Caller, Errno, FileSystem, Result};

/// The kernel tells of a handle's end only after its program has gone on.
const LAST_RELEASE_WITHIN: Duration = Duration::from_secs(1);
/// By then the site has given up a silent node, unless only this one cannot reach it.
const GIVEN_UP_WITHIN: Duration = Duration::from_secs(30);
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// The byte that is locked from when a program, or Samba, is about to start.
const ANNOUNCED: u64 = 0;
/// The byte that a program also locks if it starts without an answer from some node.
const UNANSWERED: u64 = 1;

/// Asks the site's other nodes [how they use a file](FileSystem::uses_of). Those that do not answer are left out.
pub type AskForUses =
    Box<dyn Fn(Ino) -> Pin<Box<dyn Future<Output = HashMap<NodeId, Vec<Use>>> + Send>> + Send + Sync>;

/// What a file is claimed for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Use {
    /// It is a program that runs.
    Run,
    /// It is open for writing.
    Write,
    /// A client of Samba's has it open. Only this much is said of that below [`Level::SAMBA_MODULE`].
    SambaRead,
    /// Likewise, for writing.
    SambaWrite,
    /// Likewise, for deleting.
    SambaRemove,
    /// Not in use. It keeps its place in the format.
    NfsWrite,
    /// A client of Samba's has it open like this.
    Share(ShareMode),
}

impl Use {
    pub(crate) fn of(access: Access) -> Option<Self> {
        if access.execute {
            Some(Self::Run)
        } else {
            (access.write || access.truncate).then_some(Self::Write)
        }
    }

    /// Samba applies share modes among its own clients.
    fn is_kept_out_by(self, held: Self, on_another_node: bool) -> bool {
        match (self, held) {
            (Self::Run, Self::Write | Self::SambaWrite) | (Self::Write, Self::Run) => true,
            (Self::Share(wanted), Self::Share(held)) => on_another_node && wanted.excludes(held),
            (Self::Share(wanted), Self::SambaRead | Self::SambaWrite | Self::SambaRemove) => {
                wanted.changes() && !wanted.is_on_directory()
            }
            _ => false,
        }
    }

    /// As a node is told of it that may not know share modes.
    fn at(self, level: Level) -> Self {
        match self {
            Self::Share(_) if level < Level::SAMBA_MODULE => Self::SambaRead,
            _ => self,
        }
    }
}

/// This node's claims.
#[derive(Default)]
pub(crate) struct Claims {
    table: Arc<Mutex<Table>>,
    has_served_samba: AtomicBool,
    /// Whether every node has heard of this one's latest lock on the root. Held while that is taken.
    is_samba_announced: tokio::sync::Mutex<bool>,
}

#[derive(Default)]
struct Table {
    held: HashMap<Ino, HashMap<u64, (Use, Program)>>,
    /// Those that other nodes may have overlooked, because this node was given up.
    lost: HashMap<u64, (Program, Ino)>,
    /// Those that are lost whenever it is given up.
    fenced: HashMap<u64, (Fence, (Program, Ino))>,
    last_id: u64,
}

/// Keeps conflicting uses of a file out until it is dropped.
pub struct Claim {
    table: Arc<Mutex<Table>>,
    file: Ino,
    id: u64,
    /// Set if it may have a lock in the site's table, with `id` as the owner.
    locked_at: Option<(Site, Runtime)>,
}

impl Claims {
    /// Records a claim without looking for others, as a file that has just been made has none.
    pub fn record(&self, file: Ino, wanted: Use, by: Program) -> Claim {
        let claim = self.next(file);
        self.table.lock().held.entry(file).or_default().insert(claim.id, (wanted, by));
        claim
    }

    /// `by` counts as having [lost a lock](super::lost) as soon as this node is past `fence`.
    pub fn record_under(&self, fence: Fence, file: Ino, by: Program) -> Claim {
        let claim = self.next(file);
        self.table.lock().fenced.insert(claim.id, (fence, (by, file)));
        claim
    }

    fn next(&self, file: Ino) -> Claim {
        let mut table = self.table.lock();
        table.last_id += 1;
        Claim { table: self.table.clone(), file, id: table.last_id, locked_at: None }
    }

    /// Each once.
    pub fn uses_of(&self, file: Ino) -> Vec<Use> {
        let mut uses = Vec::new();
        for (held, _) in self.table.lock().held.get(&file).into_iter().flat_map(HashMap::values) {
            if !uses.contains(held) {
                uses.push(*held);
            }
        }
        uses
    }

    fn lose_sambas_writers(&self) {
        let Table { held, lost, .. } = &mut *self.table.lock();
        for (file, claims) in held {
            let writers =
                claims.iter().filter(|(_, (held, _))| matches!(held, Use::Share(mode) if mode.writes()));
            lost.extend(writers.map(|(id, (_, by))| (*id, (*by, *file))));
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let (file, id, mut table) = (self.file, self.id, self.table.lock());
        table.lost.remove(&id);
        table.fenced.remove(&id);
        if table.held.get_mut(&file).is_some_and(|all| all.remove(&id).is_some() && all.is_empty()) {
            table.held.remove(&file);
        }
        if let Some((site, runtime)) = self.locked_at.take() {
            runtime
                .spawn(async move { site.unlock(file, Family::Running, id, ANNOUNCED..=UNANSWERED).await });
        }
    }
}

/// Why a claim was not granted.
enum Obstacle {
    Conflict,
    /// A node that serves Samba has not answered, or this one has just been given up.
    Silence,
}

impl FileSystem {
    /// Says how to reach the other nodes' claims.
    pub fn ask_for_uses_by(&self, ask: AskForUses) {
        self.0.ask_for_uses.get_or_init(|| ask);
    }

    /// What programs on this node have claimed `file` for.
    pub async fn uses_of(&self, file: Ino) -> Vec<Use> {
        // The site has a new file's name before its maker has recorded a claim.
        let may_be_new = |rows: View| rows.stat(file).is_err() || rows.tree().is_being_written(file);
        if self.0.claims.uses_of(file).is_empty() && may_be_new(self.0.site.view()) {
            drop(self.0.creating.write().await);
        }
        let rows = self.0.site.view();
        let merged = rows.tree().numbers_of(file).into_iter().filter(|other| *other != file);
        let uses = merged.chain([file]).flat_map(|number| self.0.claims.uses_of(number));
        uses.map(|held| held.at(rows.tree().level())).collect()
    }

    /// The files that are open for writing on this node.
    pub fn open_for_writing(&self) -> Vec<Ino> {
        let (table, writes) = (self.0.claims.table.lock(), |(held, _): &(Use, _)| *held == Use::Write);
        table.held.iter().filter(|(_, claims)| claims.values().any(writes)).map(|(file, _)| *file).collect()
    }

    /// For a save that the node makes itself. `None` if the file is being run.
    pub async fn claim_for_writing(&self, file: Ino) -> Option<Claim> {
        self.claim(file, Use::Write, Program::node(0)).await.ok()
    }

    /// Call it before whatever is `at` a name leaves that. The handle that has asked for a delete may have been closed long ago.
    pub(crate) async fn claim_for_removal(
        &self,
        caller: Caller,
        at: &At,
        mode: ShareMode,
    ) -> Result<Option<Claim>> {
        let item = self.is_samba(caller).then(|| self.0.site.view().lookup(at.dir, &at.name).ok());
        let Some(file) = item.flatten().filter(|item| !item.body.is_directory()) else { return Ok(None) };
        self.claim(file.ino, Use::Share(mode), caller.into()).await.map(Some)
    }

    /// Likewise for both names of a rename.
    pub(crate) async fn claim_for_rename(
        &self,
        caller: Caller,
        from: &At,
        to: &At,
    ) -> Result<[Option<Claim>; 2]> {
        let moved = self.claim_for_removal(caller, from, ShareMode::REMOVAL).await?;
        let respells =
            from.dir == to.dir && self.0.site.view().tree().genesis().names.same(&from.name, &to.name);
        Ok([
            moved,
            if respells { None } else { self.claim_for_removal(caller, to, ShareMode::REPLACEMENT).await? },
        ])
    }

    /// Fails with `ETXTBSY` if a conflicting claim outlasts the wait for its release.
    pub(crate) async fn claim(&self, file: Ino, wanted: Use, by: Program) -> Result<Claim> {
        let (mut first_refusal, mut pause) = (None, FIRST_PAUSE);
        loop {
            let tried_at = Instant::now();
            let patience = match self.try_claim(file, wanted, by).await {
                Ok(claim) => return Ok(claim),
                Err(Obstacle::Conflict) => LAST_RELEASE_WITHIN,
                Err(Obstacle::Silence) => GIVEN_UP_WITHIN,
            };
            if tried_at > *first_refusal.get_or_insert_with(Instant::now) + patience {
                return Err(Errno::TXTBSY);
            }
            if let Some(open) = self.0.files.get(file) {
                drop(open.releasing.write().await);
            }
            // At random, since two that see each other both withdraw.
            tokio::time::sleep(pause.mul_f64(0.5 + rand::random::<f64>())).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    async fn try_claim(&self, file: Ino, wanted: Use, by: Program) -> Result<Claim, Obstacle> {
        let site = &self.0.site;
        if let Use::Share(_) = wanted {
            self.announce_samba().await;
        }
        let mut claim = self.0.claims.record(file, wanted, by);
        if self.0.claims.uses_of(file).into_iter().any(|held| wanted.is_kept_out_by(held, false)) {
            return Err(Obstacle::Conflict);
        }
        claim.locked_at = (wanted == Use::Run).then(|| (site.clone(), Runtime::current()));
        if !self.has_neighbours() {
            return Ok(claim);
        }
        if wanted == Use::Run {
            self.announce(running(file, claim.id, by.uid, ANNOUNCED)).await;
            // No call may depend on a minority. A writer on a silent node is stopped at its save instead.
            if self.ask_others(file, wanted).await?.len() + 1 < site.nodes().len() {
                self.announce(running(file, claim.id, by.uid, UNANSWERED)).await;
            }
            return Ok(claim);
        }
        site.fresh().await;
        if wanted.is_kept_out_by(Use::Run, true) && site.is_locked_elsewhere(file, Family::Running) {
            return Err(Obstacle::Conflict);
        }
        if let Use::Share(mode) = wanted
            && self.is_samba_served_elsewhere()
        {
            let answered = self.ask_others(file, wanted).await?;
            let mut silent = site.view().nodes_holding(Ino::ROOT, Family::Running);
            silent.retain(|node| !answered.contains(node));
            // A reader harms nobody, and does not wait for a silent node to be given up.
            if mode.changes() && silent != [site.node()] {
                return Err(Obstacle::Silence);
            }
        }
        Ok(claim)
    }

    /// Call it when the site has given this node up, and so has released the locks of the programs that run here.
    /// A writer that has opened one meanwhile is stopped at its save.
    pub(crate) async fn lock_running_programs_again(&self) {
        let (site, table, mut locks) = (&self.0.site, &self.0.claims.table, Vec::new());
        for (file, claims) in &table.lock().held {
            let runs = claims.iter().filter(|(_, (held, _))| *held == Use::Run && self.has_neighbours());
            locks.extend(runs.map(|(id, (_, by))| running(*file, *id, by.uid, ANNOUNCED)));
        }
        for lock @ Lock { file, owner, .. } in locks {
            let _ = site.try_lock(Lock { range: ANNOUNCED..=UNANSWERED, ..lock }).await;
            let has_ended = table.lock().held.get(&file).is_none_or(|claims| !claims.contains_key(&owner));
            if has_ended {
                site.unlock(file, Family::Running, owner, ANNOUNCED..=UNANSWERED).await;
            }
        }
    }

    /// Returns the nodes that have answered.
    async fn ask_others(&self, file: Ino, wanted: Use) -> Result<Vec<NodeId>, Obstacle> {
        let Some(ask) = self.0.ask_for_uses.get() else { return Ok(Vec::new()) };
        let answers = ask(file).await;
        match answers.values().flatten().any(|held| wanted.is_kept_out_by(*held, true)) {
            true => Err(Obstacle::Conflict),
            false => Ok(answers.into_keys().collect()),
        }
    }

    /// Once this returns, every fresh view on any node has the lock.
    async fn announce(&self, lock: Lock) {
        // It is only ever shared, so nothing is in its way.
        let _ = self.0.site.try_lock(lock).await;
        self.0.site.settle().await;
    }

    /// Call it before a claim is recorded, so that other nodes' Samba servers ask this node.
    pub(crate) async fn announce_samba(&self) {
        let mut is_announced = self.0.claims.is_samba_announced.lock().await;
        *is_announced &= self.is_known_to_serve_samba();
        if !*is_announced {
            // Both before and after, since the new lock hides that the old one was lost.
            let lose_writers =
                || self.is_samba_served_elsewhere().then(|| self.0.claims.lose_sambas_writers());
            lose_writers();
            self.announce(running(Ino::ROOT, 0, 0, ANNOUNCED)).await;
            lose_writers();
            self.0.claims.has_served_samba.store(true, Ordering::Relaxed);
            *is_announced = true;
        }
    }

    /// The programs that take a file for theirs alone, and may be wrong. Each has [lost a lock](super::lost).
    pub(crate) fn lost_claims(&self) -> Vec<(Program, Ino)> {
        let claims = &self.0.claims;
        if claims.has_served_samba.load(Ordering::Relaxed)
            && !self.is_known_to_serve_samba()
            && self.is_samba_served_elsewhere()
        {
            claims.lose_sambas_writers();
        }
        let table = claims.table.lock();
        let passed = table.fenced.values().filter(|(fence, _)| *fence != self.0.site.fence());
        passed.map(|(_, holder)| holder).chain(table.lost.values()).copied().collect()
    }

    /// Call it before a save. It fails if the file was started elsewhere while this node did not answer.
    pub(crate) async fn check_not_started(&self, file: Ino, mode: u16) -> Result<()> {
        if mode & 0o111 == 0 || !self.has_neighbours() {
            return Ok(());
        }
        self.0.site.fresh().await;
        let unanswered = Lock { mode: Mode::Exclusive, ..running(file, 0, 0, UNANSWERED) };
        if self.0.site.seems_free(&unanswered) { Ok(()) } else { Err(Errno::TXTBSY) }
    }

    fn is_known_to_serve_samba(&self) -> bool {
        self.0.site.view().nodes_holding(Ino::ROOT, Family::Running).contains(&self.0.site.node())
    }

    fn is_samba_served_elsewhere(&self) -> bool {
        self.0.site.is_locked_elsewhere(Ino::ROOT, Family::Running)
    }
}

fn running(file: Ino, owner: u64, uid: u32, byte: u64) -> Lock {
    Lock {
        file,
        place: None,
        family: Family::Running,
        owner,
        pid: 0,
        uid,
        range: byte..=byte,
        mode: Mode::Shared,
    }
}
