//! One replica on a real store, driven directly.

use std::path::Path;

use anyhow::{Result, bail};
use ed25519_dalek::SigningKey;
use hawser_model::{FleetChange, FleetId, Genesis, Member, NameRules, SiteKey};
use hawser_replica::{Command, Log, Reply, execute};
use hawser_store::{Snapshot, Store};
use hawser_tree::storage::{Changes, Txn};
use hawser_tree::{Call, Item, View};

/// Commands are committed in groups, as a busy site's log does.
const GROUP: usize = 500;

pub struct Replica {
    store: Store,
    pending: Changes,
    ungrouped: usize,
    _dir: Option<tempfile::TempDir>,
}

impl Replica {
    /// The primary, and an office and a vessel that it has admitted.
    pub fn fleet() -> Result<[Self; 3]> {
        let genesis = Genesis {
            fleet: FleetId([0; 16]),
            names: NameRules::Exact,
            primary: member("shore")?,
            root_owner: (0, 0),
            tag_format: None,
            level: hawser_model::Release::THIS.highest,
        };
        let start = |name| {
            let dir = tempfile::tempdir()?;
            let mut replica = Self::open(dir.path())?;
            replica.run(&Command::Start {
                genesis: genesis.clone(),
                site: member(name)?,
                nonce: rand::random(),
                tenure: None,
            })?;
            replica.commit()?;
            anyhow::Ok(Self { _dir: Some(dir), ..replica })
        };
        let mut shore = start("shore")?;
        for name in ["office", "vessel"] {
            shore.run(&Command::Fleet(FleetChange::Admit(member(name)?)))?;
        }
        Ok([shore, start("office")?, start("vessel")?])
    }

    /// The store of a site's only node, which is stopped.
    pub fn open(dir: &Path) -> Result<Self> {
        Ok(Self { store: Store::open(dir)?, pending: Changes::default(), ungrouped: 0, _dir: None })
    }

    pub fn member(&self) -> Member {
        let view = View::new(self.rows());
        view.member(view.site()).expect("a site knows itself")
    }

    pub fn run(&mut self, command: &Command) -> Result<Reply> {
        let mut txn = Txn::resume(self.store.snapshot(), std::mem::take(&mut self.pending));
        let executed = execute(&txn, std::time::SystemTime::now().into(), command);
        txn.absorb(executed.changes);
        self.pending = txn.into_changes();
        self.ungrouped += 1;
        if self.ungrouped == GROUP {
            self.commit()?;
            self.run(&Command::Tick { elapsed_ms: 500 })?;
        }
        Ok(executed.reply?)
    }

    pub fn call(&mut self, call: Call) -> Result<Item> {
        match self.run(&Command::Call { uid: 1000, call })? {
            Reply::Item(item) => Ok(item),
            _ => bail!("the call returned nothing"),
        }
    }

    pub fn commit(&mut self) -> Result<()> {
        self.ungrouped = 0;
        Ok(self.store.commit(std::mem::take(&mut self.pending), &[])?)
    }

    /// Seals all drafts, and commits.
    pub fn rest(&mut self) -> Result<()> {
        self.run(&Command::Seal)?;
        self.commit()
    }

    /// As of the last commit.
    pub fn rows(&self) -> &Snapshot {
        self.store.snapshot()
    }

    pub fn log(&self) -> Log<'_> {
        Log::new(self.rows())
    }
}

/// The key of a site of [`Replica::fleet`].
pub fn key(name: &str) -> SigningKey {
    SigningKey::from_bytes(&[name.as_bytes()[0]; 32])
}

fn member(name: &str) -> Result<Member> {
    let key = SiteKey(key(name).verifying_key().to_bytes());
    Ok(Member { id: key.site_id(), name: name.parse()?, key, addresses: Vec::new() })
}
