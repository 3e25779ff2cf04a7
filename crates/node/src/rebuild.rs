//! Makes a site's first node from a backup.
//!
//! The site is founded anew, as after `hawser recover`. So nodes from before that turn up are refused by the fleet, and
//! deliver what they had saved.

use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::time::Duration;

use hawser_backup::{Backup, Watcher};
use hawser_model::codec;
use hawser_net::NodeAddr;
use hawser_site::{CONTENT_DIR, ROWS_DIR};
use serde::{Deserialize, Serialize};

use crate::error::{Error, at};
use crate::home::{Home, Identity};
use crate::neighbours::Surroundings;
use crate::serve::Node;
use crate::setup::{Addresses, successor};

const KNOCK_LIMIT: Duration = Duration::from_secs(3);

/// What a backup has for making a node, besides rows and bytes.
#[derive(Serialize, Deserialize)]
pub struct Rebuild {
    identity: Identity,
    known: Surroundings,
}

impl Node {
    pub(crate) fn estate(&self, rows: &hawser_site::View) -> Vec<u8> {
        let identity = Identity { credentials: self.credentials(), ..self.identity.clone() };
        codec::encode(&Rebuild { identity, known: self.look_around(&rows.tree()) })
    }
}

impl Rebuild {
    /// Refuses while anything answers where the site's nodes were.
    pub fn plan(backup: &Backup) -> Result<Self, Error> {
        let plan: Self = codec::decode(backup.estate())
            .map_err(|error| Error::Refused(format!("the backup seems to be of a later release: {error}")))?;
        let others = plan.known.nodes.iter().map(|node| &node.address);
        if let Some(address) = others.chain([&plan.identity.addresses.advertise]).find(|it| answers(it)) {
            return Err(Error::Refused(format!(
                "{} still answers at {address}, so it needs no rebuilding\nhint: to try a backup, use `hawser backup verify` \
                 or `hawser backup restore`. To replace one node, use `hawser invite`",
                plan.identity.credentials.site_name()
            )));
        }
        Ok(plan)
    }

    /// Fills the empty directory `dir`. The node has the address of the one that was backed up, unless it is given another.
    pub fn carry_out(
        self,
        backup: &Backup,
        dir: &Path,
        addresses: Option<Addresses>,
        watcher: &mut dyn Watcher,
    ) -> Result<(), Error> {
        let (existed, home) = (dir.exists(), Home::create(dir)?);
        let founding = self.known.founding.next(rand::random());
        let mut identity = successor(self.identity, Surroundings { voters: Vec::new(), ..self.known });
        identity.addresses = addresses.unwrap_or(identity.addresses);
        let mut fill = || {
            backup.plant(&dir.join(ROWS_DIR), &dir.join(CONTENT_DIR), watcher)?;
            let me = NodeAddr { id: identity.node, address: identity.addresses.advertise.clone() };
            hawser_site::found_on_backup(dir, &me, founding)
                .map_err(std::io::Error::other)
                .map_err(at(dir))?;
            // The site then looks for the files that the backup lacks, and fetches them.
            home.mark_as_copy()?;
            home.set_identity(&identity)
        };
        fill().inspect_err(|_| home.abandon(existed))
    }
}

pub(crate) fn answers(address: &str) -> bool {
    address
        .to_socket_addrs()
        .into_iter()
        .flatten()
        .any(|it| TcpStream::connect_timeout(&it, KNOCK_LIMIT).is_ok())
}
