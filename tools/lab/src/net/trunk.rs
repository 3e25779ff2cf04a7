//! Carries packets between the hosts of one lab, several to a datagram.
//!
//! A packet crosses at once, and spends its delay at its receiver's host. So the real network's jitter is hidden, up to that delay.
//! A datagram has its sender's time, and then each packet after the time at which it is due.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::time::Duration;

use super::wan::Packet;
use crate::hosts::Hosts;
use crate::sys;

const DATAGRAM_BYTES: usize = 32_000;
const BUFFER_BYTES: i32 = 64 << 20;

pub struct Trunk {
    socket: UdpSocket,
    /// Each machine's host, if that is another.
    hosts: Vec<Option<SocketAddr>>,
}

impl Trunk {
    pub fn open(hosts: &Hosts, site_of: &[usize]) -> io::Result<Self> {
        let socket = UdpSocket::bind(hosts.addresses[hosts.here])?;
        socket.set_nonblocking(true)?;
        sys::set_buffers(&socket, BUFFER_BYTES)?;
        Ok(Self { socket, hosts: site_of.iter().map(|&site| hosts.elsewhere(site)).collect() })
    }

    /// Readable when [`Self::receive`] has a datagram.
    pub fn inlet(&self) -> io::Result<File> {
        Ok(OwnedFd::from(self.socket.try_clone()?).into())
    }

    pub fn receive(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        self.socket.recv_from(buffer).ok()
    }

    pub fn leads_to(&self, machine: usize) -> bool {
        self.hosts[machine].is_some()
    }

    /// What the real network cannot take is lost.
    pub fn send(&self, now: Duration, packets: impl Iterator<Item = (Duration, Packet)>) {
        let mut datagrams = HashMap::<SocketAddr, Vec<u8>>::new();
        let stamp = |time: Duration| (time.as_micros() as i64).to_le_bytes();
        for (due, Packet { receiver, bytes, .. }) in packets {
            let Some(host) = self.hosts[receiver] else { continue };
            let datagram = datagrams.entry(host).or_insert_with(|| stamp(now).into());
            if datagram.len() + bytes.len() > DATAGRAM_BYTES {
                let _ = self.socket.send_to(&std::mem::replace(datagram, stamp(now).into()), host);
            }
            datagram.extend(stamp(due).into_iter().chain(bytes));
        }
        datagrams.iter().for_each(|(host, datagram)| drop(self.socket.send_to(datagram, host)));
    }
}

/// For each other host, the least by which this one's clock has been ahead of a datagram's, in microseconds.
#[derive(Default)]
pub struct Clocks(HashMap<SocketAddr, i64>);

impl Clocks {
    /// The IP packets in a datagram, and when each is due by this host's clock.
    pub fn unpack<'a>(
        &mut self,
        now: Duration,
        from: SocketAddr,
        mut datagram: &'a [u8],
    ) -> impl Iterator<Item = (Duration, &'a [u8])> + use<'a> {
        let time = |bytes: &mut &[u8]| Some(i64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?));
        let ahead = self.0.entry(from).or_insert(i64::MAX);
        *ahead = time(&mut datagram)
            .map_or(*ahead, |sent| (now.as_micros() as i64).saturating_sub(sent).min(*ahead));
        let ahead = *ahead;
        std::iter::from_fn(move || {
            let due = Duration::from_micros(time(&mut datagram)?.saturating_add(ahead).max(0) as u64);
            let length = u16::from_be_bytes(datagram.get(2..4)?.try_into().ok()?);
            Some((due.max(now), datagram.split_off(..usize::from(length))?))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_datagram_is_not_a_late_packet() {
        let (mut clocks, from) = (Clocks::default(), SocketAddr::from(([127, 0, 0, 1], 1)));
        for (sent_ms, now_ms, due_ms) in [(0i64, 500, 575), (10, 560, 585), (20, 700, 700)] {
            let [sent, due] = [sent_ms, sent_ms + 75].map(|ms| (ms * 1000).to_le_bytes());
            let packet = [0x45, 0, 0, 5, 9];
            let datagram = [&sent[..], &due, &packet, &due, &packet, &due, &packet[..4]].concat();
            let packets = Vec::from_iter(clocks.unpack(Duration::from_millis(now_ms), from, &datagram));
            assert_eq!(packets, [(Duration::from_millis(due_ms), &packet[..]); 2]);
        }
    }
}
