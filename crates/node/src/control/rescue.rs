//! Sends the command line a tar stream of all that is only at this site.
//!
//! It has each directory on the way to a file, with its permissions, so what was private stays so when it is imported.

use std::collections::HashSet;
use std::io;

use hawser_import::{TAR_BLOCK_BYTES, tar_header};
use hawser_model::{Content, Name};
use hawser_site::Site;
use hawser_tree::Item;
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
    let mut send = async |bytes: Vec<u8>| {
        stream.write_all(&frame(&Ok::<_, String>(Response::Bytes(bytes, 0)))).await.map_err(text)
    };
    let (node, mut sent, mut damaged) = (serving(node)?, HashSet::new(), Vec::new());
    let (unsent, rows) = node.unsent(Purpose::Rescue).await?;
    let with_ancestors = unsent.iter().flat_map(|path| (1..=path.len()).map(|length| &path[..length]));
    for path in with_ancestors.filter(|path| sent.insert(*path)).collect::<Vec<_>>() {
        let item = block_in_place(|| Ok(rows.tree().stat(caller.resolve(&rows.tree(), path)?)?));
        let item: Item = item.map_err(|_: crate::access::PathError| {
            "the tree changed meanwhile\nhint: have people stop working, and run this again".to_owned()
        })?;
        let withheld = block_in_place(|| rows.tree().withheld_version(&item));
        let Item { body, mtime, mut attrs, place, .. } = item;
        // Nothing withholds the imported file.
        if let Some(version) = withheld {
            attrs = block_in_place(|| rows.tree().attrs_for_reuse(&version, attrs, place.parent));
        }
        if let Some(content) = body.bytes_apart()
            && !is_readable(&node.site, content).await
        {
            damaged.push(path.to_vec());
            continue;
        }
        send(tar_header(path, &body, mtime, &attrs).map_err(text)?).await?;
        let Some(content) = body.bytes_apart() else { continue };
        let mut offset = 0;
        while offset < content.size {
            let bytes = node.site.read(content, offset, READ_BYTES).await.map_err(text)?;
            offset += bytes.len() as u64;
            send(bytes.into()).await?;
        }
        send(vec![0; (offset.next_multiple_of(TAR_BLOCK_BYTES as u64) - offset) as usize]).await?;
    }
    send(vec![0; 2 * TAR_BLOCK_BYTES]).await.map(|()| damaged)
}

/// Reads a file through. Once its header has been sent, it can no longer be left out.
async fn is_readable(site: &Site, content: Content) -> bool {
    let mut offset = 0;
    while offset < content.size {
        let Ok(bytes) = site.read(content, offset, READ_BYTES).await else { return false };
        offset += bytes.len() as u64;
    }
    true
}
