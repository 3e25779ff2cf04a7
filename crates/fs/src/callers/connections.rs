//! Whether a server's process still has a connection from a client.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::ErrorKind;

use serde::{Deserialize, Serialize};

/// The state of a listening socket in `/proc/net/tcp`.
const LISTENING: &str = "0A";

/// The address of a client's machine.
pub(crate) type Peer = u128;

/// One of a process's sockets.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Socket {
    descriptor: u32,
    inode: u64,
    pub peer: Peer,
}

/// A TCP connection that a process has accepted, which is the `known` one for as long as it has that. `None` if it is hidden.
pub(crate) fn connection(pid: u32, known: Option<Socket>) -> Option<Option<Socket>> {
    if let Some(Socket { descriptor, inode, .. }) = known
        && socket(pid, descriptor)? == Some(inode)
    {
        return Some(known);
    }
    let mut sockets = Vec::new();
    for entry in fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten() {
        let descriptor = entry.file_name().to_str()?.parse().ok()?;
        sockets.extend(socket(pid, descriptor)?.map(|inode| (descriptor, inode)));
    }
    if sockets.is_empty() {
        return Some(None);
    }
    let read = |table| fs::read_to_string(format!("/proc/{pid}/net/{table}"));
    let accepted = accepted(&(read("tcp").ok()? + &read("tcp6").unwrap_or_default()));
    let if_accepted = |(descriptor, inode)| Some(Socket { descriptor, inode, peer: *accepted.get(&inode)? });
    Some(sockets.into_iter().find_map(if_accepted))
}

/// The inode of a descriptor, if that is a socket.
fn socket(pid: u32, descriptor: u32) -> Option<Option<u64>> {
    let link = match fs::read_link(format!("/proc/{pid}/fd/{descriptor}")) {
        Ok(link) => link,
        Err(error) => return (error.kind() == ErrorKind::NotFound).then_some(None),
    };
    Some(link.to_str().and_then(|it| it.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()))
}

/// The inodes of the connections in `table` whose own port has a listener, each with its other end.
fn accepted(table: &str) -> HashMap<u64, Peer> {
    let row = |line| {
        let fields = Vec::from_iter(str::split_whitespace(line));
        let inode: u64 = fields.get(9)?.parse().ok()?;
        let peer = Peer::from_str_radix(fields[2].split_once(':')?.0, 16).ok()?;
        Some((fields[3] == LISTENING, fields[1].split_once(':')?.1, (inode, peer)))
    };
    let (listeners, others): (Vec<_>, Vec<_>) = table.lines().filter_map(row).partition(|row| row.0);
    let ports: HashSet<_> = listeners.into_iter().map(|(_, port, _)| port).collect();
    others.into_iter().filter(|(_, port, _)| ports.contains(port)).map(|(.., ends)| ends).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_servers_own_connection_to_another_is_no_clients() {
        let table = "sl local_address rem_address st tx_queue rx_queue tr tm->when retrnsmt uid timeout inode
            0: 00000000:01BD 00000000:0000 0A 0:0 0:0 0 0 0 11 1
            1: 010200C0:01BD 020200C0:C001 01 0:0 0:0 0 0 0 12 1
            2: 010200C0:C002 030200C0:01BD 01 0:0 0:0 0 0 0 13 1";
        assert_eq!(super::accepted(table), [(12, 0x0202_00C0)].into());
    }
}
