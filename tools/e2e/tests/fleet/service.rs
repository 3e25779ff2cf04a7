//! What the Debian package installs: the unit's command line under the unit's limits, and completions.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use hawser_e2e::{Lab, Site, Topology, eventually, hawser_binary, privileged, sh};
use hawser_lab::Options;

const UNIT: &str = include_str!("../../../../debian/hawser.service");

fn setting(name: &str) -> &'static str {
    let value = UNIT.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='));
    value.unwrap().trim_start_matches(['-', '!'])
}

#[test]
fn the_units_node_keeps_no_privilege_and_serves_every_user() {
    if !privileged() {
        return;
    }
    // The lab gives it a network of its own, and cleans up after it.
    let lab = Lab::up(&Topology::new([Site::new("office")]), Options::network_only()).unwrap();
    let [program, data, mount] =
        ["hawser", "data", "tree"].map(|name| lab.dir().join(name).display().to_string());
    fs::copy(hawser_binary(), &program).unwrap();
    fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    sh(
        lab.dir(),
        "install -d -o nobody -m 711 data
         setpriv --reuid nobody --regid nogroup --clear-groups ./hawser init --data data --site office --listen 127.0.0.1:7400",
    );
    let as_unit = |line: &str| {
        let line = setting(line).replace("/usr/bin/hawser", &program).replace("/var/lib/hawser", &data);
        let line = line.replace("--user hawser", "--user nobody").replace("$$", "$");
        let capabilities =
            setting("CapabilityBoundingSet").to_lowercase().replace("cap_", ",+").replace(' ', "");
        let mut command = lab.command("office", "setpriv");
        command.args([&format!("--bounding-set=-all{capabilities}"), "--no-new-privs", "sh", "-c"]);
        command
            .arg(format!("exec {line}"))
            .env("HAWSER_MOUNT", &mount)
            .env("HAWSER_LOG", "warn")
            .spawn()
            .unwrap()
    };
    let is_usable =
        || Command::new(&program).args(["status", "--data", &data]).output().unwrap().status.success();
    let is_mounted = || fs::read_to_string("/proc/self/mountinfo").unwrap().contains(&mount);

    let mut node = as_unit("ExecStart");
    eventually("the node to serve", is_usable);
    let rights = format!(
        "cat /proc/{}/task/*/status | grep -E '^(Uid|Gid|CapPrm|CapAmb)' | sort -u || true",
        node.id()
    );
    let (none, nobody) = ("\t0000000000000000", "\t65534".repeat(4));
    assert_eq!(sh("/", &rights), format!("CapAmb:{none}\nCapPrm:{none}\nGid:{nobody}\nUid:{nobody}\n"));
    let helpers = format!("ps -o args= --ppid {}", node.id());
    eventually("the binder to end", || !sh("/", &helpers).contains("binder"));
    let as_user = |uid: u32, script: &str| {
        format!("setpriv --reuid {uid} --regid {uid} --clear-groups sh -c '{script}'")
    };
    sh(&mount, &format!("install -d -o 7001 -m 700 mine; {}", as_user(7001, "echo saved > mine/file")));
    sh(&mount, &format!("if {}; then false; fi", as_user(7002, "ls mine")));
    sh(&mount, &format!("{program} status mine/file"));
    as_unit("ExecStopPost").wait().unwrap();
    assert!(is_mounted());

    node.kill().unwrap();
    node.wait().unwrap();
    let mut node = as_unit("ExecStart");
    eventually("the node to serve again", is_usable);
    assert_eq!(sh(&mount, "cat mine/file"), "saved\n");
    sh("/", &format!("kill -TERM {}", node.id()));
    eventually("the node to stop", || node.try_wait().unwrap().is_some());
    assert!(node.wait().unwrap().success());
    as_unit("ExecStopPost").wait().unwrap();
    assert!(!is_mounted());
}

#[test]
fn bash_completes_commands_and_their_options() {
    let script = format!(
        "source <({} completions bash)
         offer() {{ COMP_WORDS=(hawser \"$@\") COMP_CWORD=$#; _hawser hawser \"${{COMP_WORDS[-1]}}\" \"${{COMP_WORDS[-2]}}\"; echo $COMPREPLY; }}
         offer samb; offer serve --mou",
        hawser_binary().display()
    );
    assert_eq!(sh("/", &script), "samba-config\n--mount\n");
}
