//! Getting a port under 1024, for a node that has given up root.
//!
//! The node learns its address from its data directory and from a name server, which root should not have to read. So it first
//! starts a *binder*: a process that may do nothing but bind, for one port. The node sends it sockets, and dismisses it once it listens.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};

use parking_lot::Mutex;
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};
use socket2::{Domain, Socket, Type};

const BACKLOG: i32 = 1024;

/// More than any address takes as text.
const REQUEST_BYTES: usize = 128;

/// It stands in for a right of the whole process, so there is one for the whole process.
static BINDER: Mutex<Option<(UnixStream, Child)>> = Mutex::new(None);

/// Starts `program`, which must call [`run_binder`]. Call it before giving up root.
pub fn start_binder(mut program: Command) -> io::Result<()> {
    let (ours, theirs) = UnixStream::pair()?;
    let child = program.stdin(OwnedFd::from(theirs)).spawn()?;
    *BINDER.lock() = Some((ours, child));
    Ok(())
}

/// The binder's whole life. It ends when the node hangs up.
pub fn run_binder() -> io::Result<()> {
    let kept = capabilities(None)?.permitted & CapabilitySet::NET_BIND_SERVICE;
    let sets = CapabilitySets { effective: kept, permitted: kept, inheritable: CapabilitySet::empty() };
    set_capabilities(None, sets)?;
    answer_all(io::stdin().as_fd().try_clone_to_owned()?.into())
}

/// After this, nothing can get the node another low port.
pub(crate) fn dismiss_binder() {
    let binder = BINDER.lock().take();
    if let Some((channel, mut child)) = binder {
        let _ = channel.shutdown(std::net::Shutdown::Both);
        let _ = child.wait();
    }
}

/// The listener does not block.
pub(crate) fn tcp(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    bind(&socket, address)?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

pub(crate) fn udp(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    bind(&socket, address)?;
    Ok(socket.into())
}

fn bind(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    match socket.bind(&address.into()) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => match &*BINDER.lock() {
            Some((channel, _)) => ask(channel, socket.as_fd(), address),
            None => Err(error),
        },
        outcome => outcome,
    }
}

/// A request is the address as text, with the socket. Its answer is an error number, or 0.
fn ask(mut channel: &UnixStream, socket: BorrowedFd<'_>, address: SocketAddr) -> io::Result<()> {
    let (text, sockets) = (address.to_string(), [socket]);
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&sockets));
    retry_on_intr(|| sendmsg(channel, &[IoSlice::new(text.as_bytes())], &mut control, SendFlags::NOSIGNAL))?;
    let mut answer = [0; 4];
    channel.read_exact(&mut answer)?;
    match i32::from_ne_bytes(answer) {
        0 => Ok(()),
        number => Err(io::Error::from_raw_os_error(number)),
    }
}

/// The first request fixes the port. It is made before the node has heard from any other.
fn answer_all(mut channel: UnixStream) -> io::Result<()> {
    let mut port = None;
    while let Some((socket, address)) = next_request(&channel)? {
        let is_its_own = *port.get_or_insert(address.port()) == address.port();
        let outcome = if is_its_own { rustix::net::bind(&socket, &address) } else { Err(Errno::ACCESS) };
        drop(socket);
        channel.write_all(&outcome.map_or_else(Errno::raw_os_error, |()| 0).to_ne_bytes())?;
    }
    Ok(())
}

fn next_request(channel: &UnixStream) -> io::Result<Option<(OwnedFd, SocketAddr)>> {
    let mut text = [0; REQUEST_BYTES];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC;
    let got = retry_on_intr(|| recvmsg(channel, &mut [IoSliceMut::new(&mut text)], &mut control, flags))?;
    if got.bytes == 0 {
        return Ok(None);
    }
    let socket = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
        _ => None,
    });
    let address = String::from_utf8_lossy(&text[..got.bytes]).parse::<SocketAddr>().ok();
    socket.zip(address).map(Some).ok_or_else(|| io::Error::other("the node sent no socket, or no address"))
}

#[test]
fn the_binder_binds_one_port_and_ends_with_its_channel() {
    let (ours, theirs) = UnixStream::pair().unwrap();
    let binder = std::thread::spawn(|| answer_all(theirs));
    let bound_at = |port: u16| {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        ask(&ours, socket.as_fd(), SocketAddr::from(([127, 0, 0, 1], port)))?;
        UdpSocket::from(socket).local_addr()
    };
    let first = bound_at(0).unwrap();
    assert!(first.ip().is_loopback() && first.port() != 0);
    assert_eq!(bound_at(first.port()).unwrap_err().kind(), ErrorKind::PermissionDenied);
    assert!(bound_at(0).is_ok());
    drop(ours);
    binder.join().unwrap().unwrap();
}
