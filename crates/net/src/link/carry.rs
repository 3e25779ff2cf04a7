//! Carries a link's lanes over two TCP connections.
//!
//! Content has one to itself, so that a packet lost from a large file never holds up a small message.
//! The other lanes share the second in fragments, most urgent first. A frame is a tag byte, a 16-bit
//! length and a payload.

use std::array;
use std::io;
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, mpsc};

use super::pulse::Pulse;
use super::{LANES, Lane, MAX_MESSAGE_BYTES};
use crate::{Stream, violation};

/// Fits one TLS record.
const FRAGMENT_BYTES: usize = 16_000;
/// What a lane may have sent and not yet had read: several times what the longest, fastest link holds.
const WINDOW_BYTES: usize = 8 << 20;
/// Signals that wait to be written. A ping that finds no room is not needed.
const QUEUED_SIGNALS: usize = 8;
const LOG: usize = 2;
const BULK: usize = 3;

/// One of a link's two connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Half {
    Urgent,
    Bulk,
}

pub(super) enum Frame {
    Fragment {
        lane: usize,
        last: bool,
        bytes: Bytes,
    },
    /// That much of the lane's window has been read.
    Credit {
        lane: usize,
        bytes: u32,
    },
    Ping,
    Pong,
}

impl Frame {
    fn expects_answer(&self) -> bool {
        matches!(self, Self::Fragment { .. } | Self::Ping)
    }

    fn encode(&self) -> Vec<u8> {
        let frame = |kind: u8, lane: usize, payload: &[u8]| {
            [&[kind << 2 | lane as u8][..], &(payload.len() as u16).to_be_bytes(), payload].concat()
        };
        match self {
            Self::Fragment { lane, last, bytes } => frame(u8::from(*last), *lane, bytes),
            Self::Credit { lane, bytes } => frame(2, *lane, &bytes.to_be_bytes()),
            Self::Ping => frame(3, 0, &[]),
            Self::Pong => frame(4, 0, &[]),
        }
    }

    async fn read(reader: &mut ReadHalf<Stream>) -> io::Result<Self> {
        let tag = reader.read_u8().await?;
        let mut payload = vec![0; reader.read_u16().await?.into()];
        reader.read_exact(&mut payload).await?;
        let lane = usize::from(tag & 3);
        match (tag >> 2, payload.as_slice()) {
            (kind @ (0 | 1), _) => Ok(Self::Fragment { lane, last: kind == 1, bytes: payload.into() }),
            (2, &[a, b, c, d]) => Ok(Self::Credit { lane, bytes: u32::from_be_bytes([a, b, c, d]) }),
            (3, []) => Ok(Self::Ping),
            (4, []) => Ok(Self::Pong),
            _ => Err(violation("a frame of no known kind")),
        }
    }
}

/// What a message takes of the window. The cap lets a message larger than the window through.
fn charge(message: &Bytes) -> u32 {
    (message.len() + 64).min(WINDOW_BYTES / 2) as u32
}

/// The state that one link's tasks share.
pub(super) struct Carrier {
    pub(super) pulse: Mutex<Pulse>,
    signals: mpsc::Sender<Frame>,
    may_send: [Semaphore; LANES],
    may_receive: [Semaphore; LANES],
    /// Held while a log message is going out. Content, on the other connection, gives way to it.
    right_of_way: tokio::sync::Mutex<()>,
}

impl Carrier {
    /// Also returns the queue of signals, to be given to [`Self::run`].
    pub(super) fn new() -> (Self, mpsc::Receiver<Frame>) {
        let (signals, queued) = mpsc::channel(QUEUED_SIGNALS);
        let windows = || array::from_fn(|_| Semaphore::new(WINDOW_BYTES));
        let (pulse, right_of_way) = (Pulse::new(Instant::now()).into(), Default::default());
        (Self { pulse, signals, may_send: windows(), may_receive: windows(), right_of_way }, queued)
    }

    pub(super) fn ping(&self, now: Instant) {
        self.pulse.lock().expect(now);
        let _ = self.signals.try_send(Frame::Ping);
    }

    pub(super) fn pong(&self) {
        let _ = self.signals.try_send(Frame::Pong);
    }

    /// Runs until a connection breaks, the peer misbehaves or a lane is dropped.
    pub(super) async fn run(
        &self,
        [urgent, bulk]: [Stream; 2],
        lanes: [Lane; LANES],
        signals: mpsc::Receiver<Frame>,
    ) -> io::Result<()> {
        let ((urgent_reader, urgent_writer), (bulk_reader, bulk_writer)) =
            (tokio::io::split(urgent), tokio::io::split(bulk));
        let [control, wants, log, content] = array::from_fn(|_| mpsc::channel(1));
        let fragments = [control.0, wants.0, log.0, content.0];
        // Bounded by `may_receive`.
        let [a, b, c, d] = array::from_fn(|_| mpsc::unbounded_channel());
        let inboxes = [a.0, b.0, c.0, d.0];
        let [lane_a, lane_b, lane_c, lane_d] = lanes;
        tokio::try_join!(
            self.read(urgent_reader, Half::Urgent, &inboxes),
            self.read(bulk_reader, Half::Bulk, &inboxes),
            self.write(urgent_writer, [signals, control.1, wants.1, log.1]),
            self.write(bulk_writer, [content.1]),
            self.lane(0, lane_a, &fragments[0], a.1),
            self.lane(1, lane_b, &fragments[1], b.1),
            self.lane(LOG, lane_c, &fragments[LOG], c.1),
            self.lane(BULK, lane_d, &fragments[BULK], d.1),
        )
        .map(drop)
    }

    /// Cuts the lane's outgoing messages into fragments, and hands over its incoming ones.
    async fn lane(
        &self,
        lane: usize,
        Lane { tx: deliver, rx: mut outbox }: Lane,
        fragments: &mpsc::Sender<Frame>,
        mut inbox: mpsc::UnboundedReceiver<Bytes>,
    ) -> io::Result<()> {
        let send = async {
            while let Ok(mut message) = outbox.recv().await {
                self.may_send[lane].acquire_many(charge(&message)).await.map_err(closed)?.forget();
                let _right_of_way = if lane == LOG { Some(self.right_of_way.lock().await) } else { None };
                loop {
                    if lane == BULK {
                        drop(self.right_of_way.lock().await);
                    }
                    let bytes = message.split_to(message.len().min(FRAGMENT_BYTES));
                    let last = message.is_empty();
                    fragments.send(Frame::Fragment { lane, last, bytes }).await.map_err(closed)?;
                    if last {
                        break;
                    }
                }
            }
            Err::<(), _>(closed(()))
        };
        let receive = async {
            let mut read = 0;
            while let Some(message) = inbox.recv().await {
                read += charge(&message);
                deliver.send(message).await.map_err(closed)?;
                if read as usize >= WINDOW_BYTES / 8 {
                    self.may_receive[lane].add_permits(read as usize);
                    let credit = Frame::Credit { lane, bytes: std::mem::take(&mut read) };
                    self.signals.send(credit).await.map_err(closed)?;
                }
            }
            Ok(())
        };
        tokio::try_join!(send, receive).map(drop)
    }

    /// Writes frames, always from the first queue that has one.
    async fn write<const N: usize>(
        &self,
        mut writer: WriteHalf<Stream>,
        mut queues: [mpsc::Receiver<Frame>; N],
    ) -> io::Result<()> {
        loop {
            let next = std::future::poll_fn(|context| {
                let mut polls = queues.iter_mut().map(|queue| queue.poll_recv(context));
                polls.find(|poll| poll.is_ready()).unwrap_or(std::task::Poll::Pending)
            });
            let frame = next.await.ok_or_else(|| closed(()))?;
            self.pulse.lock().sent(Instant::now(), frame.expects_answer());
            writer.write_all(&frame.encode()).await?;
            writer.flush().await?;
        }
    }

    /// Never waits for a lane's reader, so that signs of life always get through.
    async fn read(
        &self,
        mut reader: ReadHalf<Stream>,
        half: Half,
        inboxes: &[mpsc::UnboundedSender<Bytes>; LANES],
    ) -> io::Result<()> {
        let mut partial: [BytesMut; LANES] = Default::default();
        loop {
            let frame = Frame::read(&mut reader).await?;
            self.pulse.lock().heard(Instant::now(), frame.expects_answer());
            match frame {
                Frame::Fragment { lane, last, bytes } => {
                    let too_long = partial[lane].len() + bytes.len() > MAX_MESSAGE_BYTES;
                    if too_long || (lane == BULK) != (half == Half::Bulk) {
                        return Err(violation("a message is too long, or on the wrong connection"));
                    }
                    partial[lane].extend_from_slice(&bytes);
                    if last {
                        let message = std::mem::take(&mut partial[lane]).freeze();
                        let room = self.may_receive[lane].try_acquire_many(charge(&message));
                        room.map_err(|_| violation("a lane's window was overrun"))?.forget();
                        inboxes[lane].send(message).map_err(closed)?;
                    }
                }
                Frame::Credit { lane, bytes } => {
                    if self.may_send[lane].available_permits() + bytes as usize > WINDOW_BYTES {
                        return Err(violation("credit for more than was sent"));
                    }
                    self.may_send[lane].add_permits(bytes as usize);
                }
                Frame::Ping => self.pong(),
                Frame::Pong => {}
            }
        }
    }
}

fn closed<E>(_: E) -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionAborted, "closed at this end")
}
