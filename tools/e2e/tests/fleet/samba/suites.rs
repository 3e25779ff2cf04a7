//! Samba's own suites. `scripts/compare-samba` runs far more of smbtorture than there is time for here.

use hawser_e2e::{Lab, Site, converge, hawser_binary, privileged, sh};

use super::{shared, shore_and_vessel};

fn smbtorture(lab: &Lab, args: &[&str]) -> String {
    let mut torture = lab.command("shore", "timeout");
    torture
        .args(["600", "smbtorture", &format!("//{}/tree", lab.address("shore").ip())])
        .current_dir(lab.dir());
    torture.args(["--user=alice%alice", "--configfile=/dev/null", "--option=client min protocol=NT1"]);
    let output = torture.args(args).output().unwrap();
    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned()
}

#[test]
fn smbtorture_ends_as_it_does_on_ext4() {
    if !privileged() {
        return;
    }
    // None of these depends on how fast the server answers.
    let groups = "base.open base.unlink base.rename base.chkpath smb2.read smb2.rw.rw1 smb2.create.delete \
        smb2.rename.simple smb2.rename.msword smb2.lock.lock smb2.lock.rw-exclusive smb2.dir.find smb2.dir.fixed";
    let (program, logs) = (hawser_binary(), tempfile::tempdir().unwrap());
    let (program, logs) = (program.display(), logs.path().display());
    let script = format!(
        "chmod 755 {logs}; TMPDIR={logs} HAWSER_BIN={program} ../../scripts/compare-samba {groups} ||
         {{ grep -A1 -E '^(failure|error)' {logs}/*/*.log; false; }}"
    );
    let summary = sh(env!("CARGO_MANIFEST_DIR"), &script);
    assert!(summary.contains(" 0 fail on both") && summary.contains(" 0 differ"), "{summary}");
}

#[test]
fn a_client_that_asks_to_cache_is_granted_neither_an_oplock_nor_a_lease() {
    if !privileged() {
        return;
    }
    let lab = shared([Site::new("shore")], &[]);
    // Each case complains of the level that it was given, before all else.
    for (case, wanted) in [("smb2.oplock.exclusive1", "0x8"), ("smb2.lease.upgrade", "0xff")] {
        let said = smbtorture(&lab, &[case]);
        assert!(said.contains(&format!("oplock_level got 0x0 - should be {wanted}")), "{said}");
    }
}

#[test]
fn dbench_runs_without_error_on_the_mount_and_through_samba() {
    if !privileged() {
        return;
    }
    let lab = shore_and_vessel(&[]);
    let direct =
        sh(lab.mount("shore"), "mkdir direct; dbench --timelimit=5 --xattr --directory=direct 2 2>&1");
    // It says this if the machine's first semaphore, number 0, falls to it.
    let direct = direct.replace("failed to create barrier semaphore", "");
    assert!(
        direct.contains("Throughput") && !direct.contains("ERROR") && !direct.contains("failed"),
        "{direct}"
    );

    // The same trace, replayed by smbtorture, which speaks only SMB 1 for it.
    let config = lab.samba_config("shore");
    sh("/", &format!("printf '[global]\\nserver min protocol = NT1\\n' >>{}", config.display()));
    let trace = "--loadfile=/usr/share/dbench/client.txt";
    let said = smbtorture(&lab, &[trace, "--num-progs=2", "--timelimit=5", "bench.nbench"]);
    assert!(said.contains("success: nbench") && !said.contains("ERROR"), "{said}");
    converge(&lab);
}
