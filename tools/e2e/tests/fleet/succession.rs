//! Moving the primary, and shutting sites and nodes out.

use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{scope, sleep};
use std::time::Duration;

use hawser_e2e::{
    Lab, PATIENCE, Site, Topology, assert_same_tree, converge, eventually, fleet, fleet_of, noise,
    privileged, seal, sh,
};

use crate::by_hand::succeeded;

const YEAR_SECONDS: i64 = 365 * 86_400;

fn run(lab: &Lab, at: &str, command: &str) -> std::process::Output {
    let data = lab.data_dir(at);
    let args: Vec<&str> = command.split(' ').chain(["--data", data.to_str().unwrap()]).collect();
    lab.hawser_within(at, &args, PATIENCE).unwrap()
}

/// It may have shown its plan first.
#[track_caller]
fn assert_refused(output: std::process::Output, why: &str) {
    crate::by_hand::assert_refused(std::process::Output { stdout: Vec::new(), ..output }, why);
}

fn save(lab: &Lab, at: &str, name: &str, seed: u64) {
    fs::write(lab.mount(at).join(name), noise(seed, 30_000)).unwrap();
}

fn holds(lab: &Lab, at: &str, name: &str, seed: u64) -> bool {
    fs::read(lab.mount(at).join(name)).is_ok_and(|bytes| bytes == noise(seed, 30_000))
}

fn is_committed(lab: &Lab, at: &str, name: &str) -> bool {
    let status = succeeded(run(lab, at, &format!("status {name} --json")));
    serde_json::from_str::<serde_json::Value>(&status).unwrap()["state"] == "committed"
}

fn taken_back(lab: &Lab, site: &str) -> u64 {
    lab.status(site).unwrap().raw["commits_taken_back"].as_u64().unwrap()
}

fn await_refusal(lab: &Lab, at: &str) {
    let logs = || lab.nodes(at).into_iter().map(|node| fs::read_to_string(lab.log(&node)).unwrap());
    eventually("a refusal", || logs().any(|log| log.contains("has been retired, or these keys")));
}

/// Has a node with an empty disk start its site again.
fn rebuild(lab: &Lab, site: &str, primary: &str) {
    let token = succeeded(run(lab, primary, &format!("invite --site {site}")));
    succeeded(run(
        lab,
        site,
        &format!("join --rebuild --listen {} --token {}", lab.address(site), token.trim()),
    ));
    lab.start(site).unwrap();
}

#[test]
fn a_handover_under_load_waits_for_the_bytes_and_takes_no_commit_back() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("oslo").nodes(3), Site::new("skarv")]));
    assert_refused(run(&lab, "bergen", "primary hand-over oslo"), "nothing has been done");
    assert_refused(run(&lab, "bergen", "primary hand-over tromso --yes"), "no site called");
    assert_refused(run(&lab, "skarv", "primary hand-over oslo --yes"), "run this at bergen");
    assert_refused(run(&lab, "oslo", "primary take-over --yes"), "takes the fleet's authority");

    // An heir that is away holds up nothing but the word `committed`, and can be passed over.
    lab.cut("skarv").unwrap();
    assert_refused(run(&lab, "bergen", "primary hand-over skarv --yes --timeout 1"), "skarv to fetch");
    save(&lab, "bergen", "meanwhile", 1);
    lab.wait("oslo", &["--site", "bergen", "--readable"], PATIENCE).unwrap();
    assert!(!is_committed(&lab, "bergen", "meanwhile"));
    succeeded(run(&lab, "bergen", "primary keep"));
    eventually("the file to commit", || is_committed(&lab, "bergen", "meanwhile"));

    // The heir lacks this when it is named.
    lab.heal("skarv").unwrap();
    lab.cut("oslo").unwrap();
    fs::write(lab.mount("bergen").join("large"), noise(2, 8 << 20)).unwrap();
    eventually("the file to commit", || is_committed(&lab, "bergen", "large"));
    lab.heal("oslo").unwrap();

    let done = AtomicBool::new(false);
    let work = |site: &str| {
        let names =
            (0..).map(|number| (format!("{site}-{number}"), number)).take_while(|_| !done.load(SeqCst));
        names
            .inspect(|(name, seed)| save(&lab, site, name, *seed))
            .inspect(|_| sleep(Duration::from_millis(50)))
            .collect::<Vec<_>>()
    };
    let (handed, saved) = scope(|scope| {
        let workers = ["bergen", "oslo", "skarv"].map(|site| scope.spawn(|| work(site)));
        let handed = lab.hawser(
            "bergen",
            &["primary", "hand-over", "oslo", "--yes", "--data", lab.data_dir("bergen").to_str().unwrap()],
        );
        done.store(true, SeqCst);
        (handed, workers.map(|worker| worker.join().unwrap()).concat())
    });
    succeeded(handed.unwrap());
    assert!(fs::read(lab.mount("oslo").join("large")).unwrap() == noise(2, 8 << 20));
    converge(&lab);
    assert!(saved.iter().all(|(name, seed)| holds(&lab, "skarv", name, *seed)));
    for site in lab.sites() {
        assert_eq!((lab.status(&site).unwrap().primary.as_str(), taken_back(&lab, &site)), ("oslo", 0));
    }

    // Any node of the heir can now commit and invite, and the founder is a site like any other.
    assert_refused(run(&lab, "bergen", "invite --site tromso"), "ask a node of the primary");
    lab.kill(&lab.leader("oslo").unwrap()).unwrap();
    lab.wipe("bergen").unwrap();
    rebuild(&lab, "bergen", &lab.nodes("oslo").into_iter().find(|node| lab.is_running(node)).unwrap());
    save(&lab, "bergen", "afterwards", 3);
    converge(&lab);
    assert!(holds(&lab, "skarv", "afterwards", 3));
    assert_eq!(taken_back(&lab, "bergen"), 0);
}

#[test]
fn a_takeover_keeps_what_any_site_holds_and_fences_the_old_primary() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "oslo", "skarv"]);
    let backup = lab.dir().join("identity-backup");
    fs::copy(lab.data_dir("bergen").join("identity"), &backup).unwrap();
    let take_over = format!("primary take-over --authority {}", backup.display());
    save(&lab, "bergen", "plan", 0);
    converge(&lab);
    assert_refused(run(&lab, "oslo", &format!("{take_over} --yes")), "is running");

    // Bergen commits things that only the vessel hears of, and more that nobody does.
    lab.cut("oslo").unwrap();
    save(&lab, "bergen", "told-to-skarv", 1);
    save(&lab, "bergen", "plan", 2);
    lab.wait("skarv", &["--site", "bergen"], PATIENCE).unwrap();
    lab.cut("skarv").unwrap();
    lab.cut("bergen").unwrap();
    save(&lab, "bergen", "told-to-nobody", 3);
    seal(&lab, "bergen");

    save(&lab, "oslo", "plan", 4);
    eventually("the primary to be missed", || {
        String::from_utf8_lossy(&run(&lab, "oslo", &take_over).stdout).contains("by force")
    });
    assert_eq!(lab.status("oslo").unwrap().primary, "bergen");
    succeeded(run(&lab, "oslo", &format!("{take_over} --yes")));
    lab.heal("oslo").unwrap();
    lab.heal("skarv").unwrap();
    eventually("the old primary's work, from the vessel", || holds(&lab, "oslo", "told-to-skarv", 1));
    lab.wait("skarv", &["--site", "oslo"], PATIENCE).unwrap();
    assert!(taken_back(&lab, "skarv") > 0 && is_committed(&lab, "oslo", "plan"));

    lab.heal("bergen").unwrap();
    converge(&lab);
    assert_eq!(lab.status("bergen").unwrap().primary, "oslo");
    assert!(holds(&lab, "skarv", "told-to-nobody", 3) && holds(&lab, "bergen", "plan", 4));
    let conflicts = lab.conflicts("oslo").unwrap();
    assert!(conflicts.len() == 1 && holds(&lab, "oslo", conflicts[0].copy_path.as_ref().unwrap(), 2));
}

#[test]
fn a_retired_site_is_refused_and_waited_for_no_more_and_its_work_can_be_rescued() {
    if !privileged() {
        return;
    }
    let slow = Site { serve_args: ["--max-rate", "200kbit"].map(String::from).into(), ..Site::new("skarv") };
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("oslo"), slow]));
    fs::write(lab.mount("bergen").join("survey"), "first").unwrap();
    converge(&lab);
    let unsent = noise(1, 30 << 20);
    fs::write(lab.mount("skarv").join("survey"), &unsent).unwrap();
    eventually("word of the save", || {
        ["oslo", "bergen"].iter().all(|site| lab.status(site).unwrap().incoming_bytes > 0)
    });
    lab.cut("skarv").unwrap();

    assert_refused(run(&lab, "bergen", "site retire bergen --yes"), "is this site");
    assert!(String::from_utf8_lossy(&run(&lab, "bergen", "site retire skarv").stdout).contains("1 file(s)"));
    assert_eq!(lab.status("bergen").unwrap().peers.len(), 2);
    assert_refused(run(&lab, "bergen", "site retire skarv --yes"), "the newest version of survey");
    succeeded(run(&lab, "bergen", "site retire skarv --yes --lose-history"));
    for site in ["oslo", "bergen"] {
        lab.wait(site, &["--allow-missing"], PATIENCE).unwrap();
        assert_refused(run(&lab, site, "wait --timeout 60"), "is missing: survey");
    }
    eventually("nothing incoming", || {
        ["oslo", "bergen"].iter().all(|site| lab.status(site).unwrap().incoming_bytes == 0)
    });
    assert_eq!(fs::read(lab.mount("oslo").join("survey")).unwrap(), b"first");
    assert_eq!(lab.conflicts("oslo").unwrap()[0].kind, "lost-save");
    assert_refused(run(&lab, "bergen", "invite --site skarv"), "has been retired");

    save(&lab, "skarv", "later", 2);
    seal(&lab, "skarv");
    // A directory's list keeps one user out, its mode keeps out all but the group, and the file is open to all.
    let long = "n".repeat(150);
    sh(
        lab.mount("skarv"),
        &format!(
            "install -d -m 750 -g 7000 crew; setfacl -m u:7002:--- crew; mkdir crew/{long}
        echo secret > crew/{long}/pay; setfattr -n user.a=b -v c crew/{long}/pay; ln -s {long}/pay crew/link"
        ),
    );
    lab.heal("skarv").unwrap();
    ["oslo", "bergen"].iter().for_each(|site| await_refusal(&lab, site));
    assert!(!lab.mount("oslo").join("later").exists());

    let archive = lab.dir().join("rescued.tar").display().to_string();
    succeeded(run(&lab, "skarv", &format!("site rescue {archive}")));
    let import = format!(
        "tar tf {archive}; '{}' import - --to rescued < {archive}",
        hawser_e2e::hawser_binary().display()
    );
    sh(lab.mount("bergen"), &import);
    let readers = "for user in 7001:7000 7002:7000 7003:7003; do
        setpriv --reuid=${user%:*} --regid=${user#*:} --clear-groups cat rescued/crew/link 2>/dev/null || echo no; done";
    assert_eq!(sh(lab.mount("bergen"), readers), "secret\nno\nno\n");
    let crew = |root: std::path::PathBuf| hawser_e2e::snapshot(root.join("crew"));
    assert_eq!(crew(lab.mount("bergen").join("rescued")), crew(lab.mount("skarv")));
    assert!(fs::read(lab.mount("bergen").join("rescued/survey")).unwrap() == unsent);
    assert!(holds(&lab, "bergen", "rescued/later", 2));
}

#[test]
fn a_retired_site_takes_changes_again_when_the_fleet_has_forgotten_its_retirement() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site { nodes: 3, ..Site::new("skarv") }]));
    converge(&lab);
    lab.snapshot_disk("bergen", "before").unwrap();
    succeeded(run(&lab, "bergen", "site retire skarv --yes"));
    for node in lab.nodes("skarv") {
        eventually("the alarm", || {
            lab.status(&node).is_ok_and(|it| it.raw["alarms"][0]["kind"] == "retired")
        });
        let refusal = fs::write(lab.mount(&node).join("survey"), "in vain").unwrap_err();
        assert_eq!(refusal.kind(), std::io::ErrorKind::ReadOnlyFilesystem);
    }

    lab.roll_back("bergen", "before").unwrap();
    lab.start("bergen").unwrap();
    eventually("a save", || fs::write(lab.mount("skarv").join("survey"), "sent").is_ok());
    converge(&lab);
    assert_eq!(fs::read(lab.mount("bergen").join("survey")).unwrap(), b"sent");
}

#[test]
fn a_stolen_node_is_shut_out_while_its_neighbours_get_new_keys_whatever_the_clocks_say() {
    if !privileged() {
        return;
    }
    let sites = [Site::new("bergen"), Site::new("skarv").nodes(3)];
    let lab = fleet(Topology { adjustable_clocks: true, ..Topology::new(sites) });
    let [first, second, stolen] = <[String; 3]>::try_from(lab.nodes("skarv")).unwrap();

    // Years at sea, and a flat battery, lock nobody out.
    lab.stop("skarv").unwrap();
    lab.set_clock("bergen", 30 * YEAR_SECONDS).unwrap();
    lab.set_clock("skarv", -50 * YEAR_SECONDS).unwrap();
    lab.start("skarv").unwrap();
    save(&lab, &first, "before", 1);
    converge(&lab);

    lab.kill(&stolen).unwrap();
    succeeded(run(&lab, &first, &format!("node remove {}", lab.address(&stolen))));
    assert_refused(run(&lab, "bergen", "site revoke skarv"), "nothing has been done");
    succeeded(run(&lab, "bergen", "site revoke skarv --yes"));
    await_refusal(&lab, "bergen");
    save(&lab, &first, "unsent", 2);
    for node in [&first, &second] {
        lab.stop(node).unwrap();
        let token = succeeded(run(&lab, "bergen", "invite --site skarv"));
        succeeded(run(&lab, node, &format!("rekey --token {}", token.trim())));
    }
    [&first, &second].iter().for_each(|node| lab.launch(node).unwrap());
    lab.wait("bergen", &[], PATIENCE).unwrap();
    assert!(holds(&lab, "bergen", "unsent", 2));

    // The thief makes a site of the one node, and saves something.
    lab.launch(&stolen).unwrap();
    eventually("the thief's recovery", || run(&lab, &stolen, "recover --yes").status.success());
    lab.wait_ready(&stolen, PATIENCE).unwrap();
    let refusals =
        || fs::read_to_string(lab.log("bergen")).unwrap().matches("keys of its are revoked").count();
    let before = refusals();
    save(&lab, &stolen, "forged", 3);
    save(&lab, "bergen", "secret", 4);
    eventually("the thief to be refused", || refusals() > before);
    lab.wait(&first, &[], PATIENCE).unwrap();
    assert_same_tree(&[lab.mount("bergen"), lab.mount(&first), lab.mount(&second)]);
    assert!(!lab.mount("bergen").join("forged").exists() && !lab.mount(&stolen).join("secret").exists());
}
