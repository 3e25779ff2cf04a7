//! `status` and `history` say only what they know.

use hawser_e2e::{Lab, converge, fleet_of, privileged, seal};
use serde_json::{Value, json};

use crate::people::{column, report, run};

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
