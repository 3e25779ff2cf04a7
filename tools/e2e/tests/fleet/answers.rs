//! `status` and `history` say only what they know.

use hawser_e2e::{Lab, Link, Site, Topology, converge, eventually, fleet, fleet_of, privileged, seal};
use serde_json::{Value, json};

use crate::people::{column, put_to_sea, report, run};

fn versions(lab: &Lab, path: &str) -> Value {
    report(lab, "bergen", &format!("hawser history {path}"))["versions"].take()
}

#[test]
fn a_version_is_its_savers_whatever_root_does_to_it_a_moment_later() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen"]);
    run(
        &lab,
        "bergen",
        "mkdir -m 777 d; cd d; echo old | tee replaced target; guest sh -c 'echo old | tee held moved'",
    );
    seal(&lab, "bergen");
    for (name, script) in [
        ("owned", "guest sh -c 'echo new > owned'; chown 0 owned"),
        ("touched", "guest sh -c 'echo new > touched'; touch touched"),
        ("renamed", "guest sh -c 'echo new > upload'; mv upload renamed"),
        ("replaced", "guest sh -c 'echo new > tmp; mv -f tmp replaced'; chmod g+w replaced"),
        ("held", "exec 3>> held; guest sh -c 'echo new >> held'; chmod g+w held; exec 3>&-"),
    ] {
        run(&lab, "bergen", &format!("cd d; {script}"));
        seal(&lab, "bergen");
        assert_eq!(versions(&lab, &format!("d/{name}"))[0]["saved"]["uid"], 4000, "{name}");
    }
    run(&lab, "bergen", "cd d; guest mv moved on; guest mv -f on target; chmod g+w target");
    seal(&lab, "bergen");
    assert_eq!(versions(&lab, "d/target")[1]["deleted"]["uid"], 4000);
}

#[test]
fn a_late_move_in_a_sticky_directory_takes_only_the_movers_own_file() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    // Each directory is named for the site at which root replaces its files, so both orders are tried.
    let ends = [("bergen", "skarv"), ("skarv", "bergen")];
    run(
        &lab,
        "bergen",
        "mkdir -m 1777 bergen skarv; guest bash -c 'echo guest | tee {bergen,skarv}/{a,b,c}'",
    );
    converge(&lab);
    lab.cut("skarv").unwrap();
    for (here, there) in ends {
        let saves =
            "echo root > new; mv -f new a; rm b; echo root > b; echo root > new; mv c c~; mv new c; rm c~";
        run(&lab, here, &format!("cd {here}; {saves}"));
        run(&lab, there, &format!("cd {here}; for name in a b c; do guest mv $name own-$name; done"));
    }
    ends.iter().for_each(|(site, _)| seal(&lab, site));
    lab.heal("skarv").unwrap();
    converge(&lab);
    for (dir, _) in ends {
        let found = run(&lab, "bergen", &format!("cd {dir}; grep . * | xargs"));
        assert_eq!(found, "a:root b:root c:root own-a:guest own-b:guest own-c:guest\n");
    }
    assert_eq!(column(&report(&lab, "bergen", "hawser conflicts"), "/kind"), json!(vec!["move-delete"; 6]));
}

#[test]
fn the_side_of_a_conflict_that_is_kept_stays_its_authors() {
    if !privileged() {
        return;
    }
    let saves = |site| format!("echo {site} | tee copy original both new");
    let lab = crate::people::apart("echo first | tee copy original both", &saves("bergen"), &saves("skarv"));
    for (path, choice, author, keeper) in [
        ("copy", "--keep copy", "skarv", "bergen"),
        ("new", "--keep copy", "skarv", "bergen"),
        ("original", "--keep original", "bergen", "skarv"),
        ("both", "--keep both", "bergen", "skarv"),
    ] {
        run(&lab, keeper, &format!("hawser conflicts; hawser resolve {path} {choice}"));
        converge(&lab);
        let newest = &versions(&lab, path)[0];
        assert_eq!([&newest["saved"]["site"], &newest["kept"]["site"]], [author, keeper], "{path}");
    }
}

#[test]
fn what_was_sent_into_a_dead_link_is_still_to_send_and_what_is_to_come_is_unknown() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    let peer = |site| lab.status(site).unwrap().raw["peers"][0].take();
    eventually("both to be in touch", || {
        ["bergen", "skarv"].map(|site| peer(site)["out_of_touch"].take()) == [false; 2]
    });
    lab.cut("skarv").unwrap();
    for site in ["bergen", "skarv"] {
        run(&lab, site, &format!("for n in 1 2 3 4 5; do echo $n > {site}-$n; done"));
    }
    put_to_sea(&lab);
    let [ashore, aboard] = ["bergen", "skarv"].map(|site| {
        seal(&lab, site);
        lab.status(site).unwrap()
    });
    let lacking = ashore.committed_csn - aboard.committed_csn;
    eventually("all to be counted", || peer("bergen")["entries_to_send"].as_u64() >= Some(lacking.max(5)));
    assert_eq!(peer("skarv")["entries_to_send"], 5);
    assert_eq!(aboard.raw["catch_up_seconds"], Value::Null);
    for site in ["bergen", "skarv"] {
        assert_eq!(peer(site)["out_of_touch"], true);
        let words = run(&lab, site, "hawser status");
        assert!(
            words.contains("nothing known; out of touch") && words.contains("saves are unknown"),
            "{words}"
        );
    }

    // Half a megabyte takes 80 s here.
    lab.reshape("skarv", Link::new(0.05, 20, 0.0)).unwrap();
    run(&lab, "bergen", "head -c 500000 /dev/urandom > scan");
    lab.heal("skarv").unwrap();
    eventually("a small backlog to be told of", || peer("bergen")["bytes_to_send"].as_u64() > Some(0));
}

#[test]
fn a_directory_is_called_safe_only_if_all_that_it_holds_is_known_to_be() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    run(&lab, "skarv", "mkdir -p busy/deep quiet; mkdir -m 711 closed");
    converge(&lab);
    lab.cut("skarv").unwrap();
    run(&lab, "skarv", "echo 1 > busy/deep/survey");
    for (command, verdict, word) in [
        ("hawser status busy", json!(false), "busy: tentative"),
        ("hawser status quiet", json!(true), "quiet: committed"),
        ("guest hawser status closed", Value::Null, "closed: unknown"),
    ] {
        assert_eq!(report(&lab, "skarv", command)["all_committed"], verdict, "{command}");
        assert!(run(&lab, "skarv", command).starts_with(word), "{command}");
    }
}

#[test]
fn a_node_without_a_majority_dates_its_report_and_says_nothing_of_links() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen").nodes(3), Site::new("skarv")]));
    let status = |args: &[&str]| String::from_utf8(lab.hawser("bergen-1", args).unwrap().stdout).unwrap();
    lab.isolate("bergen-1").unwrap();
    eventually("its gateway to be gone", || status(&["status"]).contains("link unknown"));
    let old: Value = serde_json::from_str(&status(&["status", "--json"])).unwrap();
    assert!(old["as_of"].is_string() && old["links_unknown"] == true, "{old}");
    assert_eq!((&old["alarms"][0]["kind"], &old["catch_up_seconds"]), (&json!("no-majority"), &Value::Null));
}
