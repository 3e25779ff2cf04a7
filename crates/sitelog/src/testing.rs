//! Makes the logs of earlier releases, for tests of an upgrade.

use std::path::Path;
use std::{fs, io};

use bytes::Bytes;
use openraft::EntryPayload;

use crate::types::{Batch, Entry, OldEntry, OldPayload, Payload, Tag};
use crate::wal::{self, Found, Record, Writer};

/// Turns the log of a stopped node into one of commands. `commands_of` gets those back from an outcome.
pub fn rewrite_as_commands(dir: &Path, commands_of: impl Fn(&[u8]) -> Vec<Bytes>) -> io::Result<()> {
    let Found::Sound(log, _) = wal::read(dir)? else { return Err(io::ErrorKind::InvalidData.into()) };
    let mut records = vec![Record::Reset(log.head.purged)];
    records.extend(log.head.vote.map(Record::Vote));
    for Entry { log_id, payload } in log.entries.into_values() {
        let payload = match payload {
            EntryPayload::Blank => OldPayload::Blank,
            EntryPayload::Membership(membership) => OldPayload::Membership(membership),
            EntryPayload::Normal(Payload::Executed(executed)) => {
                let (Tag { node, run, serial, handling, .. }, era) = (executed.tag, executed.era);
                let (commands, nonce) = (commands_of(&executed.last_part), era.map_or(0, |era| era.nonce));
                let cold_from = era.is_some_and(|era| era.cold).then_some(log_id.index);
                OldPayload::Commands(Batch {
                    node,
                    run,
                    serial,
                    handling,
                    commands,
                    nonce,
                    elapsed_ms: 0,
                    cold_from,
                })
            }
            EntryPayload::Normal(_) => return Err(io::ErrorKind::Unsupported.into()),
        };
        records.push(Record::AppendOld(OldEntry { log_id, payload }));
    }
    let is_trusted = crate::trust::is_marked(dir)?;
    fs::remove_dir_all(dir)?;
    Writer::create(dir, &records)?;
    if is_trusted { crate::trust::mark(dir) } else { Ok(()) }
}
