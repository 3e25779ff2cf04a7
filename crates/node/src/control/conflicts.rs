//! The conversation of `hawser conflicts`, which prints each page as it comes.

use std::io;
use std::time::Duration;

use hawser_model::Name;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;

use super::answer::serving;
use super::{Response, frame};
use crate::access::Caller;
use crate::serve::Starting;

/// A list is of one moment, and the store frees nothing of that moment until the list ends. The command line reads as fast as it can.
const READER_LIMIT: Duration = Duration::from_secs(60);

pub(super) async fn converse(
    mut stream: UnixStream,
    caller: &Caller,
    node: &Starting,
    under: &[Name],
) -> io::Result<()> {
    let list = async { serving(node)?.list_conflicts(caller, under).await };
    let list = match list.await {
        Ok(list) => list,
        Err(why) => return send(&mut stream, Err(why)).await,
    };
    let mut pages = list.pages();
    while let Some(page) = tokio::task::block_in_place(|| pages.next()) {
        send(&mut stream, Ok(Response::Conflicts(page))).await?;
        // The user's other commands get their turns.
        tokio::task::yield_now().await;
    }
    send(&mut stream, Ok(Response::Done)).await
}

async fn send(stream: &mut UnixStream, response: Result<Response, String>) -> io::Result<()> {
    tokio::time::timeout(READER_LIMIT, stream.write_all(&frame(&response))).await?
}
