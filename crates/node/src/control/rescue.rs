//! Sends the command line a tar stream of all that is only at this site.
//!
//! It has each directory on the way to a file, with its permissions, so what was private stays so when it is imported.
//! A file that is being rewritten is in it as it would be after a crash at that moment.
//! Deletes and moves, which no archive can hold, are named instead.

use std::collections::HashSet;
use std::io;
use std::ops::Range;

use hawser_import::{TAR_BLOCK_BYTES, tar_header};
use hawser_model::{Body, Name, Special};
use hawser_site::{Site, View};
use hawser_tree::{Item, UNFINISHED_XATTR};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::task::block_in_place;

use super::answer::{ADMINISTRATORS_ONLY, READ_BYTES, text};
use super::{Response, frame, serving};
use crate::access::Caller;
use crate::serve::Starting;
use crate::unsent::Purpose;

pub(super) async fn converse(mut stream: UnixStream, caller: &Caller, node: &Starting) -> io::Result<()> {
    let outcome = send_archive(&mut stream, caller, node).await;
    stream.write_all(&frame(&outcome.map(Response::Paths))).await
}

/// Returns the files that were left out, because they are damaged.
async fn send_archive(
    stream: &mut UnixStream,
    caller: &Caller,
    node: &Starting,
) -> Result<Vec<Vec<Name>>, String> {
    if !caller.is_administrator() {
        return Err(ADMINISTRATORS_ONLY.to_owned());
    }
    let (node, mut sent) = (serving(node)?, HashSet::new());
    let unsent = node.unsent(Purpose::Rescue).await?;
    let (rows, rearrangements) = (&unsent.rows, block_in_place(|| unsent.rearrangements()));
    let mut archive = Archive { stream, site: &node.site, rows, damaged: Vec::new() };
    let paths = unsent.paths.iter().chain(rearrangements.iter().flat_map(|it| &it.directory));
    let with_ancestors = paths.flat_map(|path| (1..=path.len()).map(|length| &path[..length]));
    for path in with_ancestors.filter(|path| sent.insert(*path)).collect::<Vec<_>>() {
        let item = block_in_place(|| Ok(rows.tree().stat(caller.resolve(&rows.tree(), path)?)?));
        let item: Item = item.map_err(|_: crate::access::PathError| {
            "the tree changed meanwhile\nhint: have people stop working, and run this again".to_owned()
        })?;
        let (whole, copies) =
            block_in_place(|| rows.tree().if_broken_off(&item)).unwrap_or((Some(item), Vec::new()));
        match whole {
            Some(whole) => archive.add(path, whole).await?,
            None => archive.remark(path, "it has had no whole version yet", false).await?,
        }
        for (name, copy) in copies {
            let path = [&path[..path.len() - 1], &[name]].concat();
            archive.remark(&path, "a program has not finished this", false).await?;
            archive.add(&path, copy).await?;
        }
    }
    for change in &rearrangements {
        archive
            .remark(&change.path, &format!("{}, which an import will not repeat", change.what), false)
            .await?;
    }
    archive.write(vec![0; 2 * TAR_BLOCK_BYTES]).await.map(|()| archive.damaged)
}

struct Archive<'a> {
    stream: &'a mut UnixStream,
    site: &'a Site,
    rows: &'a View,
    damaged: Vec<Vec<Name>>,
}

impl Archive<'_> {
    async fn add(&mut self, path: &[Name], item: Item) -> Result<(), String> {
        let withheld = block_in_place(|| self.rows.tree().withheld_version(&item));
        let Item { body, mtime, mut attrs, place, .. } = item;
        // Nothing withholds the imported file.
        if let Some(version) = withheld {
            attrs = block_in_place(|| self.rows.tree().attrs_for_reuse(&version, attrs, place.parent));
        }
        if body == Body::Special(Special::Socket) {
            return self.remark(path, "it is a socket, which no archive can hold", true).await;
        }
        let Some(stretches) = stretches_of(self.site, &body).await else {
            self.damaged.push(path.to_vec());
            return Ok(());
        };
        if attrs.xattrs.contains_key(UNFINISHED_XATTR) {
            self.remark(path, "it was still growing, and may lack its end", false).await?;
        }
        self.write(tar_header(path, &body, &stretches, mtime, &attrs).map_err(text)?).await?;
        let Some(content) = body.bytes_apart() else { return Ok(()) };
        let mut offset = 0;
        for stretch in stretches {
            offset = stretch.start;
            while offset < stretch.end {
                let bytes = self.site.read(content, offset, READ_BYTES).await.map_err(text)?;
                offset += bytes.len() as u64;
                self.write(bytes.into()).await?;
            }
        }
        self.write(vec![0; (offset.next_multiple_of(TAR_BLOCK_BYTES as u64) - offset) as usize]).await
    }

    async fn remark(&mut self, path: &[Name], what: &str, is_left_out: bool) -> Result<(), String> {
        self.send(Response::Remark { path: path.to_vec(), what: what.to_owned(), is_left_out }).await
    }

    async fn write(&mut self, bytes: Vec<u8>) -> Result<(), String> {
        self.send(Response::Bytes(bytes, 0)).await
    }

    async fn send(&mut self, response: Response) -> Result<(), String> {
        self.stream.write_all(&frame(&Ok::<_, String>(response))).await.map_err(text)
    }
}

/// Reads a file through, and says where it is not all zeros. `None` if it is damaged: once its header has been sent,
/// it can no longer be left out.
async fn stretches_of(site: &Site, body: &Body) -> Option<Vec<Range<u64>>> {
    let (mut stretches, mut offset) = (Vec::<Range<u64>>::new(), 0);
    while let Some(content) = body.bytes_apart().filter(|content| offset < content.size) {
        let bytes = site.read(content, offset, READ_BYTES).await.ok()?;
        let end = offset + bytes.len() as u64;
        if bytes.iter().any(|byte| *byte != 0) {
            let start = stretches.pop_if(|last| last.end == offset).map_or(offset, |last| last.start);
            stretches.push(start..end);
        }
        offset = end;
    }
    Some(stretches)
}
