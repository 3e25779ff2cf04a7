//! Lookups of `.` and `..`, by which the kernel finds again what an NFS server's file handle names.
//!
//! Invariant: such a lookup gives the very inode that was asked for, or fails. So a workstation goes on reading a drawing
//! that the kernel has dropped from its cache, and one that another site has replaced is stale.

use fuser::{INodeNo, ReplyEntry, Request};
use hawser_tree::Ino;

use super::adapter::Adapter;
use super::calls::Nature::Query;
use super::convert::{attr, caller};
use super::names::introduce;
use super::node_ids::ino;
use super::replies::{GENERATION, TTL};
use crate::Errno;

impl Adapter {
    /// Finds the inode `id`, or its parent.
    pub fn find_by_handle(&self, req: &Request, id: INodeNo, wants_parent: bool, reply: ReplyEntry) {
        let (fs, cache, gate_is_up) = (self.fs.clone(), self.cache.clone(), self.gate_is_up());
        let work = async move {
            gate_is_up.await;
            let rows = fs.0.site.fresh().await;
            let locate = |ino| rows.tree().locate(ino).ok_or(Errno::STALE);
            let wanted = if wants_parent && id != INodeNo::ROOT { locate(ino(id))?.dir } else { ino(id) };
            let at = (wanted != Ino::ROOT).then(|| locate(wanted)).transpose()?;
            let metadata = fs.metadata(wanted).await?;
            cache.up_to_date(wanted).await;
            Ok((at, metadata))
        };
        let (cache, caller) = (self.cache.clone(), caller(req));
        self.run(req, Query, work, reply, move |reply, (at, metadata)| match at {
            Some(at) => {
                introduce(reply, &cache, caller, (INodeNo(at.dir.0), at.name.as_bytes().to_vec()), &metadata)
            }
            None => reply.entry(&TTL, &attr(&metadata), GENERATION),
        })
    }
}
