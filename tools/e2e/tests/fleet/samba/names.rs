//! Case, and names that Windows cannot hold.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use hawser_e2e::{Site, fleet_of, privileged, sh};

use super::{Client, shared};

#[test]
fn any_spelling_is_found_and_no_lookup_reads_the_directory() {
    if !privileged() {
        return;
    }
    let lab = shared([Site::new("shore")], &[]);
    // Samba itself reports each call by which it reads a directory.
    let config = lab.samba_config("shore");
    let audit = "full_audit:success = readdir\nfull_audit:failure = readdir\nfull_audit:syslog = no\n";
    let audited = fs::read_to_string(&config).unwrap().replace("vfs objects =", "vfs objects = full_audit");
    fs::write(&config, audited + audit + "[global]\nlog level = 1\n").unwrap();
    let has_listed =
        || fs::read_to_string(lab.dir().join("logs/shore-1.samba.log")).unwrap().contains("|readdir|");

    let mut alice = Client::new(&lab, "shore", "alice");
    alice.run("mkdir Ålesund");
    alice.put("åLESUND/Hull.DWG", "hull");
    alice.put("ÅLESUND/keel.dwg", "keel");
    assert_eq!(alice.get("ålesund/HULL.dwg"), "hull");
    assert_eq!(alice.names("ålesund/hull.dwg"), ["Hull.DWG"]);
    assert!(alice.ask("get ålesund/deck.dwg").contains("NT_STATUS_OBJECT_NAME_NOT_FOUND"));
    assert!(alice.ask("ls ålesund/deck.dwg").contains("NT_STATUS_NO_SUCH_FILE"));
    assert!(alice.ask("get bergen/deck.dwg").contains("NT_STATUS_OBJECT_PATH_NOT_FOUND"));
    assert!(
        alice.ask("rename Ålesund/keel.dwg Ålesund/HULL.DWG").contains("NT_STATUS_OBJECT_NAME_COLLISION")
    );
    alice.run("rename Ålesund/keel.dwg Ålesund/KEEL.dwg; rename Ålesund ÅLESUND");
    assert!(!has_listed());

    assert_eq!(alice.names("ålesund/*.dwg"), ["Hull.DWG", "KEEL.dwg"]);
    assert!(has_listed());
    assert_eq!(sh(lab.mount("shore"), "ls; cat ålesund/hull.dwg"), "ÅLESUND\nhull");
}

#[test]
fn names_that_windows_cannot_hold_are_reachable_even_in_a_fleet_that_minds_case() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore"]);
    lab.share("shore", &[]).unwrap();
    let names: [&[u8]; 8] = [
        b"rev:2.dwg",
        b"why?.txt",
        b"a\\b",
        b"ends in a dot.",
        b"space ",
        b"CON.txt",
        b"line\nbreak",
        b"Troms\xf8.dwg",
    ];
    for (number, name) in names.iter().enumerate() {
        let dir = lab.mount("shore").join(OsStr::from_bytes(name));
        fs::create_dir(&dir).unwrap();
        fs::write(dir.join(OsStr::from_bytes(name)), number.to_string()).unwrap();
    }
    let shown = Client::new(&lab, "shore", "root").names("*");
    // Another client, which has not listed them.
    let mut client = Client::new(&lab, "shore", "root");
    let mut found: Vec<_> = shown.iter().map(|name| client.get(&format!("{name}/{name}"))).collect();
    found.sort();
    assert_eq!(found, ["0", "1", "2", "3", "4", "5", "6", "7"], "{shown:?}");

    for (number, name) in shown.iter().enumerate() {
        client.run(&format!("rename {name}/{name} Plain{number}; rmdir {name}; del PLAIN{number}"));
    }
    assert_eq!(sh(lab.mount("shore"), "ls"), "");
}
