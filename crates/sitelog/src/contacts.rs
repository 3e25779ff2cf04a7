//! Two small files beside the log, for the cases in which the log cannot speak for itself.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use hawser_model::codec;

use crate::group::Member;
use crate::node::{Node, member};
use crate::wal::sync_dir;

const PERIOD: Duration = Duration::from_millis(200);

const MEMBERS: &str = "members";
const OUTDATED: &str = "outdated";

/// Whom to ask if the log and the state machine are both lost. A mere hint, so errors mean nobody.
pub(crate) fn read(dir: &Path) -> Vec<Member> {
    let bytes = fs::read(dir.join(MEMBERS)).unwrap_or_default();
    let sound = bytes.split_first_chunk().filter(|(hash, body)| blake3::hash(body) == **hash);
    sound.and_then(|(_, body)| codec::decode(body).ok()).unwrap_or_default()
}

/// Keeps the hint up to date. Never returns.
pub(crate) async fn remember(node: Arc<Node>) {
    let mut remembered = read(&node.config.dir);
    loop {
        let known: Vec<Member> = node.machine.progress.borrow().members.roster.nodes().map(member).collect();
        if !known.is_empty() && known != remembered {
            let (dir, members) = (node.config.dir.clone(), known.clone());
            if let Ok(Ok(())) = tokio::task::spawn_blocking(move || write(&dir, &members)).await {
                remembered = known;
            }
        }
        tokio::time::sleep(PERIOD).await;
    }
}

fn write(dir: &Path, members: &[Member]) -> io::Result<()> {
    let (body, draft) = (codec::encode(members), dir.join("members.next"));
    fs::write(&draft, [blake3::hash(&body).as_bytes(), &body[..]].concat())?;
    fs::File::open(&draft)?.sync_all()?;
    fs::rename(draft, dir.join(MEMBERS))
}

/// Bars a log that has gone its own way from ever mixing with the site's.
pub(crate) fn mark_outdated(dir: &Path) -> io::Result<()> {
    fs::write(dir.join(OUTDATED), [])?;
    sync_dir(dir)
}

pub(crate) fn is_outdated(dir: &Path) -> bool {
    dir.join(OUTDATED).exists()
}
