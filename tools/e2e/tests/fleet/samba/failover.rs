//! A site's address moves to another of its nodes, and the clients follow it.

use std::net::IpAddr;

use hawser_e2e::{Lab, Site, converge, listing, privileged};

use super::{Client, shared};

const FLOATING: [u8; 4] = [10, 42, 1, 200];

/// What keepalived does, apart from deciding when.
fn move_address(lab: &Lab, verb: &str, node: &str) {
    let address = format!("{}/24", IpAddr::from(FLOATING));
    assert!(
        lab.command(node, "ip").args(["address", verb, &address, "dev", "lan0"]).status().unwrap().success()
    );
    // In place of its announcement.
    assert!(lab.command("office-3", "ip").args(["neighbour", "flush", "all"]).status().unwrap().success());
}

#[test]
fn clients_find_every_closed_file_at_the_next_node_and_are_refused_by_the_dead_one() {
    if !privileged() {
        return;
    }
    let lab = shared([Site::new("office").nodes(3)], &[]);
    let connect = |server| Client::connect(&lab, "office-3", server, "alice");
    move_address(&lab, "add", "office-1");
    let mut alice = connect(FLOATING.into());
    alice.put("hull.dwg", "saved");
    alice.run("setmode hull.dwg +h");
    alice.hold("hull.dwg");

    lab.kill("office-1").unwrap();
    assert!(alice.ask("mkdir lost").contains("NT_STATUS"));
    let refusal = connect(FLOATING.into()).ask("ls");
    assert!(refusal.contains("NT_STATUS") && !refusal.contains("blocks available"), "{refusal}");
    move_address(&lab, "delete", "office-1");
    move_address(&lab, "add", "office-2");
    let mut alice = connect(FLOATING.into());
    assert_eq!(alice.get("hull.dwg"), "saved");
    assert!(alice.run("allinfo hull.dwg").contains("attributes: HA"));
    alice.put("keel.dwg", "later");

    // A node that has stopped cleanly leaves an empty directory, which must not be served.
    lab.start("office-1").unwrap();
    assert_eq!(connect(lab.address("office-1").ip()).get("keel.dwg"), "later");
    lab.stop("office-1").unwrap();
    assert!(connect(lab.address("office-1").ip()).ask("ls").contains("tree connect failed"));
    converge(&lab);
    assert_eq!(listing(lab.mount("office-3")), ["hull.dwg = saved", "keel.dwg = later"]);
}
