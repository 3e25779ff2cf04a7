//! DOS attributes and access lists, set at one site and obeyed at another.

use hawser_e2e::{Lab, converge, listing, privileged, seal, sh};

use super::{Client, shore_and_vessel};

fn smbcacls(lab: &Lab, at: &str, user: &str, args: &[&str]) -> String {
    let mut smbcacls = lab.command(at, "smbcacls");
    smbcacls.args([format!("//{}/tree", lab.address(at).ip()), format!("--user={user}%{user}")]);
    let output = smbcacls.args(["--configfile=/dev/null", "--numeric"]).args(args).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn attributes_and_lists_replicate(config: &[&str]) {
    if !privileged() {
        return;
    }
    let lab = shore_and_vessel(config);
    let mut alice = Client::new(&lab, "shore", "alice");
    alice.run("mkdir tender");
    let full = "ALLOWED/3/0x1f01ff";
    let list = format!("ACL:S-1-22-1-7001:{full},ACL:S-1-22-1-7002:{full}");
    smbcacls(&lab, "shore", "alice", &["tender", "--set", &list]);
    alice.run("mkdir tender/secret");
    alice.put("tender/secret/price.txt", "41");
    alice.put("hull.dwg", "hull");
    alice.put("hull.dwg:Zone.Identifier", "zone");
    alice.run("setmode hull.dwg +rhs");
    converge(&lab);

    let [mut bob, mut carol] = ["bob", "carol"].map(|user| Client::new(&lab, "vessel", user));
    let described = bob.run("allinfo hull.dwg");
    assert!(described.contains("attributes: RHSA"), "{described}");
    let created = |text: &str| text.lines().find(|line| line.starts_with("create_time")).unwrap().to_owned();
    assert_eq!(created(&described), created(&alice.run("allinfo hull.dwg")));
    assert_eq!(bob.get("hull.dwg:Zone.Identifier"), "zone");
    for path in ["tender", "tender/secret/price.txt"] {
        assert_eq!(smbcacls(&lab, "vessel", "bob", &[path]), smbcacls(&lab, "shore", "alice", &[path]));
    }
    bob.put("tender/secret/price.txt", "42");
    assert_eq!(bob.names("*"), ["hull.dwg", "tender"]);

    // Carol is in the same group as they are, but not on the list.
    assert_eq!(carol.names("*"), ["hull.dwg"]);
    for command in [
        "ls tender/NAME",
        "ls tender/NAME/*",
        "get tender/NAME/price.txt",
        "allinfo tender/NAME",
        "mkdir tender/NAME",
    ] {
        let answers = ["secret", "SECRET", "absent"]
            .map(|name| carol.ask(&command.replace("NAME", name)).replace(name, ""));
        assert!(answers[0].contains("NT_STATUS_ACCESS_DENIED"), "{answers:?}");
        assert!(answers.iter().all(|answer| *answer == answers[0]), "{answers:?}");
    }
    assert!(carol.ask("ls tender/*").contains("NT_STATUS_ACCESS_DENIED"));
    let on_the_mount = "as() { setpriv --reuid $1 --regid 7000 --clear-groups cat tender/secret/price.txt; }
        as 7002; as 7003 2>&1 | grep -o denied || true";
    assert_eq!(sh(lab.mount("vessel"), on_the_mount), "42denied\n");
    hears_only_of_what_she_may_read(&lab, &mut bob);

    // What two sites make alike has the same list, and so merges.
    converge(&lab);
    lab.cut("vessel").unwrap();
    for site in ["shore", "vessel"] {
        let mut alice = Client::new(&lab, site, "alice");
        alice.run("mkdir tender/new");
        alice.put(&format!("tender/new/{site}"), site);
        seal(&lab, site);
    }
    lab.heal("vessel").unwrap();
    converge(&lab);
    assert_eq!(listing(lab.mount("shore").join("tender/new")), ["shore = shore", "vessel = vessel"]);
}

fn hears_only_of_what_she_may_read(lab: &Lab, bob: &mut Client) {
    let heard = tempfile::NamedTempFile::new().unwrap();
    let mut watch = lab.smbclient("vessel", lab.address("vessel").ip(), "carol");
    let mut watch = watch.args(["-c", "notify /"]).stdout(heard.reopen().unwrap()).spawn().unwrap();
    let mut hears_of = |name: &str| {
        hawser_e2e::eventually("a notification", || {
            bob.run(&format!("mkdir tender/bid; rmdir tender/bid; mkdir {name}; rmdir {name}"));
            std::fs::read_to_string(&heard).unwrap().contains(name)
        })
    };
    hears_of("first");
    hears_of("second");
    watch.kill().unwrap();
    watch.wait().unwrap();
    let heard = std::fs::read_to_string(&heard).unwrap();
    assert!(!heard.contains("bid"), "{heard}");
}

#[test]
fn attributes_and_posix_lists_replicate() {
    attributes_and_lists_replicate(&[]);
}

#[test]
fn attributes_and_windows_lists_replicate() {
    attributes_and_lists_replicate(&["--windows-acls"]);
}
