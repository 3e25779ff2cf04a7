//! The lab's name server, which stands on the first machine.
//!
//! The machines share the host's `resolv.conf`, since a mount namespace of their own would hide their mounts. So each machine
//! gives the addresses in that file to its own loopback device, where this answers. No query leaves a machine. One whose path
//! to the first machine is cut gets silence, as a vessel does at sea.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, thread};

use simple_dns::rdata::RData;
use simple_dns::{CLASS, Packet, PacketFlag, RCODE, ResourceRecord, TYPE};

use super::Machine;
use crate::error::{Doing, Result};
use crate::launcher::Launcher;
use crate::sys;

/// How often an idle server looks to see whether the lab has ended.
const IDLE_WAIT: Duration = Duration::from_millis(200);

/// It ends when this is dropped.
pub struct NameServer {
    is_up: Arc<AtomicBool>,
}

/// The name of a node's machine.
pub fn host_name(node: &str) -> String {
    format!("{}.lab.test", node.to_ascii_lowercase())
}

impl NameServer {
    /// `is_reached` tells whether a machine can now exchange packets with the first.
    pub fn start(
        machines: &[Machine],
        is_reached: impl Fn(usize) -> bool + Send + 'static,
        launcher: &Launcher,
    ) -> Result<Self> {
        let (resolvers, mut sockets) = (resolvers(), Vec::new());
        for Machine { namespace, .. } in machines {
            for &address in &resolvers {
                if !address.is_loopback() {
                    namespace.configure(&format!("address add {address} dev lo scope host"), launcher)?;
                }
                let socket = namespace.enter(|| UdpSocket::bind((address, 53))).flatten();
                sockets.push(socket.doing("open the name server's port")?);
            }
        }
        let zone =
            HashMap::from_iter(machines.iter().map(|machine| (host_name(&machine.name), machine.address)));
        let is_up = Arc::new(AtomicBool::new(true));
        let state = Arc::downgrade(&is_up);
        thread::spawn(move || serve(&sockets, &zone, &state, |socket| is_reached(socket / resolvers.len())));
        Ok(Self { is_up })
    }

    pub fn set_up(&self, is_up: bool) {
        self.is_up.store(is_up, Relaxed);
    }
}

/// Where programs on this host send their queries.
fn resolvers() -> BTreeSet<IpAddr> {
    let settings = fs::read_to_string("/etc/resolv.conf").unwrap_or_default();
    let listed = settings
        .lines()
        .filter_map(|line| line.strip_prefix("nameserver")?.split_whitespace().next()?.parse().ok());
    listed.chain([IpAddr::from(Ipv4Addr::LOCALHOST)]).collect()
}

fn serve(
    sockets: &[UdpSocket],
    zone: &HashMap<String, Ipv4Addr>,
    state: &Weak<AtomicBool>,
    is_reached: impl Fn(usize) -> bool,
) {
    let mut query = [0; 1500];
    while let Some(is_up) = state.upgrade() {
        for socket in sys::wait_readable(sockets, IDLE_WAIT) {
            if let Ok((length, asker)) = sockets[socket].recv_from(&mut query)
                && is_up.load(Relaxed)
                && is_reached(socket)
                && let Some(reply) = answer(&query[..length], zone)
            {
                // Whoever has gone away needs no answer.
                let _ = sockets[socket].send_to(&reply, asker);
            }
        }
    }
}

fn answer(query: &[u8], zone: &HashMap<String, Ipv4Addr>) -> Option<Vec<u8>> {
    let mut reply = Packet::parse(query).ok()?.into_reply();
    reply.set_flags(PacketFlag::AUTHORITATIVE_ANSWER | PacketFlag::RECURSION_AVAILABLE);
    let question = reply.questions.first()?.clone();
    match zone.get(&question.qname.to_string().to_ascii_lowercase()) {
        Some(&address) if question.qtype == TYPE::A.into() => {
            reply.answers.push(ResourceRecord::new(question.qname, CLASS::IN, 1, RData::A(address.into())))
        }
        Some(_) => {}
        None => *reply.rcode_mut() = RCODE::NameError,
    }
    reply.build_bytes_vec().ok()
}
