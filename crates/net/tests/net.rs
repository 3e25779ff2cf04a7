//! Calls, links and joining, over loopback.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_model::{NodeId, Time};
use hawser_net::{
    CallError, LaneReceiver, LaneSender, Link, Links, MAX_CALL_BYTES, MAX_MESSAGE_BYTES, Net, NodeAddr,
    Route, Service, ask_to_join,
};
use hawser_trust::Credentials;
use parking_lot::Mutex;
use quinn::crypto::rustls::QuicClientConfig;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket};
use tokio::sync::watch;

fn fleet() -> (Credentials, Credentials) {
    let bergen = Credentials::found_fleet("bergen".parse().unwrap());
    let skarv = bergen.for_site(&"skarv".parse().unwrap()).unwrap();
    (bergen, skarv)
}

async fn node(site: &Credentials, id: u64) -> (Net, NodeAddr) {
    let net = Net::bind("127.0.0.1:0", site.identity(NodeId(id))).await.unwrap();
    net.serve(Service::Site, |_, request| async { request });
    let address = NodeAddr { id: NodeId(id), address: net.local_addr().to_string() };
    (net, address)
}

async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), work).await.expect("it never happened")
}

fn route(to: &Net, addresses: &[&str]) -> [Route; 1] {
    [Route { site: to.site(), addresses: addresses.iter().map(|a| a.to_string()).collect(), vital: false }]
}

/// The first links on which a message gets through each way.
async fn working(a: &Links, b: &Links) -> (Link, Link) {
    let greet = async |links: &Links| loop {
        let mut link = links.next().await;
        let _ = link.control.tx.send("hello".into()).await;
        let crossed = tokio::time::timeout(Duration::from_secs(1), link.log.tx.closed()).await.is_ok();
        if !crossed && link.control.rx.recv().await.is_ok() {
            break link;
        }
    };
    soon(async { tokio::join!(greet(a), greet(b)) }).await
}

#[tokio::test]
async fn pipelined_calls_are_handled_in_order_and_answered_in_any() {
    let (bergen, _) = fleet();
    let ((a, _), (b, at_b)) = (node(&bergen, 1).await, node(&bergen, 2).await);
    let seen = Arc::new(Mutex::new(Vec::new()));
    let log = seen.clone();
    b.serve(Service::Raft, move |caller, request| {
        log.lock().push((caller, request[0]));
        async move {
            if request[0] == 0 {
                std::future::pending::<()>().await;
            }
            request
        }
    });
    let mut replies = Vec::new();
    for number in 0..200u8 {
        let request = Bytes::from(vec![number; 1 + 5000 * usize::from(number)]);
        replies.push((request.clone(), a.send(&at_b, Service::Raft, request).await.unwrap()));
    }
    for (request, reply) in replies.drain(1..) {
        assert_eq!(soon(reply).await, Ok(request));
    }
    assert_eq!(*seen.lock(), (0..200).map(|number| (NodeId(1), number)).collect::<Vec<_>>());
    b.shutdown();
    assert_eq!(soon(replies.remove(0).1).await, Err(CallError::Broken));
}

#[tokio::test]
async fn a_call_reaches_only_the_named_node_of_the_same_site() {
    let ((bergen, skarv), (foreign, _)) = (fleet(), fleet());
    let (_server, at_server) = node(&bergen, 1).await;
    let call = async |from: &Credentials, to: &NodeAddr, size: usize| {
        soon(node(from, 2).await.0.call(to, Service::Site, vec![0; size].into())).await
    };
    assert!(call(&bergen, &at_server, 1).await.is_ok());
    assert_eq!(call(&bergen, &at_server, MAX_CALL_BYTES + 1).await, Err(CallError::TooLarge));
    let predecessor = NodeAddr { id: NodeId(9), ..at_server.clone() };
    for (from, to) in [(&skarv, &at_server), (&foreign, &at_server), (&bergen, &predecessor)] {
        assert!(matches!(call(from, to, 1).await, Err(CallError::Unreachable(_))));
    }
}

#[tokio::test]
async fn a_call_goes_through_a_third_node_where_there_is_no_direct_path() {
    let (bergen, _) = fleet();
    let [(a, _), (b, at_b), (c, at_c)] =
        [node(&bergen, 1).await, node(&bergen, 2).await, node(&bergen, 3).await];
    for (from, to, at) in [(&a, &b, &at_b), (&b, &c, &at_c)] {
        to.serve(Service::Raft, |caller, _| async move { caller.0.to_string().into() });
        soon(from.call(at, Service::Raft, Bytes::new())).await.unwrap();
    }
    let closed = TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let cut_off = |id| NodeAddr { id: NodeId(id), address: closed.local_addr().unwrap().to_string() };
    let relayed = async || loop {
        if let Ok(reply) = a.call(&cut_off(3), Service::Raft, vec![7; 5 << 20].into()).await {
            break reply;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    assert_eq!(soon(relayed()).await, "1", "the caller is known for who it is");
    let unknown = soon(a.call(&cut_off(4), Service::Raft, Bytes::new())).await;
    assert!(matches!(unknown, Err(CallError::Unreachable(_))));
}

#[tokio::test]
async fn strangers_cannot_keep_members_from_the_port() {
    let (bergen, _) = fleet();
    let ((a, _), (_b, at_b)) = (node(&bergen, 1).await, node(&bergen, 2).await);
    let mut strangers = Vec::new();
    for _ in 0..300 {
        strangers.push(TcpStream::connect(&at_b.address).await.unwrap());
    }
    strangers[299].write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(soon(a.call(&at_b, Service::Site, "x".into())).await, Ok("x".into()));
}

/// Whether a connection that has yet to say anything is still open.
async fn is_still_heard(stream: &TcpStream) -> bool {
    tokio::time::timeout(Duration::from_millis(500), stream.peek(&mut [0])).await.is_err()
}

#[tokio::test]
async fn one_host_cannot_push_out_a_slow_member_at_another() {
    let (_b, at_b) = node(&fleet().0, 2).await;
    let slow = TcpStream::connect(&at_b.address).await.unwrap();
    let mut strangers = Vec::new();
    for _ in 0..300 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        strangers.push(socket.connect(at_b.address.parse().unwrap()).await.unwrap());
    }
    soon(strangers[0].peek(&mut [0])).await.ok();
    assert!(is_still_heard(&slow).await);
}

#[tokio::test]
async fn forged_handshakes_push_nobody_out_and_members_still_get_in() {
    let ((bergen, skarv), (foreign, _)) = (fleet(), fleet());
    let ((a, at_a), (b, _)) = (node(&bergen, 1).await, node(&skarv, 2).await);
    let links_a = a.open_links(None);

    // The first packets of clients that never hear the answers.
    let client = QuicClientConfig::try_from(foreign.identity(NodeId(3)).client).unwrap();
    let config = quinn::ClientConfig::new(Arc::new(client));
    let mut forger = quinn_proto::Endpoint::new(Arc::default(), None, false, None);
    let forge = |_| {
        let (now, to, mut packet) = (Instant::now(), at_a.address.parse().unwrap(), Vec::new());
        let (_, mut attempt) = forger.connect(now, config.clone(), to, "anyone").unwrap();
        assert!(attempt.poll_transmit(now, 1, &mut packet).is_some());
        packet
    };
    let forged: Vec<_> = (0..400).map(forge).collect();

    let slow = TcpStream::connect(&at_a.address).await.unwrap();
    for packet in forged {
        // A socket for each, so that answers which are sent again cannot crowd out this one.
        let (outlet, mut answer) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), [0; 2000]);
        outlet.send_to(&packet, &at_a.address).await.unwrap();
        // A long header names the connection that it is meant for, and then the one that it is from.
        let name = &packet[7 + usize::from(packet[5])..][..8];
        while answer[0] & 0x80 == 0 || answer[6..14] != *name {
            soon(outlet.recv(&mut answer)).await.unwrap();
        }
    }
    assert!(is_still_heard(&slow).await);

    let links_b = b.open_links(None);
    links_b.set_routes(&route(&a, &[&at_a.address]));
    working(&links_a, &links_b).await;
}

#[tokio::test]
async fn a_token_is_shown_only_to_the_site_that_issued_it() {
    let ((bergen, skarv), (foreign, _)) = (fleet(), fleet());
    let token = bergen.invite("oslo".parse().unwrap(), 0, Vec::new(), Time(0)).unwrap();
    for (site, trusted) in [(&bergen, true), (&skarv, false), (&foreign, false)] {
        let (net, at) = node(site, 1).await;
        net.serve_joins(|request| async { request });
        assert_eq!(ask_to_join(&token, &at.address, b"token").await.is_ok(), trusted);
    }
}

#[tokio::test]
async fn sites_that_dial_each_other_at_once_agree_on_one_link() {
    let (bergen, skarv) = fleet();
    let ((a, at_a), (b, at_b)) = (node(&bergen, 1).await, node(&skarv, 2).await);
    let (_follower, at_follower) = node(&skarv, 3).await;
    let (links_a, links_b) = (a.open_links(None), b.open_links(None));
    links_a.set_routes(&route(&b, &[&at_follower.address, &at_b.address]));
    links_b.set_routes(&route(&a, &[&at_a.address]));
    let (to_b, to_a) = working(&links_a, &links_b).await;
    assert_eq!((to_b.peer, to_a.peer, links_a.connected()), (b.site(), a.site(), vec![b.site()]));

    drop(to_b.log);
    soon(to_a.bulk.tx.closed()).await;
    working(&links_a, &links_b).await;
}

#[tokio::test]
async fn a_lane_that_is_not_read_fills_up_and_holds_up_no_other() {
    let (bergen, skarv) = fleet();
    let ((a, at_a), (b, _)) = (node(&bergen, 1).await, node(&skarv, 2).await);
    let (links_a, links_b) = (a.open_links(None), b.open_links(None));
    links_b.set_routes(&route(&a, &[&at_a.address]));
    let (near, mut far) = working(&links_a, &links_b).await;
    let message =
        |number: usize| Bytes::from(vec![number as u8; [0, 100, 1 << 20, MAX_MESSAGE_BYTES][number % 4]]);
    let log = near.log.tx.clone();
    let flood = tokio::spawn(async move {
        for number in 0..40 {
            log.send(message(number)).await.unwrap();
        }
    });
    for number in 0..40 {
        near.wants.tx.send(message(number)).await.unwrap();
        near.bulk.tx.send(message(number)).await.unwrap();
        assert_eq!(soon(far.wants.rx.recv()).await, Ok(message(number)));
        assert_eq!(soon(far.bulk.rx.recv()).await, Ok(message(number)));
    }
    assert!(!flood.is_finished());
    for number in 0..40 {
        assert_eq!(soon(far.log.rx.recv()).await, Ok(message(number)));
    }
}

#[tokio::test]
async fn a_cap_holds_back_what_a_site_sends_and_what_it_is_sent() {
    let (bergen, skarv) = fleet();
    let ((a, at_a), (b, _)) = (node(&bergen, 1).await, node(&skarv, 2).await);
    let (links_a, links_b) = (a.open_links(None), b.open_links(NonZeroU64::new(100_000)));
    links_b.set_routes(&route(&a, &[&at_a.address]));
    let (mut ashore, mut aboard) = working(&links_a, &links_b).await;
    let time = async |from: &LaneSender, to: &mut LaneReceiver| {
        let started = Instant::now();
        from.send(vec![0; 300_000].into()).await.unwrap();
        soon(to.recv()).await.map(|_| started.elapsed()).unwrap()
    };
    let (inward, outward) =
        tokio::join!(time(&ashore.bulk.tx, &mut aboard.bulk.rx), time(&aboard.bulk.tx, &mut ashore.bulk.rx));
    assert!(inward.min(outward) > Duration::from_millis(2900), "{inward:?} {outward:?}");
}

#[tokio::test]
async fn a_link_to_a_node_that_vanishes_is_noticed_and_opened_again() {
    let (bergen, skarv) = fleet();
    let (b, _) = node(&skarv, 2).await;
    // A runtime that nobody drives is a machine that has lost its power: it does not say goodbye.
    let (identity, (found, address)) = (bergen.identity(NodeId(1)), tokio::sync::oneshot::channel());
    let (power, mut powered) = watch::channel(true);
    std::thread::spawn(move || {
        let machine = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let net = machine.block_on(Net::bind("127.0.0.1:0", identity)).unwrap();
        let links = machine.block_on(async { net.open_links(None) });
        found.send(net.local_addr().to_string()).unwrap();
        while machine.block_on(powered.wait_for(|on| !on)).is_ok() {
            while !*powered.borrow() {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        drop(links);
    });
    let links = b.open_links(None);
    links.set_routes(&[Route { site: bergen.site(), addresses: vec![address.await.unwrap()], vital: false }]);
    let link = soon(links.next()).await;
    power.send_replace(false);
    soon(link.log.tx.closed()).await;
    power.send_replace(true);
    soon(links.next()).await;
}

#[tokio::test]
async fn where_udp_is_blocked_a_link_uses_tcp_and_is_replaced_when_it_falls_silent() {
    let (bergen, skarv) = fleet();
    let ((a, at_a), (b, _)) = (node(&bergen, 1).await, node(&skarv, 2).await);
    // A relay whose connections go dead for good, without closing, whenever the wire changes state.
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let via = relay.local_addr().unwrap().to_string();
    let (wire, up) = watch::channel(true);
    tokio::spawn(async move {
        while let Ok((mut near, _)) = relay.accept().await {
            let (mut far, mut up) = (TcpStream::connect(&at_a.address).await.unwrap(), up.clone());
            tokio::spawn(async move {
                if *up.borrow_and_update() {
                    tokio::select! {
                        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return,
                        _ = up.changed() => {}
                    }
                }
                std::future::pending::<()>().await;
            });
        }
    });
    let (links_a, links_b) = (a.open_links(None), b.open_links(None));
    links_b.set_routes(&route(&a, &[&via]));
    let _old = working(&links_a, &links_b).await;

    wire.send_replace(false);
    soon(async {
        while !(links_a.connected().is_empty() && links_b.connected().is_empty()) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    wire.send_replace(true);
    working(&links_a, &links_b).await;
}

#[tokio::test]
async fn a_node_of_the_release_before_is_refused_by_its_own_site() {
    use hawser_model::codec;
    use tokio::io::AsyncReadExt;

    let (bergen, _) = fleet();
    let (server, at_server) = node(&bergen, 1).await;
    let tcp = TcpStream::connect(&at_server.address).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(bergen.identity(NodeId(2)).client);
    let mut stream = soon(connector.connect(hawser_trust::server_name(server.site()), tcp)).await.unwrap();
    let greeting_of_7106f08 = codec::encode(&(0u8, at_server.id, Service::Site, "127.0.0.1:1"));
    stream.write_u32(greeting_of_7106f08.len() as u32).await.unwrap();
    stream.write_all(&greeting_of_7106f08).await.unwrap();
    stream.flush().await.unwrap();
    let mut answer = vec![0; soon(stream.read_u32()).await.unwrap() as usize];
    soon(stream.read_exact(&mut answer)).await.unwrap();
    let other_release = 6u8;
    assert_eq!(answer, codec::encode(&Err::<(), _>(other_release)));
}
