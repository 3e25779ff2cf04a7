//! One replica on a real store, driven directly.

use anyhow::{Result, bail};
use ed25519_dalek::SigningKey;
use hawser_model::{FleetChange, FleetId, Genesis, Member, NameRules, SiteKey};
use hawser_replica::{Command, Log, Reply, execute};
use hawser_store::{Snapshot, Store};
use hawser_tree::storage::{Changes, Txn};
use hawser_tree::{Call, Item};

/// Commands are committed in groups, as a busy site's log does.
const GROUP: usize = 500;

pub struct Replica {
    pub member: Member,
    pub key: SigningKey,
    store: Store,
    pending: Changes,
    ungrouped: usize,
    _dir: tempfile::TempDir,
}

impl Replica {
    /// The primary, and an office and a vessel that it has admitted.
    pub fn fleet() -> Result<[Self; 3]> {
        let [mut shore, mut office, mut vessel] =
            [Self::new("shore", 1)?, Self::new("office", 3)?, Self::new("vessel", 2)?];
        let genesis = Genesis {
            fleet: FleetId([0; 16]),
            names: NameRules::Exact,
            primary: shore.member.clone(),
            root_owner: (0, 0),
        };
        for replica in [&mut shore, &mut office, &mut vessel] {
            replica.run(&Command::Start {
                genesis: genesis.clone(),
                site: replica.member.clone(),
                nonce: rand::random(),
            })?;
            replica.commit()?;
        }
        for site in [&office, &vessel] {
            shore.run(&Command::Fleet(FleetChange::Admit(site.member.clone())))?;
        }
        Ok([shore, office, vessel])
    }

    fn new(name: &str, secret: u8) -> Result<Self> {
        let (key, dir) = (SigningKey::from_bytes(&[secret; 32]), tempfile::tempdir()?);
        let public = SiteKey(key.verifying_key().to_bytes());
        let member = Member { id: public.site_id(), name: name.parse()?, key: public, addresses: Vec::new() };
        Ok(Self {
            member,
            key,
            store: Store::open(dir.path())?,
            pending: Changes::default(),
            ungrouped: 0,
            _dir: dir,
        })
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
