//! Byte strings on a stream, each after its length.

use std::io;

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::violation;

/// Writes one frame, without flushing.
pub(crate) async fn write(stream: &mut (impl AsyncWrite + Unpin), payload: &[u8]) -> io::Result<()> {
    stream.write_u32(payload.len().try_into().map_err(io::Error::other)?).await?;
    stream.write_all(payload).await
}

/// Writes one frame as one TLS record, and flushes.
pub(crate) async fn send(stream: &mut (impl AsyncWrite + Unpin), payload: &[u8]) -> io::Result<()> {
    let mut whole = Vec::new();
    write(&mut whole, payload).await?;
    stream.write_all(&whole).await?;
    stream.flush().await
}

/// Reads one frame, unless it is longer than `limit`.
pub(crate) async fn read(stream: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Bytes> {
    let length = stream.read_u32().await? as usize;
    if length > limit {
        return Err(violation(format!("a frame of {length} bytes is over the limit of {limit}")));
    }
    let mut payload = Vec::with_capacity(length).limit(length);
    while payload.has_remaining_mut() {
        if stream.read_buf(&mut payload).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(payload.into_inner().into())
}
