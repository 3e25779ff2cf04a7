//! A site's address moves to another of its nodes, and the clients follow it.

use std::net::IpAddr;

use hawser_e2e::{Lab, Site, converge, eventually, listing, privileged, sh};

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

#[test]
fn keepalived_keeps_the_address_on_a_node_that_is_well() {
    if !privileged() {
        return;
    }
    let lab = shared([Site::new("office").nodes(3)], &[]);
    let (nodes, address) = (lab.nodes("office"), format!("{}/24", IpAddr::from(FLOATING)));
    for node in &nodes {
        let (etc, mount) = (lab.dir().join(node), lab.mount(node));
        let (etc_text, mount) = (etc.to_str().unwrap(), mount.to_str().unwrap());
        let args = [
            "samba-failover",
            "--mount",
            mount,
            "--address",
            &address,
            "--interface",
            "lan0",
            "--etc",
            etc_text,
        ];
        let sets_up = || lab.hawser(node, &args).unwrap().status.success();
        sh(lab.dir(), &format!("mkdir -p {node}/{{samba,keepalived}}"));
        sh(&etc, "printf '[global]' > samba/smb.conf; echo theirs > keepalived/keepalived.conf");
        assert!(!sets_up());
        assert_eq!(sh(&etc, "cat */*; rm keepalived/*"), "theirs\n[global]");
        assert!(sets_up() && sets_up());
        let said = sh(
            &etc,
            "grep -c include samba/smb.conf; testparm -s --section-name=hawser --parameter-name=path samba/smb.conf",
        );
        assert_eq!(said, format!("1\n{mount}\n"));

        // It ends with the lab's machine.
        let mut keepalived = lab.command(node, "sh");
        let script =
            "exec keepalived -nlGP -f $PWD/keepalived/keepalived.conf -p $PWD/pid -r $PWD/vrrp.pid >log 2>&1";
        let mut keepalived = keepalived.args(["-c", script]).current_dir(&etc).spawn().unwrap();
        std::thread::spawn(move || keepalived.wait());
    }
    let holders = || {
        let addresses = |node| lab.command(node, "ip").arg("address").output().unwrap().stdout;
        Vec::from_iter(
            nodes.iter().filter(|node| String::from_utf8_lossy(&addresses(node)).contains(&address)),
        )
    };
    let mut first = Vec::new();
    eventually("one node to take the address", || {
        first = holders();
        first.len() == 1
    });
    let client = nodes.iter().find(|node| *node != first[0]).unwrap();
    sh(lab.mount(first[0]), "echo saved > hull.dwg");
    let reads_it = || {
        let said =
            lab.smbclient(client, FLOATING.into(), "alice").args(["-c", "get hull.dwg -"]).output().unwrap();
        String::from_utf8_lossy(&said.stdout).contains("saved\n")
    };
    eventually("the share", reads_it);
    lab.kill(first[0]).unwrap();
    eventually("the address to move", || matches!(holders()[..], [other] if other != first[0]));
    eventually("the share at the next node", reads_it);
}
