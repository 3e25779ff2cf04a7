//! Which lane's fragment is written next.
//!
//! The most urgent goes first, but `wants` never gets far ahead of `log` and `bulk` together while those have anything to
//! send. Only `control` ignores the link's pace, since a burst on a slow link is lost, and the link then counts as stalled.
//!
//! People save 2 MB of notes during a catch-up. The first 128 KiB have the link to themselves, and the rest have half of it.

use std::task::{Context, Poll};

use tokio::sync::mpsc;

use super::carry::Frame;

const CONTROL: usize = 0;
const WANTS: usize = 1;
const LOG: usize = 2;
const BULK: usize = 3;

/// Half a second of 2 Mbit/s.
const MAX_LEAD_BYTES: usize = 128 << 10;

/// One small save. The pace of a link that carries little may be far too low.
const UNPACED_AFTER_A_LULL_BYTES: usize = 32 << 10;

pub(super) struct Turns {
    queues: Vec<mpsc::Receiver<Frame>>,
    /// Sent on `wants`, and not yet matched by the lanes below it.
    lead_bytes: usize,
    /// While any are left, `wants` does not wait for the pace. On a busy link that is for one fragment, such as an ask.
    unpaced_bytes: usize,
}

impl Turns {
    pub(super) fn new(queues: Vec<mpsc::Receiver<Frame>>) -> Self {
        Self { queues, lead_bytes: 0, unpaced_bytes: 1 }
    }

    /// `room` ends when the pace allows another fragment. Nothing is lost if the future is dropped.
    pub(super) async fn next(&mut self, room: impl Future<Output = ()>) -> Option<Frame> {
        let unpaced: &[_] = if self.unpaced_bytes == 0 { &[CONTROL] } else { &[CONTROL, WANTS] };
        let early = tokio::select! {
            biased;
            () = room => None,
            frame = self.first_of(unpaced) => Some(frame?),
        };
        if early.is_none() && self.queues.iter().all(mpsc::Receiver::is_empty) {
            (self.lead_bytes, self.unpaced_bytes) = (0, UNPACED_AFTER_A_LULL_BYTES);
        }
        let frame = match early {
            Some(frame) => frame,
            None if self.lead_bytes < MAX_LEAD_BYTES => self.first_of(&[CONTROL, WANTS, LOG, BULK]).await?,
            None => self.first_of(&[CONTROL, LOG, BULK, WANTS]).await?,
        };
        match &frame {
            Frame::Fragment { lane: WANTS, bytes, .. } => {
                self.lead_bytes = self.lead_bytes.min(MAX_LEAD_BYTES) + bytes.len();
                self.unpaced_bytes = self.unpaced_bytes.saturating_sub(bytes.len());
            }
            Frame::Fragment { lane: LOG | BULK, bytes, .. } => {
                self.lead_bytes = self.lead_bytes.saturating_sub(bytes.len());
                self.unpaced_bytes = usize::from(self.lead_bytes < MAX_LEAD_BYTES);
            }
            _ => {}
        }
        Some(frame)
    }

    async fn first_of(&mut self, lanes: &[usize]) -> Option<Frame> {
        let poll = |context: &mut Context| {
            let mut polls = lanes.iter().map(|&lane| self.queues[lane].poll_recv(context));
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        };
        std::future::poll_fn(poll).await
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures_util::FutureExt;

    use super::*;

    fn fragment(lane: usize) -> Frame {
        Frame::Fragment { lane, last: true, bytes: vec![0; 1024].into() }
    }

    /// Each of the `busy` lanes has a thousand fragments of 1 KiB.
    fn turns(busy: &[usize]) -> (Turns, Vec<mpsc::Sender<Frame>>) {
        let (senders, queues): (Vec<_>, _) = (0..=BULK).map(|_| mpsc::channel(1000)).unzip();
        for &lane in busy {
            while senders[lane].try_send(fragment(lane)).is_ok() {}
        }
        (Turns::new(queues), senders)
    }

    #[test]
    fn wants_get_a_start_and_then_half_of_the_link() {
        for (busy, share) in [(&[WANTS, LOG][..], 128 + 200), (&[WANTS, BULK], 128 + 200), (&[WANTS], 528)] {
            let (mut turns, _open) = turns(busy);
            let frames = (0..528).map(|_| turns.next(ready(())).now_or_never().flatten().unwrap());
            assert_eq!(frames.filter(|it| matches!(it, Frame::Fragment { lane: WANTS, .. })).count(), share);
        }
    }

    #[test]
    fn one_save_goes_at_once_on_an_idle_link() {
        let (mut turns, lanes) = turns(&[]);
        assert!(turns.next(ready(())).now_or_never().is_none());
        while lanes[WANTS].try_send(fragment(WANTS)).is_ok() {}
        assert_eq!(std::iter::from_fn(|| turns.next(pending()).now_or_never()).count(), 32);
    }

    #[test]
    fn only_control_ignores_the_pace() {
        for (lane, unpaced) in [(CONTROL, 1000), (WANTS, 1), (LOG, 0), (BULK, 0)] {
            let (mut turns, _open) = turns(&[lane]);
            assert_eq!(std::iter::from_fn(|| turns.next(pending()).now_or_never()).count(), unpaced);
        }
    }
}
