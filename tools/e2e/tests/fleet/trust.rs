//! Who is kept out, and that nothing changes when they try.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use hawser_e2e::{eventually, noise, privileged};
use hawser_model::{Genesis, NodeId, codec};
use hawser_net::{LaneReceiver, LaneSender, Link, Net, Route};
use hawser_trust::{Credentials, Token};
use tokio::runtime::Runtime;

use crate::by_hand::{Machine, assert_refused, free_address, succeeded};

#[test]
fn a_stranger_on_the_port_learns_nothing_and_is_logged() {
    if !privileged() {
        return;
    }
    let bergen = Machine::primary("bergen");
    let before = bergen.standing();
    for junk in [b"GET / HTTP/1.1\r\n\r\n".to_vec(), noise(1, 100_000), b"\x16\x03\x01\xff\xff".to_vec()] {
        let (mut stranger, mut heard) = (TcpStream::connect(&bergen.address).unwrap(), Vec::new());
        let _ = (stranger.write_all(&junk), stranger.read_to_end(&mut heard));
        assert!(heard.len() <= 7, "it was told more than a TLS alert: {heard:?}");
    }
    eventually("a warning", || bergen.log().contains("not a Hawser node"));
    assert_eq!(bergen.standing(), before);
}

#[test]
fn a_token_works_once_across_nodes_and_restarts_and_not_after_it_expires() {
    if !privileged() {
        return;
    }
    let mut first = Machine::primary("bergen");
    let mut others = [first.enrol("bergen"), first.enrol("bergen")];
    eventually("three voters", || first.ok(&["status"]).matches("follower").count() == 2);
    let (used, unused) = (first.invite("skarv"), first.invite("oslo"));
    let brief = first.ok(&["invite", "--site", "tromso", "--expires", "0.001"]);
    succeeded(Machine::blank().join(&used));

    first.signal("KILL");
    others.iter_mut().for_each(|node| assert_eq!(node.signal("TERM"), Some(0)));
    std::thread::scope(|scope| {
        others.iter_mut().chain([&mut first]).for_each(|node| drop(scope.spawn(|| node.serve())))
    });
    eventually("three voters", || first.ok(&["status"]).matches("follower").count() == 2);
    let since = first.invite("oslo");
    first.signal("KILL");

    let late = Machine::blank();
    let peers = || others[0].json(&["status"])["peers"].clone();
    assert_refused(late.join(&used), "already been used");
    assert_refused(late.join(&brief), "expired");
    assert_refused(late.join(&unused[..unused.len() - 1]), "not a whole token");
    // For all that the site knows, it has been restored to before this one was used.
    assert_refused(late.join(&unused), "has restarted since it issued");
    assert!(!late.data.exists());
    assert_eq!(peers().as_array().unwrap().len(), 1);
    succeeded(late.join(&since));
    assert_refused(Machine::blank().join(&since), "already been used");
    assert_eq!(peers().as_array().unwrap().len(), 2);
}

#[test]
fn a_site_adds_nodes_to_itself_without_the_primary_and_to_no_other() {
    if !privileged() {
        return;
    }
    let mut bergen = Machine::primary("bergen");
    let skarv = bergen.enrol("skarv");
    let invited_ashore = bergen.enrol("skarv");
    fs::write(skarv.mount.join("log"), "calm").unwrap();
    bergen.signal("KILL");
    let invited_aboard = skarv.enrol("skarv");
    for node in [&invited_ashore, &invited_aboard] {
        assert_eq!(fs::read_to_string(node.mount.join("log")).unwrap(), "calm");
    }
    for site in ["bergen", "oslo"] {
        assert_refused(skarv.hawser(&["invite", "--site", site]), "ask a node of the primary site");
    }
}

#[test]
fn a_node_of_another_fleet_is_no_peer() {
    if !privileged() {
        return;
    }
    let mut bergen = Machine::primary("bergen");
    let skarv = bergen.enrol("skarv");
    let token = bergen.invite("oslo");
    skarv.ok(&["wait"]);
    bergen.signal("TERM");
    let before = skarv.standing();

    let mut usurper = Machine::blank();
    usurper.ok(&["init", "--site", "bergen", "--listen", &bergen.address]);
    usurper.serve();
    fs::create_dir(usurper.mount.join("foreign")).unwrap();
    eventually("a warning", || skarv.log().contains("not a node of this fleet"));
    assert_refused(Machine::blank().join(&token), "not a node of this fleet");
    assert_eq!(skarv.standing(), before);
    assert_eq!(skarv.json(&["status"])["peers"][0]["connected"], false);
    assert_eq!(usurper.json(&["status"])["peers"], serde_json::json!([]));
}

#[test]
fn a_relay_cannot_alter_an_entry() {
    if !privileged() {
        return;
    }
    let runtime = Runtime::new().unwrap();
    let (mut bergen, mut skarv, front) = (Machine::blank(), Machine::blank(), free_address());
    // Once this door has closed, neither site is where it says, so they meet only through the relay.
    let door = runtime.spawn(forward(front.clone(), bergen.address.clone()));
    bergen.ok(&["init", "--site", "bergen", "--listen", &bergen.address, "--advertise", &front]);
    bergen.serve();
    let token = bergen.invite("skarv");
    skarv.ok(&["join", "--listen", &skarv.address, "--advertise", &free_address(), "--token", &token]);
    let (oslo, genesis) = runtime.block_on(join_as_attacker(&bergen.invite("oslo"), &front));
    door.abort();
    let _ = runtime.block_on(door);
    skarv.serve();

    let lying = Arc::new(AtomicBool::new(true));
    let skarv_id = runtime.block_on(join_as_attacker(&bergen.invite("skarv"), &bergen.address)).0.site();
    let ends = [(genesis.primary.id, &bergen), (skarv_id, &skarv)];
    let routes = ends.map(|(site, node)| Route { site, addresses: vec![node.address.clone()], vital: true });
    runtime.spawn(relay(oslo, routes, lying.clone()));

    fs::create_dir(bergen.mount.join("before")).unwrap();
    eventually("an entry that is passed on as it was", || skarv.mount.join("before").exists());
    fs::create_dir(bergen.mount.join("pay-Ingrid")).unwrap();
    eventually("an error", || skarv.log().contains("signature"));
    assert!(!skarv.mount.join("pay-Ingrid").exists());
    lying.store(false, SeqCst);
    eventually("the true entry", || skarv.mount.join("pay-Ingrid").exists());
    assert!(!skarv.mount.join("pay-myself").exists());
}

async fn forward(from: String, to: String) {
    let listener = tokio::net::TcpListener::bind(from).await.unwrap();
    while let Ok((mut near, _)) = listener.accept().await {
        let mut far = tokio::net::TcpStream::connect(&to).await.unwrap();
        let _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
    }
}

/// Redeems a token by speaking the protocol, to get at what it grants.
async fn join_as_attacker(token: &str, address: &str) -> (Credentials, Genesis) {
    type Grant =
        (Credentials, Genesis, hawser_model::Tenure, Vec<String>, Vec<String>, hawser_model::Founding);
    let token: Token = token.parse().unwrap();
    let application = codec::encode(&(&token, free_address(), false));
    let reply = hawser_net::ask_to_join(&token, address, &application).await.unwrap();
    let (credentials, genesis, ..) = codec::decode::<Result<Grant, String>>(&reply).unwrap().unwrap();
    (credentials, genesis)
}

/// A member of the fleet that passes two sites' logs to each other as its own.
async fn relay(credentials: Credentials, routes: [Route; 2], lying: Arc<AtomicBool>) {
    let net = Net::bind("127.0.0.1:0", credentials.identity(NodeId(1))).await.unwrap();
    loop {
        let links = net.open_links(None);
        links.set_routes(&routes);
        let (Link { log: a, control: _c, wants: _w, bulk: _b, .. }, b) =
            (links.next().await, links.next().await);
        let Link { log: b, control: _c, wants: _w, bulk: _b, .. } = b;
        tokio::select! {
            _ = rewrite(a.rx, b.tx, &lying) => {}
            _ = rewrite(b.rx, a.tx, &lying) => {}
        }
        drop(links);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

async fn rewrite(mut from: LaneReceiver, to: LaneSender, lying: &AtomicBool) -> Option<()> {
    let mut unpacker = zstd::stream::write::Decoder::new(Vec::new()).unwrap();
    let mut packer = zstd::stream::write::Encoder::new(Vec::new(), 1).unwrap();
    loop {
        unpacker.write_all(&from.recv().await.ok()?).and_then(|()| unpacker.flush()).unwrap();
        let mut message = std::mem::take(unpacker.get_mut());
        if let Some(at) = message.windows(6).position(|text| text == b"Ingrid").filter(|_| lying.load(SeqCst))
        {
            message[at..at + 6].copy_from_slice(b"myself");
        }
        packer.write_all(&message).and_then(|()| packer.flush()).unwrap();
        to.send(std::mem::take(packer.get_mut()).into()).await.ok()?;
    }
}

#[test]
fn a_revocation_voids_the_tokens_for_that_site_and_no_others() {
    if !privileged() {
        return;
    }
    let bergen = Machine::primary("bergen");
    let mut skarv = bergen.enrol("skarv");
    skarv.signal("TERM");
    let rekey = |token: &str| skarv.hawser(&["rekey", "--token", token]);
    let unrelated = bergen.invite("oslo");
    for _revocation in 0..2 {
        let (to_join, to_rekey) = (bergen.invite("skarv"), bergen.invite("skarv"));
        bergen.ok(&["site", "revoke", "skarv", "--yes"]);
        assert_refused(Machine::blank().join(&to_join), "were revoked");
        assert_refused(rekey(&to_rekey), "were revoked");
        succeeded(rekey(&bergen.invite("skarv")));
    }
    succeeded(Machine::blank().join(&unrelated));
    skarv.serve();
    succeeded(Machine::blank().join(&skarv.invite("skarv")));
}

#[test]
fn a_stranger_cannot_fill_the_log() {
    if !privileged() {
        return;
    }
    let bergen = Machine::primary("bergen");
    let (token, runtime) = (bergen.invite("skarv").parse().unwrap(), Runtime::new().unwrap());
    let before = bergen.log().lines().count();
    for _ in 0..300 {
        runtime.block_on(hawser_net::ask_to_join(&token, &bergen.address, b"nonsense")).unwrap();
        TcpStream::connect(&bergen.address).unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    }
    let log = bergen.log();
    assert!(log.contains("refused a request to join") && log.contains("keeps recurring"), "{log}");
    assert!(log.lines().count() < before + 100, "{log}");
}
