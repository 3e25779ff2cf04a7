//! The rules of the link, checked exactly under a fake clock.

use std::time::Duration;

use super::cuts::Cut;
use super::wan::{Packet, Wan};
use crate::{Link, Profile, Schedule, Step};

/// One full-rate second of 2 Mbit/s is 250 packets of the size sent here.
const VESSEL: Link = Link::new(2.0, 600, 0.0);
const PACKET_BYTES: usize = 1000;

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// One machine at each site.
fn wan(links: &[Link]) -> Wan {
    Wan::new((0..links.len()).collect(), &Vec::from_iter(links.iter().copied().map(Schedule::from)), 1)
}

fn send(wan: &mut Wan, now: Duration, sender: usize, receiver: usize) {
    wan.handle_packet(now, Packet { sender, receiver, bytes: vec![0; PACKET_BYTES] });
}

fn arrivals(wan: &mut Wan, now: Duration) -> Vec<Duration> {
    std::iter::from_fn(|| wan.poll_delivery(now)).map(|(due, _)| due).collect()
}

/// Offers 8 Mbit/s on each pair for 12 s, and counts what arrives in the last 10.
fn flood(wan: &mut Wan, pairs: &[(usize, usize)], poll_every_ms: u64) -> usize {
    let mut arrived = 0;
    for tick in 0..=12_000 {
        pairs.iter().for_each(|&(from, to)| send(wan, ms(tick), from, to));
        if tick % poll_every_ms == 0 {
            arrived += arrivals(wan, ms(tick)).iter().filter(|&&due| due > ms(2000)).count();
        }
    }
    arrived
}

#[test]
fn a_pair_has_the_larger_round_trip_plus_the_time_on_each_link() {
    let mut wan = wan(&[Link::new(8.0, 150, 0.0), VESSEL]);
    send(&mut wan, ms(0), 0, 1);
    send(&mut wan, ms(0), 1, 0);
    assert_eq!(arrivals(&mut wan, ms(304)), []);
    assert_eq!(arrivals(&mut wan, ms(305)), [ms(305), ms(305)]);
}

#[test]
fn the_rate_is_shared_by_all_peers_and_separate_for_each_direction() {
    let links = [VESSEL, Link::UNSHAPED, Link::UNSHAPED];
    assert_eq!(flood(&mut wan(&links), &[(0, 1), (0, 2)], 1), 2500);
    assert_eq!(flood(&mut wan(&links), &[(1, 0), (2, 0)], 1), 2500);
    assert_eq!(flood(&mut wan(&links), &[(0, 1), (1, 0)], 1), 5000);
}

#[test]
fn a_late_caller_costs_no_rate() {
    assert_eq!(flood(&mut wan(&[Link::UNSHAPED, VESSEL]), &[(0, 1)], 500), 2500);
}

#[test]
fn reshaping_changes_the_rate() {
    let mut wan = wan(&[VESSEL, Link::UNSHAPED]);
    wan.reshape(ms(0), 0, Link::new(4.0, 600, 0.0).into());
    assert_eq!(flood(&mut wan, &[(0, 1)], 1), 5000);
}

#[test]
fn each_queue_holds_one_bandwidth_delay_product() {
    for (from, to) in [(0, 1), (1, 0)] {
        let mut wan = wan(&[VESSEL, Link::UNSHAPED]);
        (0..1000).for_each(|_| send(&mut wan, ms(0), from, to));
        assert_eq!(arrivals(&mut wan, ms(60_000)).len(), 150);
        assert_eq!(wan.wire(to).received_bytes, 150_000);
        assert_eq!(wan.wire(from).overflow_packets, 850);
    }
}

#[test]
fn a_pair_has_the_larger_loss_each_way() {
    let lossy = |loss_percent| Link { loss_percent, ..Link::UNSHAPED };
    for (from, to) in [(0, 1), (1, 0)] {
        let mut wan = wan(&[lossy(1.0), lossy(3.0)]);
        (0..100_000).for_each(|_| send(&mut wan, ms(0), from, to));
        let lost = 100_000 - arrivals(&mut wan, ms(0)).len() as u64;
        assert!((2800..3200).contains(&lost), "lost {lost}");
        assert_eq!(wan.wire(from).lost_packets, lost);
        assert_eq!(wan.wire(from).sent_packets, 100_000, "lost packets still used the link");
    }
}

#[test]
fn a_cut_loses_what_was_in_flight() {
    let mut wan = wan(&[VESSEL, Link::UNSHAPED]);
    send(&mut wan, ms(0), 0, 1);
    wan.cuts.add(Cut::Around(0..1));
    assert_eq!(arrivals(&mut wan, ms(1000)), []);
    wan.cuts.heal(&(0..1));
    assert_eq!(arrivals(&mut wan, ms(2000)), []);
}

#[test]
fn a_flapping_link_is_down_every_other_half_period() {
    let mut wan = wan(&[Link::UNSHAPED; 2]);
    wan.cuts.add(Cut::Flapping { group: 0..1, since: ms(0), half_period: ms(30) });
    [10, 40, 70, 100].into_iter().for_each(|now| send(&mut wan, ms(now), 1, 0));
    assert_eq!(arrivals(&mut wan, ms(200)), [ms(40), ms(100)]);
}

#[test]
fn a_site_may_send_more_slowly_than_it_receives() {
    let links = [Link { up_mbit: Some(0.4), ..VESSEL }, Link::UNSHAPED];
    assert_eq!(flood(&mut wan(&links), &[(0, 1)], 1), 500);
    assert_eq!(flood(&mut wan(&links), &[(1, 0)], 1), 2500);
}

#[test]
fn a_packet_over_either_mtu_is_lost() {
    for (mtu, arrived) in [(999, 0), (1000, 2)] {
        let mut wan = wan(&[Link { mtu: Some(mtu), ..VESSEL }, Link::UNSHAPED]);
        send(&mut wan, ms(0), 0, 1);
        send(&mut wan, ms(0), 1, 0);
        assert_eq!(arrivals(&mut wan, ms(1000)).len(), arrived);
    }
}

#[test]
fn jitter_stays_within_its_bound_and_keeps_the_order() {
    let mut wan = wan(&[Link { round_trip_ms: 30, jitter_ms: 20, ..Link::UNSHAPED }, Link::UNSHAPED]);
    for number in 0..=255 {
        wan.handle_packet(ms(4) * number.into(), Packet { sender: 0, receiver: 1, bytes: vec![number] });
    }
    let arrived = Vec::from_iter(std::iter::from_fn(|| wan.poll_delivery(ms(2000))));
    assert!(arrived.iter().map(|(_, packet)| packet.bytes[0]).eq(0..=255));
    let delays = || arrived.iter().map(|(due, packet)| *due - ms(4) * packet.bytes[0].into());
    assert!((ms(15)..ms(17)).contains(&delays().min().unwrap()));
    assert!((ms(23)..=ms(25)).contains(&delays().max().unwrap()));
}

#[test]
fn a_schedule_counts_from_when_it_is_set_and_repeats() {
    let out = Link { loss_percent: 100.0, ..Link::UNSHAPED };
    let steps = vec![Step { seconds: 0.75, link: Link::UNSHAPED }, Step { seconds: 0.25, link: out }];
    let mut wan = wan(&[Link::UNSHAPED; 2]);
    wan.reshape(ms(100), 0, steps.try_into().unwrap());
    [849, 850, 1099, 1100, 1900].into_iter().for_each(|now| send(&mut wan, ms(now), 1, 0));
    assert_eq!(arrivals(&mut wan, ms(2000)), [ms(849), ms(1100)]);
}

#[test]
fn low_orbit_has_new_rates_and_a_drop_out_every_fifteen_seconds() {
    let schedule = Profile::LowOrbit.schedule(7);
    let links = Vec::from_iter((0..100).map(|turn| schedule.at(ms(15_000 * turn + 7000))));
    for (turn, link) in (0..).zip(&links) {
        assert!(
            (40.0..=220.0).contains(&link.rate_mbit.unwrap())
                && (8.0..=25.0).contains(&link.up_mbit.unwrap())
        );
        assert!(
            link.round_trip_ms >= 30 && link.round_trip_ms + link.jitter_ms <= 80 && link.loss_percent == 0.5
        );
        assert_eq!(schedule.at(ms(15_000 * turn + 14_980)).loss_percent, 100.0);
    }
    assert!(links.windows(2).all(|pair| pair[0] != pair[1]));
}
