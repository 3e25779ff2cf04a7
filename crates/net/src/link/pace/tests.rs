//! Senders on a simulated link, packet by packet, with a clock that costs no time.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::loss::TOLERATED_LOSS;
use super::*;
use crate::link::quic::{ACK_EVERY, ACK_EVERY_PACKETS};

const STEP: f64 = 0.001;

#[derive(Clone, Copy, Debug)]
struct Shape {
    /// Each way.
    mbit: [f64; 2],
    round_trip: f64,
    loss: f64,
    /// The most queueing delay, in round trips.
    buffer: f64,
    /// The most by which a packet seems late for no reason.
    jitter: f64,
}

const fn shape(mbit: f64, round_trip: f64, loss: f64) -> Shape {
    Shape { mbit: [mbit; 2], round_trip, loss, buffer: 1.0, jitter: 0.002 }
}

struct Flow {
    way: usize,
    pace: Pace,
    in_flight: f64,
    tokens: f64,
    smoothed: f64,
    last_report: f64,
    sent: u64,
    /// Each with whether it is timed, and whether it arrives.
    packets: VecDeque<(Report, bool, bool)>,
    /// The receiver's next acknowledgement, and when it falls due.
    ack: (Ack, f64),
    acks: VecDeque<(f64, Ack)>,
    delivered: f64,
}

#[derive(Default)]
struct Ack {
    /// Each with whether the sender asked when it arrived.
    packets: Vec<(Report, bool)>,
    lost: u32,
}

struct Network {
    now: f64,
    busy_until: [f64; 2],
    flows: Vec<Flow>,
    random: StdRng,
}

#[derive(Debug)]
struct Outcome {
    /// Of what each direction could deliver.
    used: [f64; 2],
    /// The slowest flow's bytes over the mean of its direction.
    fairness: f64,
    /// In round trips.
    mean_queue: f64,
    overflow: f64,
}

impl Network {
    /// With so many flows each way.
    fn new(flows: [usize; 2]) -> Self {
        let flow = |way| Flow {
            way,
            pace: Pace::new(),
            in_flight: 0.0,
            tokens: 0.0,
            sent: 0,
            smoothed: 0.0,
            last_report: -1.0,
            packets: VecDeque::new(),
            ack: (Ack::default(), f64::MAX),
            acks: VecDeque::new(),
            delivered: 0.0,
        };
        let flows = (0..2).flat_map(|way| (0..flows[way]).map(move |_| flow(way))).collect();
        Self { now: 0.0, busy_until: [0.0; 2], flows, random: StdRng::seed_from_u64(1) }
    }

    fn run(&mut self, shape: Shape, seconds: f64) -> Outcome {
        let steps = (seconds / STEP) as usize;
        let (mut queued, mut sent, mut overflowed) = (0.0, 0.0, 0.0);
        self.flows.iter_mut().for_each(|flow| flow.delivered = 0.0);
        for _ in 0..steps {
            self.now += STEP;
            let now = self.now;
            queued += (self.busy_until[0] - now).max(0.0) / shape.round_trip;
            self.flows.rotate_left(1);
            for flow in &mut self.flows {
                if flow.sent == 0 {
                    // As from the handshake.
                    flow.smoothed = shape.round_trip;
                    flow.pace.handle_ack(now, 0, shape.round_trip);
                }
                while let Some((packet, timed, arrives)) =
                    flow.packets.pop_front_if(|packet| packet.0.arrived <= now)
                {
                    let (ack, due) = &mut flow.ack;
                    *due = due.min(now + ACK_EVERY.as_secs_f64());
                    ack.packets.extend(arrives.then_some((packet, timed)));
                    ack.lost += u32::from(!arrives);
                    flow.delivered += if arrives { PACKET } else { 0.0 };
                }
                if flow.ack.0.packets.len() as u32 >= ACK_EVERY_PACKETS || now >= flow.ack.1 {
                    let arrival = self.busy_until[1 - flow.way].max(now) + shape.round_trip / 2.0;
                    flow.acks
                        .push_back((arrival, std::mem::replace(&mut flow.ack, (Ack::default(), f64::MAX)).0));
                }
                while let Some((_, ack)) = flow.acks.pop_front_if(|ack| ack.0 <= now) {
                    flow.in_flight -= f64::from(ack.packets.len() as u32 + ack.lost) * PACKET;
                    for (packet, timed) in ack.packets {
                        flow.smoothed += (now - packet.left - flow.smoothed) / 32.0;
                        flow.pace.handle_ack(now, PACKET as u64, flow.smoothed);
                        if timed {
                            // The receiver's clock is an hour behind, and gains 100 parts in a million.
                            let arrived = packet.arrived * 1.0001 - 3600.0
                                + self.random.random_range(0.0..shape.jitter);
                            flow.pace.handle_report(now, Report { arrived, ..packet });
                        }
                    }
                    flow.pace.handle_loss(u64::from(ack.lost) * PACKET as u64);
                }
                flow.tokens = (flow.tokens + flow.pace.rate() * STEP).min(12.0 * PACKET);
                let due = flow.tokens > 0.0 && flow.pace.has_room(now, flow.in_flight);
                for _ in 0..if due { flow.pace.burst_packets() } else { 0 } {
                    let timed = now - flow.last_report >= flow.pace.report_every();
                    flow.last_report = if timed { now } else { flow.last_report };
                    let busy_until = &mut self.busy_until[flow.way];
                    let fits = *busy_until - now <= shape.buffer * shape.round_trip;
                    if fits {
                        *busy_until = busy_until.max(now) + PACKET / (shape.mbit[flow.way] * 125_000.0);
                    }
                    let arrives = fits && !self.random.random_bool(shape.loss);
                    let arrived = *busy_until + shape.round_trip / 2.0;
                    flow.packets.push_back((
                        Report { left: now, arrived, sent: flow.sent, lulls: 0 },
                        timed,
                        arrives,
                    ));
                    flow.sent += PACKET as u64;
                    (flow.in_flight, flow.tokens) = (flow.in_flight + PACKET, flow.tokens - PACKET);
                    (sent, overflowed) = (sent + 1.0, overflowed + f64::from(!fits));
                }
            }
        }
        let of_way = |way| self.flows.iter().filter(move |flow| flow.way == way).map(|flow| flow.delivered);
        let mean = |way| of_way(way).sum::<f64>() / of_way(way).count() as f64;
        Outcome {
            used: [0, 1].map(|way| {
                of_way(way).sum::<f64>() / (shape.mbit[way] * 125_000.0 * seconds * (1.0 - shape.loss))
            }),
            fairness: self.flows.iter().map(|flow| flow.delivered / mean(flow.way)).fold(1.0, f64::min),
            mean_queue: queued / steps as f64,
            overflow: overflowed / sent,
        }
    }
}

/// How a link does over a few minutes, once its senders have settled.
fn settled(shape: Shape, flows: [usize; 2]) -> Outcome {
    let mut network = Network::new(flows);
    network.run(shape, 15.0);
    network.run(shape, 200.0)
}

#[test]
fn one_sender_fills_any_link_and_keeps_its_queue_short() {
    for (mbit, round_trip, loss) in
        [(2.0, 0.6, 0.01), (20.0, 0.6, 0.01), (20.0, 0.6, 0.05), (20.0, 0.15, 0.0)]
    {
        for buffer in [1.0, 10.0] {
            let outcome = settled(Shape { buffer, ..shape(mbit, round_trip, loss) }, [1, 0]);
            assert!(
                outcome.used[0] > 0.98 && outcome.mean_queue < 0.3 && outcome.overflow < 0.005,
                "{outcome:?}"
            );
        }
    }
}

#[test]
fn the_two_directions_do_not_disturb_each_other() {
    for mbit in [[2.0, 2.0], [20.0, 20.0], [20.0, 2.0]] {
        let outcome = settled(Shape { mbit, ..shape(0.0, 0.6, 0.01) }, [1, 1]);
        assert!(outcome.used.iter().all(|used| *used > 0.98), "{outcome:?}");
    }
}

#[test]
fn senders_share_a_link_without_starving_one_or_filling_a_deep_buffer() {
    for flows in [[4, 0], [4, 4], [19, 19]] {
        let outcome = settled(Shape { buffer: 10.0, ..shape(2.0, 0.6, 0.01) }, flows);
        assert!(outcome.used[0] > 0.97 && outcome.fairness > 0.25 && outcome.mean_queue < 3.0, "{outcome:?}");
    }
}

#[test]
fn a_link_with_next_to_no_buffer_is_filled_without_being_flooded() {
    let outcome = settled(Shape { buffer: 0.05, ..shape(20.0, 0.6, 0.01) }, [1, 0]);
    assert!(outcome.used[0] > 0.95 && outcome.overflow < TOLERATED_LOSS, "{outcome:?}");
}

#[test]
fn loss_that_no_rate_avoids_does_not_slow_the_sender() {
    for (mbit, round_trip) in [(2.0, 0.6), (20.0, 0.6), (20.0, 0.15)] {
        for loss in [0.12, 0.25] {
            let outcome = settled(shape(mbit, round_trip, loss), [1, 0]);
            assert!(outcome.used[0] > 0.7 && outcome.overflow < 0.02, "{mbit} {loss}: {outcome:?}");
        }
    }
}

#[test]
fn a_link_with_no_buffer_is_not_flooded_once_such_loss_is_over() {
    let (mut network, bare) = (Network::new([1, 0]), |loss| Shape { buffer: 0.05, ..shape(20.0, 0.6, loss) });
    network.run(bare(0.25), 60.0);
    network.run(bare(0.01), 60.0);
    let outcome = network.run(bare(0.01), 100.0);
    assert!(outcome.used[0] > 0.95 && outcome.overflow < TOLERATED_LOSS, "{outcome:?}");
}

#[test]
fn the_guess_at_a_new_links_round_trip_does_not_make_it_seem_crowded() {
    let mut network = Network::new([1, 0]);
    network.now = 1.0;
    network.flows[0].pace.handle_ack(network.now, 1200, 0.32);
    network.run(shape(2.0, 0.6, 0.25), 15.0);
    assert!(network.run(shape(2.0, 0.6, 0.25), 100.0).used[0] > 0.7);
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    for (round_trip, jitter) in [(0.6, 0.1), (0.15, 0.03)] {
        let outcome = settled(Shape { jitter, ..shape(20.0, round_trip, 0.01) }, [1, 0]);
        assert!(outcome.used[0] > 0.9, "{outcome:?}");
    }
}

#[test]
fn a_change_of_rate_or_of_route_is_followed_within_seconds() {
    let mut network = Network::new([1, 0]);
    for (mbit, round_trip) in
        [(2.0, 0.6), (20.0, 0.6), (2.0, 0.6), (5.0, 0.6), (20.0, 0.15), (20.0, 0.6), (2.0, 0.15)]
    {
        network.run(shape(mbit, round_trip, 0.01), 15.0);
        let outcome = network.run(shape(mbit, round_trip, 0.01), 15.0);
        assert!(outcome.used[0] > 0.95 && outcome.overflow < 0.01, "{mbit} {round_trip}: {outcome:?}");
    }
}

#[test]
fn a_new_link_over_the_same_path_is_full_at_once_and_overflows_nothing() {
    for mbit in [2.0, 20.0] {
        let (mut old, mut new, shape) = (Network::new([1, 0]), Network::new([1, 0]), shape(mbit, 0.6, 0.01));
        old.run(shape, 20.0);
        new.flows[0].pace.resume(0.0, &old.flows[0].pace);
        let outcome = new.run(shape, 20.0);
        assert!(outcome.used[0] > 0.97 && outcome.overflow == 0.0, "{outcome:?}");
    }
}

#[test]
fn little_is_sent_into_a_link_that_has_been_cut() {
    let mut network = Network::new([1, 0]);
    network.run(shape(20.0, 0.6, 0.01), 20.0);
    let Flow { pace, in_flight, .. } = &network.flows[0];
    let has_room = |after: f64| pace.has_room(network.now + after, in_flight + after * pace.rate());
    assert!(has_room(0.1) && !has_room(0.3));
}

#[test]
fn reports_that_a_busy_receiver_bunches_up_do_not_make_the_rate_run_away() {
    let (mut pace, mut fastest) = (Pace { phase: Phase::Cruise, ..Pace::new() }, 0.0_f64);
    for number in 0..100 {
        let left = f64::from(number) / 10.0;
        // It reads nothing between 5.0 and 5.8 s.
        let arrived = if (5.0..5.8).contains(&left) { 5.8 + left / 1e3 } else { left };
        pace.last_queued = left;
        pace.handle_report(left + 0.6, Report { left, arrived, sent: (left * 1e6) as u64, lulls: 0 });
        fastest = fastest.max(pace.rate());
    }
    assert!(fastest < 1.25e6, "{fastest}");
}

#[test]
fn a_link_is_swamped_only_by_heavy_loss_that_lasts() {
    let is_swamped_by = |round_trips: &[(u64, u64)]| {
        let mut pace = Pace::new();
        for (now, (lost_packets, acked_packets)) in (1..).zip(round_trips) {
            pace.handle_loss(lost_packets * PACKET as u64);
            pace.handle_ack(now.into(), acked_packets * PACKET as u64, 0.6);
        }
        pace.is_swamped()
    };
    assert!(is_swamped_by(&[(1000, 5); 3]));
    assert!(!is_swamped_by(&[(1000, 5), (0, 1000), (1000, 5), (1000, 5)]), "short cuts");
    assert!(!is_swamped_by(&[(1000, 200); 9]), "it will soon be through");
    assert!(!is_swamped_by(&[(30, 1); 9]), "a slow sender on a crowded link");
}
