//! Getting the bytes that a restore brings back.
//!
//! Invariant: old bytes are read from the disk before they get a name. The index would list them even if they had rotted.

use std::time::Duration;

use hawser_content::{Pin, Proof, Scrutiny};
use hawser_model::{Body, Content};
use hawser_site::blocking;
use tokio::time::{Instant, sleep};

use super::Restorer;

/// How long another site is given to send the next of the damaged parts.
const PATIENCE: Duration = Duration::from_secs(10);

const LOOK_EVERY: Duration = Duration::from_millis(200);

const DAMAGED: &str =
    "its bytes are damaged here, and no other node or site has sent sound ones\nhint: see `hawser verify`";

impl Restorer<'_> {
    /// Makes this node hold sound bytes for `body`, until the pin is dropped.
    pub(super) async fn recall(&self, body: &Body) -> Result<Option<Pin>, String> {
        let Some(content) = body.bytes_apart() else { return Ok(None) };
        let pin = self.node.wan.recall(content, self.progress).await.map_err(|error| error.to_string())?;
        self.read_through(content).await.map(|()| Some(pin))
    }

    /// A damaged list of chunks hides those beneath it, so each repair is followed by another reading.
    async fn read_through(&self, content: Content) -> Result<(), String> {
        let (site, mut mended) = (&self.node.site, Vec::new());
        let patience = if self.read(|view| view.members().len() > 1) { PATIENCE } else { Duration::ZERO };
        loop {
            let store = site.content().clone();
            let mut bad = match blocking(move || store.prove(content, Scrutiny::Read)).await {
                Proof::Proven => return Ok(()),
                Proof::Lacks(bad) => bad,
                Proof::Unknown(error) => return Err(format!("its bytes cannot be read: {error}")),
            };
            if bad.is_empty() || bad.iter().any(|blob| mended.contains(blob)) {
                return Err(DAMAGED.into());
            }
            mended.extend_from_slice(&bad);
            let mut deadline = Instant::now() + patience;
            while !bad.is_empty() {
                site.try_hold(content).await;
                let (before, damaged) = (bad.len(), site.content().damaged());
                bad.retain(|blob| damaged.contains(blob));
                if bad.len() < before {
                    deadline = Instant::now() + patience;
                } else if Instant::now() < deadline {
                    sleep(LOOK_EVERY).await;
                } else {
                    return Err(DAMAGED.into());
                }
            }
        }
    }
}
