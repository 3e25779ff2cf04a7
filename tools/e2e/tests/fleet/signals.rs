//! What signals do to calls that wait.

use std::fs;

use hawser_e2e::{Site, Topology, converge, eventually, fleet, fleet_of, privileged, sh};

#[test]
fn a_wait_for_a_lock_on_another_node_ends_at_a_signal_and_leaves_no_lock_behind() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen").nodes(3)]));
    let [second, third] =
        ["bergen-2", "bergen-3"].map(|node| lab.mount(node).join("lock").display().to_string());
    // `flock -w` is woken by a timer's signal, which it handles.
    sh(
        lab.mount("bergen-1"),
        &format!(
            "exec 9>lock; flock 9
        flock -w 0.5 -E 7 '{second}' false 9>&- || test $? = 7
        timeout -s KILL 0.5 flock '{second}' false 9>&- || test $? = 137
        exec 9>&-; flock -w 120 '{third}' true"
        ),
    );
}

#[test]
fn without_a_majority_calls_wait_until_a_signal_and_an_interrupted_close_still_saves() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen").nodes(3)]));
    let (mount, outside) = (lab.mount("bergen-1"), tempfile::tempdir().unwrap());
    sh(&mount, "echo old > kept; echo old > log");
    let flag = |name| outside.path().join(name);
    std::thread::scope(|scope| {
        // The shell is the writer. It starts no program meanwhile, whose exit would close the file first.
        let writer = scope.spawn(|| {
            let append = r#"exec 3<> never; exec >> "$0/log"; echo new; : > written"#;
            sh(
                outside.path(),
                &format!(
                    "mkfifo never; bash -c '{append}; read -u 3' '{}' & echo $! > pid; wait $! || echo $?",
                    mount.display()
                ),
            )
        });
        eventually("the line is staged", || flag("written").exists() && flag("pid").exists());
        lab.pause("bergen-2").unwrap();
        lab.pause("bergen-3").unwrap();
        sh(outside.path(), "kill -KILL $(cat pid)");
        assert_eq!(writer.join().unwrap(), "137\n");
    });
    // Until its lease of 0.3 s runs out, a node may still read: nobody else can change anything yet.
    std::thread::sleep(std::time::Duration::from_secs(1));
    // 124 means that the call was still waiting when the signal came, and that the program then ended.
    let calls = format!(
        r#"for call in cat rm 'truncate -s 0'; do timeout 1 $call '{}/kept' || echo $?; done"#,
        mount.display()
    );
    assert_eq!(sh(outside.path(), &calls), "124\n124\n124\n");

    lab.resume("bergen-2").unwrap();
    lab.resume("bergen-3").unwrap();
    assert_eq!(fs::read_to_string(mount.join("log")).unwrap(), "old\nnew\n");
    converge(&lab);
    assert_eq!(fs::read_to_string(lab.mount("bergen-3").join("kept")).unwrap(), "old\n");
}

#[test]
fn a_storm_of_handled_signals_fails_no_call_on_a_healthy_site() {
    if !privileged() {
        return;
    }
    let (lab, outside) = (fleet_of(&["bergen"]), tempfile::tempdir().unwrap());
    sh(
        outside.path(),
        &format!(
            r#"cc -x c -o storm - <<< '
        #include <fcntl.h>
        #include <signal.h>
        #include <stdio.h>
        #include <unistd.h>
        static void tick(int signal) {{}}
        int main(void) {{
            sigaction(SIGALRM, &(struct sigaction) {{ .sa_handler = tick }}, 0);
            ualarm(500, 500);
            for (int round = 0; round < 100; round++) {{
                int file = open("new", O_WRONLY | O_CREAT | O_EXCL, 0644);
                if (file < 0 || write(file, &round, 4) != 4 || fsync(file) || close(file) || rename("new", "file"))
                    return perror("a call"), 1;
            }}
        }}'
        cd '{}'; "$OLDPWD/storm""#,
            lab.mount("bergen").display()
        ),
    );
}
