//! Reads the tree as it was, for one caller.
//!
//! Invariant: a node whose past nobody looks at does no work for it, and keeps nothing.

use std::sync::Arc;

use hawser_model::{Kind, Name, Time};
use hawser_past::{Former, Index, Then};
use hawser_site::{Position, Site, View};
use hawser_tree::Reader;
use tokio::sync::{OwnedRwLockReadGuard, RwLock};

use super::all_groups;
use super::inodes::Exhibit;
use crate::error::Cause;
use crate::file_system::now;
use crate::{Caller, Errno, Result};

pub(super) struct Past {
    pub site: Site,
    /// With the position that it is up to date with.
    index: Arc<RwLock<(Option<Position>, Index)>>,
}

/// `2027-01-04_10.30.00Z`. Windows allows no colon, and would take Samba's usual `@GMT-` names for requests of its own.
fn name_of(second: i64) -> String {
    Time::from_parts(second, 0).to_string().replace('T', "_").replace(':', ".")
}

fn second_named(name: &[u8]) -> Option<i64> {
    let name = str::from_utf8(name).ok()?;
    let time = Time::from(humantime::parse_rfc3339(&name.replace('_', "T").replace('.', ":")).ok()?);
    Some(time.parts().0).filter(|second| name_of(*second) == name)
}

impl Past {
    pub fn new(site: Site) -> Self {
        Self { site, index: Arc::default() }
    }

    /// The times that are listed. Any other can be looked up too.
    pub async fn times(&self, caller: Caller) -> Vec<(Vec<u8>, Kind)> {
        let Visit { rows, index, .. } = self.begin(0).await;
        let times = index.1.times(&rows.tree(), now(), caller.uid);
        times.into_iter().map(|second| (name_of(second).into(), Kind::Directory)).collect()
    }

    pub async fn root(&self, caller: Caller, name: &[u8]) -> Result<Exhibit> {
        let second = second_named(name).ok_or(Errno::NOENT)?;
        let root = self.visit(second).await?.look(caller, |then, _| then.root());
        Ok(Exhibit::Former(second, root.ok_or(Errno::NOENT)?.into()))
    }

    pub async fn lookup(&self, caller: Caller, second: i64, dir: &Former, name: &[u8]) -> Result<Exhibit> {
        let name = Name::new(name).map_err(Cause::errno)?;
        let found =
            self.visit(second).await?.look(caller, |then, reader| match then.may_search(dir, reader) {
                true => then.lookup(dir, &name).ok_or(Errno::NOENT),
                false => Err(Errno::ACCESS),
            });
        Ok(Exhibit::Former(second, found?.into()))
    }

    pub async fn check_reading(&self, caller: Caller, second: i64, former: &Former) -> Result<()> {
        let may_read = self.visit(second).await?.look(caller, |then, reader| then.may_read(former, reader));
        may_read.then_some(()).ok_or(Errno::ACCESS)
    }

    /// The caller's right to that has been checked.
    pub async fn list(&self, caller: Caller, second: i64, dir: &Former) -> Result<Vec<(Vec<u8>, Kind)>> {
        let (visit, dir) = (self.visit(second).await?, dir.clone());
        let entry = |it: Former| (it.place.name.as_bytes().to_vec(), it.version.body.kind());
        let list = move || visit.look(caller, |then, _| then.list(&dir).into_iter().map(entry).collect());
        Ok(hawser_site::blocking(list).await)
    }

    /// Refuses a time that the history does not reach, or no longer does.
    async fn visit(&self, second: i64) -> Result<Visit> {
        let (visit, now) = (self.begin(second).await, now());
        let is_reached = visit.index.1.reaches(&visit.rows.tree(), now, second);
        is_reached.then_some(visit).ok_or(Errno::NOENT)
    }

    async fn begin(&self, second: i64) -> Visit {
        let rows = self.site.fresh().await;
        let mut index = self.index.clone().read_owned().await;
        if index.0 < Some(rows.position()) {
            drop(index);
            let (mut stale, rows) = (self.index.clone().write_owned().await, self.site.view());
            index = hawser_site::blocking(move || {
                stale.1.update(&rows.log(), &rows.tree(), now());
                stale.0 = Some(rows.position());
                stale.downgrade()
            })
            .await;
        }
        Visit { rows, index, second }
    }
}

/// What it takes to look at one second.
struct Visit {
    rows: View,
    index: OwnedRwLockReadGuard<(Option<Position>, Index)>,
    second: i64,
}

impl Visit {
    fn look<T>(self, caller: Caller, look: impl FnOnce(&Then, Reader) -> T) -> T {
        let Self { rows, index, second } = self;
        let then = Then { view: &rows.tree(), log: &rows.log(), index: &index.1, second };
        look(&then, Reader { uid: caller.uid, groups: &all_groups(caller) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_second_has_one_name_and_nothing_else_is_a_time() {
        let name = *b"2027-01-04_10.33.25Z";
        assert_eq!(second_named(&name), Some(1_799_058_805));
        for (at, byte) in (0..name.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut changed = name;
            changed[at] = byte;
            assert_eq!(second_named(&changed) == second_named(&name), changed == name);
            assert_eq!(second_named(&changed[..at]), None);
        }
    }
}
