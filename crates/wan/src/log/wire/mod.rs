//! The log's messages as they cross a link.
//!
//! A batch is split into [`columns`] of like fields, each coded against what the link has carried
//! before, and the columns go through one [`compress`]ed stream. Both ends keep state, so a message
//! can be read only after all those before it.

mod columns;
pub(crate) mod compress;
pub(crate) mod elastic;
mod read;
mod recent;
#[cfg(test)]
mod tests;
mod write;

use std::io;
use std::time::Instant;

use bytes::Bytes;
use hawser_model::codec::{self, DecodeError};
use hawser_replica::{Batch, MAX_MESSAGE_BYTES, Message};

use compress::Unpacker;
use elastic::Elastic;
use recent::Recent;

/// Starts a batch in columns. Any other message is an ordinary record, which starts with its label.
const COLUMNS: u8 = 0x80 | codec::LABEL;

/// Comes before a message, if the sender has forgotten which versions the link has carried.
const FORGET: u8 = 0;

/// In the byte that says what follows the signature of a run.
const SALVAGED: u8 = 1;
const ENDORSED: u8 = 2;

/// The sending end of one link's log lane.
pub struct Encoder {
    packer: Elastic,
    /// The other end has yet to hear that versions were forgotten.
    has_forgotten: bool,
    recent: Recent,
}

/// The receiving end of one link's log lane.
pub struct Decoder {
    unpacker: Unpacker,
    recent: Recent,
}

impl Encoder {
    /// For a new link.
    pub fn new() -> io::Result<Self> {
        Ok(Self { packer: Elastic::default(), has_forgotten: false, recent: Recent::default() })
    }

    /// The bytes for the next message.
    pub fn encode(&mut self, message: &Message) -> io::Result<Bytes> {
        self.shrink_if_calm()?;
        let mut parts = match message {
            // Columns have no place for added fields. One that most batches set needs a column of its own.
            Message::Batch(batch) if fits_columns(batch) => {
                write::batch(batch, &mut self.recent).into_parts(COLUMNS)
            }
            other => vec![codec::encode(other)],
        };
        if std::mem::take(&mut self.has_forgotten) {
            parts[0].insert(0, FORGET);
        }
        self.packer.pack(Instant::now(), &parts)
    }

    /// Whether it holds the memory that a backlog needs.
    pub(crate) fn is_large(&self) -> bool {
        self.packer.is_large()
    }

    /// Gives that back, if the backlog is over.
    pub(crate) fn shrink_if_calm(&mut self) -> io::Result<()> {
        self.packer.shrink_if_calm(Instant::now())?;
        if !self.is_large() && self.recent.has_many_versions() {
            self.recent.forget_versions();
            self.has_forgotten = true;
        }
        Ok(())
    }
}

impl Decoder {
    /// For a new link.
    pub fn new() -> io::Result<Self> {
        Ok(Self { unpacker: Unpacker::new()?, recent: Recent::default() })
    }

    /// The next message. After an error the link is of no further use.
    pub fn decode(&mut self, packed: &[u8]) -> Result<Message, DecodeError> {
        let bytes = self.unpacker.unpack(packed, MAX_MESSAGE_BYTES).map_err(malformed)?;
        let bytes =
            bytes.strip_prefix(&[FORGET]).inspect(|_| self.recent.forget_versions()).unwrap_or(&bytes);
        match bytes.split_first() {
            Some((&COLUMNS, columns)) => {
                let batch = read::batch(columns, &mut self.recent)?;
                // It goes into the site log in its plain form, which can be far longer than its columns.
                if codec::encode(&batch).len() > MAX_MESSAGE_BYTES {
                    return Err(malformed("the batch is too large"));
                }
                Ok(Message::Batch(batch))
            }
            _ => codec::decode(bytes),
        }
    }
}

fn fits_columns(batch: &Batch) -> bool {
    let runs = Vec::from_iter(batch.tentative.iter().map(|run| (&run.entries, &run.salvage)));
    !codec::has_added_fields(&(&batch.commits, runs))
}

fn malformed(reason: impl ToString) -> DecodeError {
    DecodeError::Malformed(reason.to_string())
}
