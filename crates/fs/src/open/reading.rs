//! Reading an open file: its newest saved version, under the writes that are staged on this node.

use bytes::Bytes;
use hawser_file_state::Event;
use hawser_model::Content;
use hawser_site::BytesError;

use crate::error::Cause;
use crate::open::stage::{Piece, Stage};
use crate::sqlite::is_header_for_journal;
use crate::{Errno, FileSystem, HandleId, Result};

/// What `lseek` looks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seek {
    /// `SEEK_DATA`.
    Data,
    /// `SEEK_HOLE`.
    Hole,
}

impl FileSystem {
    /// Up to `len` bytes; fewer only at the end of the file.
    pub async fn read(&self, handle: HandleId, offset: u64, len: usize) -> Result<Bytes> {
        let bytes = self.read_into(false, handle, offset, len).await?;
        if offset == 0 && is_header_for_journal(&bytes) {
            self.0.handles.get(handle).iter().for_each(|it| it.backoff.lock().has_read_header = true);
        }
        Ok(bytes)
    }

    /// Like [`Self::read`], for the kernel's cache.
    pub async fn read_pages(&self, handle: HandleId, offset: u64, len: usize) -> Result<Bytes> {
        let file = self.0.handles.get(handle)?.file.clone();
        let _reading = file.begin_page_read();
        let state = file.state.lock().await;
        let (of, is_index) = (state.pages.twins, state.index.is_some());
        drop(state);
        let bytes = self.read_into(true, handle, offset, len).await?;
        let mapper = (!is_index && self.has_neighbours()).then(|| self.mappers_of(&file).pop()).flatten();
        if let Some(mapper) = &mapper {
            // No call will tell of a store into these pages.
            self.announce_overwrite(file.ino, &mut *file.state.lock().await, mapper.uid).await;
        }
        let mut twins = self.0.twins.lock();
        twins.forget(of, &(offset..offset + len as u64));
        if mapper.is_some() {
            twins.keep(of, offset, &bytes);
        }
        Ok(bytes)
    }

    async fn read_into(
        &self,
        is_for_cache: bool,
        handle: HandleId,
        offset: u64,
        len: usize,
    ) -> Result<Bytes> {
        let (site, handle) = (&self.0.site, self.0.handles.get(handle)?);
        let rows = site.fresh().await;
        self.note_read(&handle, offset..offset.saturating_add(len as u64), is_for_cache).await;
        self.forget_broken_saves(&handle).await;
        loop {
            let mut state = handle.file.state.lock().await;
            if let Some(index) = &state.index {
                return Ok(index.read(offset, len));
            }
            state.observe(site, &rows);
            self.check_lock_for_reading(&handle, &state.item)?;
            state.note(Event::Read(handle.id));
            if is_for_cache {
                let size = state.size();
                state.pages.read(&(offset..offset.saturating_add(len as u64)), size);
            }
            let base = state.base();
            let _pin = site.content().pin(base);
            let read = match &state.unsaved {
                Some(unsaved) => self.read_staged(base, &unsaved.stage, offset, len).await?,
                None if offset >= base.size => Ok(Bytes::new()),
                None => {
                    drop(state);
                    let len = len.min((base.size - offset) as usize);
                    let run = handle.run.lock().note(offset, len);
                    if let Some(bytes) = self.0.read_ahead.read(site.content(), base, offset, len, run).await
                    {
                        return Ok(bytes);
                    }
                    match site.read(base, offset, len).await {
                        Ok(bytes) => return Ok(bytes),
                        failed => {
                            state = handle.file.state.lock().await;
                            failed
                        }
                    }
                }
            };
            if read == Err(BytesError::Lost) {
                if state.has_moved_on(site, base).await {
                    continue;
                }
                site.report_loss(base, offset, len).await;
            }
            return read.map_err(Cause::errno);
        }
    }

    /// The inner error is about the bytes of `base`.
    pub(crate) async fn read_staged(
        &self,
        base: Content,
        stage: &Stage,
        offset: u64,
        len: usize,
    ) -> Result<Result<Bytes, BytesError>> {
        let mut bytes = Vec::with_capacity(len);
        for piece in stage.pieces(base.size, offset..offset.saturating_add(len as u64)) {
            let filled = bytes.len();
            match piece {
                Piece::Base(range) => match self.0.site.read(base, range.start, range.count()).await {
                    Ok(saved) => bytes.extend_from_slice(&saved),
                    failed => return Ok(failed),
                },
                Piece::Staged(range) => {
                    bytes.resize((range.end - offset) as usize, 0);
                    stage.read(base.size, range.start, &mut bytes[filled..]).map_err(Cause::errno)?;
                }
                Piece::Zeros(range) => bytes.resize((range.end - offset) as usize, 0),
            }
        }
        Ok(Ok(bytes.into()))
    }

    /// Finds data or a hole. A file with unsaved writes counts as data throughout, as POSIX allows.
    pub async fn seek(&self, handle: HandleId, offset: u64, seek: Seek) -> Result<u64> {
        let (site, handle) = (&self.0.site, self.0.handles.get(handle)?);
        let rows = site.fresh().await;
        let mut state = handle.file.state.lock().await;
        state.observe(site, &rows);
        let (base, size) = (state.base(), state.size());
        if offset >= size {
            return Err(Errno::NXIO);
        }
        let store = site.content().clone();
        let found = match seek {
            _ if state.unsaved.is_some() || state.index.is_some() || self.may_be_mapped(&handle.file) => None,
            // If the bytes are not on this node, a read will fetch them.
            Seek::Data => hawser_site::blocking(move || store.next_data(base, offset)).await.ok(),
            Seek::Hole => hawser_site::blocking(move || store.next_hole(base, offset)).await.ok(),
        };
        match seek {
            Seek::Data => Some(found.unwrap_or(offset)).filter(|found| *found < size).ok_or(Errno::NXIO),
            Seek::Hole => Ok(found.unwrap_or(size)),
        }
    }
}
