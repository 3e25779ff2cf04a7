//! Holds a QUIC connection to its [`Pace`], and gathers what that needs to know.
//!
//! Quinn's congestion control can only set a window, and a window sends in the rhythm of the
//! acknowledgements, which traffic the other way bunches up. So the window is left wide, and the pace
//! is kept by writing each fragment at its time.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::pace::{Pace, Report};

/// A sender that has been idle, or kept from the processor, may send this much at once, or what
/// it would between two reports.
const BURST_BYTES: f64 = 24_000.0;
/// What a packet needs for its headers, and for an acknowledgement.
const OVERHEAD_BYTES: u16 = 50;
/// A trickle is not worth timing.
const BYTES_PER_QUESTION: u64 = 2500;
const SPARE_WINDOW_BYTES: u64 = 32 << 10;
const OPEN_QUESTIONS: usize = 64;

/// Times one packet's journey.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Timing {
    When(u8),
    /// Microseconds since the connection opened.
    Arrived(u8, u64),
}

/// One connection's. Clones share everything.
#[derive(Clone)]
pub(super) struct Governor(Arc<Shared>);

struct Shared {
    opened: Instant,
    state: Mutex<State>,
    window_opened: Notify,
}

struct State {
    pace: Pace,
    packet_bytes: u16,
    /// When the next fragment may go, in seconds since the connection opened.
    free_at: f64,
    written: u64,
    lulls: u64,
    /// Near enough: what quinn last said, and what has been written since.
    in_flight: u64,
    /// The first write since the last acknowledgement.
    unacknowledged_since: Option<Instant>,
    /// Newest first, each waiting to be told when it arrived.
    questions: VecDeque<(u8, Report)>,
}

impl Governor {
    pub(super) fn new(packet_bytes: u16) -> Self {
        let (pace, questions) = (Pace::new(), VecDeque::new());
        let state = State {
            pace,
            packet_bytes,
            free_at: f64::MIN,
            written: 0,
            lulls: 0,
            in_flight: 0,
            unacknowledged_since: None,
            questions,
        };
        Self(Arc::new(Shared { opened: Instant::now(), state: state.into(), window_opened: Notify::new() }))
    }

    pub(super) fn pace(&self) -> Pace {
        self.0.state.lock().pace.clone()
    }

    /// The rate that it has shown, and whether the link has ever been full.
    pub(super) fn rate(&self) -> (u64, bool) {
        let pace = &self.0.state.lock().pace;
        (pace.proved_rate().unwrap_or(pace.rate()) as u64, pace.has_queued())
    }

    pub(super) fn is_swamped(&self) -> bool {
        self.0.state.lock().pace.is_swamped()
    }

    pub(super) fn unacknowledged_since(&self) -> Option<Instant> {
        self.0.state.lock().unacknowledged_since
    }

    pub(super) fn fragment_bytes(&self) -> usize {
        let state = self.0.state.lock();
        state.pace.burst_packets() * usize::from(state.packet_bytes - OVERHEAD_BYTES)
    }

    pub(super) fn resume(&self, earlier: &Pace) {
        self.0.state.lock().pace.resume(self.seconds(Instant::now()), earlier);
    }

    /// Waits until the next fragment is due, and would be sent at once. What has been written cannot
    /// be overtaken within its lane, so nothing is left to wait inside quinn.
    pub(super) async fn room(&self) {
        let early = self.0.state.lock().free_at - self.seconds(Instant::now());
        if early > 0.0 {
            tokio::time::sleep(Duration::from_secs_f64(early)).await;
        }
        while self.is_blocked() {
            self.0.window_opened.notified().await;
        }
    }

    /// Says that `bytes` are about to be written. Returns a question to send first, if one is due.
    pub(super) fn writing(&self, bytes: usize) -> Option<Timing> {
        let (now, state) = (self.seconds(Instant::now()), &mut *self.0.state.lock());
        let rate = state.pace.rate();
        let earliest =
            now - state.pace.report_every().max((BURST_BYTES / rate).min(4.0 * state.pace.report_every()));
        state.lulls += u64::from(state.free_at < earliest);
        state.free_at = state.free_at.max(earliest) + bytes as f64 / rate;
        let report = Report { left: now, arrived: f64::NAN, sent: state.written, lulls: state.lulls };
        state.written += bytes as u64;
        state.in_flight += bytes as u64;
        state.unacknowledged_since.get_or_insert_with(Instant::now);

        let (number, left, sent) =
            state.questions.front().map_or((0, f64::MIN, 0), |(n, last)| (*n, last.left, last.sent));
        if state.written - sent < BYTES_PER_QUESTION || now - left < state.pace.report_every() {
            return None;
        }
        state.questions.truncate(OPEN_QUESTIONS - 1);
        state.questions.push_front((number.wrapping_add(1), report));
        Some(Timing::When(number.wrapping_add(1)))
    }

    /// Returns the answer, if `timing` is a question.
    pub(super) fn handle_timing(&self, timing: Timing) -> Option<Timing> {
        let now = self.seconds(Instant::now());
        match timing {
            Timing::When(number) => Some(Timing::Arrived(number, (now * 1e6) as u64)),
            Timing::Arrived(number, micros) => {
                let state = &mut *self.0.state.lock();
                let (_, report) = *state.questions.iter().find(|question| question.0 == number)?;
                state.pace.handle_report(now, Report { arrived: micros as f64 / 1e6, ..report });
                None
            }
        }
    }

    fn is_blocked(&self) -> bool {
        let state = self.0.state.lock();
        !state.pace.has_room(self.seconds(Instant::now()), state.in_flight as f64)
    }

    fn seconds(&self, at: Instant) -> f64 {
        (at - self.0.opened).as_secs_f64()
    }
}

impl ControllerFactory for Governor {
    /// Also called when the other end's address changes, and all that was measured is void.
    fn build(self: Arc<Self>, _: Instant, _mtu: u16) -> Box<dyn Controller> {
        self.0.state.lock().pace = Pace::new();
        self.clone_box()
    }
}

impl Controller for Governor {
    fn on_ack(&mut self, now: Instant, _: Instant, bytes: u64, _: bool, round_trip: &RttEstimator) {
        let state = &mut *self.0.state.lock();
        state.unacknowledged_since = None;
        state.pace.handle_ack(self.seconds(now), bytes, round_trip.get().as_secs_f64());
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.0.state.lock().in_flight = in_flight;
        self.0.window_opened.notify_one();
    }

    fn on_congestion_event(&mut self, now: Instant, _: Instant, _: bool, lost_bytes: u64) {
        let state = &mut *self.0.state.lock();
        state.pace.handle_loss(lost_bytes);
        // Quinn sends them again at once, so new bytes must wait their turn.
        let longest_wait = self.seconds(now) + state.pace.window() / state.pace.rate();
        state.free_at = (state.free_at + lost_bytes as f64 / state.pace.rate()).min(longest_wait);
        state.written += lost_bytes;
    }

    fn on_mtu_update(&mut self, packet_bytes: u16) {
        self.0.state.lock().packet_bytes = packet_bytes;
    }

    /// Never reached. Quinn holds back even acknowledgements while it is, and two ends that both do so
    /// wait for each other. It still uses the size to smooth out what it sends again.
    fn window(&self) -> u64 {
        let state = self.0.state.lock();
        state.in_flight.max(state.pace.window() as u64) + SPARE_WINDOW_BYTES
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
