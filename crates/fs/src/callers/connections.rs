//! Whether a server's process still has a connection from a client.

use std::collections::HashSet;
use std::fs;
use std::io::ErrorKind;

use serde::{Deserialize, Serialize};

/// The state of a listening socket in `/proc/net/tcp`.
const LISTENING: &str = "0A";

/// One of a process's sockets.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Socket {
    descriptor: u32,
    inode: u64,
}

/// A TCP connection that a process has accepted, which is the `known` one for as long as it has that. `None` if it is hidden.
pub(crate) fn connection(pid: u32, known: Option<Socket>) -> Option<Option<Socket>> {
    if let Some(Socket { descriptor, .. }) = known
        && socket(pid, descriptor)? == known
    {
        return Some(known);
    }
    let mut sockets = Vec::new();
    for entry in fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten() {
        sockets.extend(socket(pid, entry.file_name().to_str()?.parse().ok()?)?);
    }
    if sockets.is_empty() {
        return Some(None);
    }
    let read = |table| fs::read_to_string(format!("/proc/{pid}/net/{table}"));
    let accepted = accepted(&(read("tcp").ok()? + &read("tcp6").unwrap_or_default()));
    Some(sockets.into_iter().find(|socket| accepted.contains(&socket.inode)))
}

fn socket(pid: u32, descriptor: u32) -> Option<Option<Socket>> {
    let link = match fs::read_link(format!("/proc/{pid}/fd/{descriptor}")) {
        Ok(link) => link,
        Err(error) => return (error.kind() == ErrorKind::NotFound).then_some(None),
    };
    let inode = link.to_str().and_then(|it| it.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok());
    Some(inode.map(|inode| Socket { descriptor, inode }))
}

/// The inodes of the connections in `table` whose own port has a listener.
fn accepted(table: &str) -> HashSet<u64> {
    let row = |line| {
        let fields = Vec::from_iter(str::split_whitespace(line));
        let inode: u64 = fields.get(9)?.parse().ok()?;
        Some((fields[3] == LISTENING, fields[1].split_once(':')?.1, inode))
    };
    let (listeners, others): (Vec<_>, Vec<_>) = table.lines().filter_map(row).partition(|row| row.0);
    let ports: HashSet<_> = listeners.into_iter().map(|(_, port, _)| port).collect();
    others.into_iter().filter(|(_, port, _)| ports.contains(port)).map(|(.., inode)| inode).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_servers_own_connection_to_another_is_no_clients() {
        let table = "sl local_address rem_address st tx_queue rx_queue tr tm->when retrnsmt uid timeout inode
            0: 00000000:01BD 00000000:0000 0A 0:0 0:0 0 0 0 11 1
            1: 010200C0:01BD 020200C0:C001 01 0:0 0:0 0 0 0 12 1
            2: 010200C0:C002 030200C0:01BD 01 0:0 0:0 0 0 0 13 1";
        assert_eq!(super::accepted(table), [12].into());
    }
}
