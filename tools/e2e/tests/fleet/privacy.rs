//! Nobody reads what was private: not in the history, not in a conflict copy, and not after a move was skipped.

use hawser_e2e::{fleet_of, privileged, seal};

use crate::people::{apart, run};

/// `kari` and `ola` run a script as two users of one group. `leaks` prints all that a user can read of a
/// directory, its files' old versions included.
const USERS: &str = r#"
    user() { setpriv --reuid=$1 --regid=$1 --groups=7000 bash -ec "$2"; }
    kari() { user 7001 "$1"; }; ola() { user 7002 "$1"; }
    leaks() { $1 'find '$2' 2>/dev/null | while read -r path; do
        cat "$path"
        for id in $(hawser history "$path" | awk "NR > 1 { print \$1 }"); do hawser history "$path" --cat $id || :; done
    done 2>/dev/null || :' 2>/dev/null | sort -u | xargs; }
"#;

fn script(text: &str) -> String {
    format!("{USERS}\nset +e; {text}")
}

#[test]
fn replacing_a_file_gives_no_right_to_its_past() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen"]);
    let run = |text: &str| {
        let output = run(&lab, "bergen", &script(text));
        seal(&lab, "bergen");
        output
    };
    run(
        "install -d -m 2770 -g 7000 p; kari 'cd p; for f in renamed linked refilled; do echo draft > $f; done'",
    );
    run("kari 'cd p; for f in *; do echo secret > $f; done'");
    run("kari 'chmod 600 p/*'");
    run(
        "ola 'cd p; echo mine > new; mv -f new renamed; ln -s x link; mv -f link linked; rm -f refilled; echo mine > refilled'",
    );
    assert_eq!(run("leaks ola p"), "mine\n");
    assert_eq!(run("leaks kari p"), "draft mine secret\n");

    // Whoever brings it back, it comes back as private as it was.
    run("hawser restore p/renamed --version $(hawser history p/renamed | awk 'NR == 3 { print $1 }')");
    assert_eq!(run("stat -c '%u %a' p/renamed; cat p/renamed"), "7001 600\nsecret\n");
}

#[test]
fn a_file_that_is_moved_out_of_a_home_leaves_its_past_there() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen"]);
    for step in [
        "install -d -m 2770 -g 7000 p; install -d -m 700 -o 7001 home; kari 'umask 0; echo secret > home/f'",
        "kari 'echo cleaned > home/f'",
        "kari 'mv home/f p/f'",
    ] {
        run(&lab, "bergen", &script(step));
        seal(&lab, "bergen");
    }
    assert_eq!(run(&lab, "bergen", &script("leaks ola p; leaks kari p")), "cleaned\ncleaned secret\n");
}

#[test]
fn conflicts_leave_private_work_private() {
    if !privileged() {
        return;
    }
    let lab = apart(
        &script(
            "install -d -m 2770 -g 7000 p; install -d -m 700 -o 7001 home
            kari 'cd p; umask 2; mkdir -p bid closed/inner; echo old > loose; umask 77; echo old > notes'",
        ),
        &script("ola 'cd p; echo mine > new; mv -f new notes; mv bid bid2; mv loose loose2; mv closed/inner .'"),
        &script(
            "kari 'echo secret1 > p/notes; mv p/bid p/loose home; echo secret2 > home/bid/prices; echo secret3 > home/loose
            chmod 700 p/closed; echo secret4 > p/closed/inner/f'",
        ),
    );
    for site in ["bergen", "skarv"] {
        assert_eq!(run(&lab, site, &script("leaks ola .")), "mine\n");
        let hers = "kari 'cat p/notes?* home/bid/prices home/loose p/closed/inner/f' | xargs";
        assert_eq!(run(&lab, site, &script(hers)), "secret1 secret2 secret3 secret4\n");
    }
}
