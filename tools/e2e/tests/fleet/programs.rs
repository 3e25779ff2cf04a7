//! Ordinary programs work on the mount, and another site ends up with what they made.

use hawser_e2e::{Lab, Site, Topology, converge, eventually, fleet, privileged, sh};

fn two_sites(nodes: usize) -> Lab {
    fleet(Topology::new([Site::new("bergen"), Site::new("skarv").nodes(nodes)]))
}

/// Names, kinds, modes, owners, link targets, file times and bytes, as a script prints them.
const DESCRIBE: &str = r"describe() { (cd $1; find . -mindepth 1 -printf '%p %y %m %U %G %l\n' | sort
    find . -type f -printf '%p %s %T@\n' | sort; find . -type f -print0 | sort -z | xargs -0r sha256sum); }";

fn assert_both_sites_agree(lab: &Lab) {
    converge(lab);
    assert!(lab.conflicts("bergen").unwrap().is_empty());
}

#[test]
fn git_clones_commits_and_checks_its_objects() {
    if !privileged() {
        return;
    }
    let (lab, origin) = (two_sites(1), tempfile::tempdir().unwrap());
    let git = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_{NAME=test,EMAIL=test@example.com}";
    let sources = env!("CARGO_MANIFEST_DIR");
    sh(
        origin.path(),
        &format!(
            "{git}; cp -r '{sources}'/../../crates/{{model,fs}} .; git init -q; git add .; git commit -qm first"
        ),
    );
    let origin = origin.path().display();
    sh(
        lab.mount("skarv"),
        &format!(
            r#"{git}; git clone -q '{origin}' repo; cd repo
        for round in 1 2 3; do
            git checkout -qb round$round; echo "// $round" | tee -a model/src/*.rs >/dev/null; git commit -qam "round $round"
        done
        git mv fs moved; git commit -qm move; git checkout -q round1; git merge -q round3; git gc -q
        git fsck --strict; test -z "$(git status --porcelain)""#
        ),
    );
    assert_both_sites_agree(&lab);
    let there = sh(
        lab.mount("bergen"),
        &format!("{git}; cd repo; git fsck --strict; git status --porcelain; git log --format=%s"),
    );
    assert_eq!(there, "move\nround 3\nround 2\nround 1\nfirst\n");
}

#[test]
fn sqlite_keeps_every_transaction_from_every_node() {
    if !privileged() {
        return;
    }
    let lab = two_sites(3);
    sh(lab.mount("skarv"), "sqlite3 parts.db 'create table parts (node, number, drawing)'");
    std::thread::scope(|scope| {
        for node in lab.nodes("skarv") {
            let insert = format!(
                "begin immediate; insert into parts values ('{node}', $n, randomblob(9000)); commit;"
            );
            let script = format!(
                r#"for n in $(seq 15); do echo "{insert}"; done | sqlite3 -bail -cmd '.timeout 300000' parts.db"#
            );
            let mount = lab.mount(&node);
            scope.spawn(move || sh(&mount, &script));
        }
    });
    sh(
        lab.mount("skarv-2"),
        "sqlite3 -bail parts.db 'pragma journal_mode = wal' 'delete from parts where number > 10' vacuum",
    );
    assert_both_sites_agree(&lab);
    let there = sh(
        lab.mount("bergen"),
        "sqlite3 parts.db 'pragma integrity_check' 'select count(*), sum(number) from parts'",
    );
    assert_eq!(there, "ok\n30|165\n");
}

#[test]
fn rsync_tar_and_cp_keep_everything_about_a_tree() {
    if !privileged() {
        return;
    }
    let (lab, source) = (two_sites(1), tempfile::tempdir().unwrap());
    sh(
        source.path(),
        r#"mkdir -p hulls/{a,b}/deep empty shared; chmod 2775 shared
        for n in $(seq 40); do head -c $((n * n * 97)) /dev/urandom > "hulls/a/part $n.dwg"; done
        seq 400000 > hulls/b/offsets.txt; : > nothing; truncate -s 9M sparse; echo end >> sparse
        echo run > tool; chmod 4751 tool; echo fixed > frozen; chmod 444 frozen; echo å > "$(printf 'n\303\245vn')"
        ln -s hulls/a link; ln -s nowhere dangling; mkfifo pipe; touch -d '1969-02-03 04:05:06.7' frozen
        chown -R 1234:56 hulls/b"#,
    );
    let source = source.path().display();
    sh(
        lab.mount("skarv"),
        &format!(
            r#"{DESCRIBE}; from='{source}'
        rsync -a "$from/" rsync; cp -a "$from" cp; mkdir tar; tar -C "$from" --format=posix -c . | tar -C tar -xp
        for copy in rsync cp tar; do diff <(describe "$from") <(describe $copy); done
        tar -cf all.tar rsync; tar -df all.tar

        echo more >> "$from/hulls/b/offsets.txt"; rm "$from"/hulls/a/*1.dwg
        rsync -a --delete "$from/" rsync; rsync -a --delete --inplace --no-whole-file "$from/" cp
        for copy in rsync cp; do diff <(describe "$from") <(describe $copy); test -z "$(rsync -ani "$from/" $copy)"; done"#
        ),
    );
    assert_both_sites_agree(&lab);
}

#[test]
fn a_parallel_c_build_gives_a_program_that_runs_at_another_site() {
    if !privileged() {
        return;
    }
    let lab = two_sites(1);
    sh(
        lab.mount("skarv"),
        r#"
        for n in $(seq 20); do echo "int part$n(void) { return $n; }" > part$n.c; echo "int part$n(void);" >> parts.h; done
        printf '#include <stdio.h>\n#include "parts.h"\nint main(void) { printf("%%d\\n", %s); }\n' "$(seq -s+ -f 'part%g()' 20)" > main.c
        printf 'sum: main.o parts.a\n\tcc -o $@ $^\nparts.a: $(patsubst %%.c,%%.o,$(wildcard part*.c))\n\tar rcs $@ $^\n' > Makefile
        export TMPDIR=$PWD MAKEFLAGS=
        make -sj8; test $(./sum) = 210; make -q
        sed -i 's/return 7/return 107/' part7.c; make -sj8; test $(./sum) = 310"#,
    );
    assert_both_sites_agree(&lab);
    assert_eq!(sh(lab.mount("bergen"), "MAKEFLAGS= make -q; ./sum"), "310\n");
}

#[test]
fn a_mapping_that_is_written_after_its_file_is_closed_is_saved() {
    if !privileged() {
        return;
    }
    let lab = two_sites(1);
    sh(
        lab.mount("skarv"),
        r#"cc -x c -o mapper - <<< '
        #include <fcntl.h>
        #include <string.h>
        #include <sys/mman.h>
        #include <unistd.h>
        int main(void) {
            int file = open("mapped", O_RDWR | O_CREAT, 0644);
            if (ftruncate(file, 9000)) return 1;
            char *map = mmap(0, 9000, PROT_WRITE, MAP_SHARED, file, 0);
            if (map == MAP_FAILED || close(file)) return 1;
            memset(map, 0x78, 9000);
        }'
        ./mapper"#,
    );
    let mapped = lab.mount("bergen").join("mapped");
    eventually("the file arrives", || mapped.exists());
    assert_eq!(std::fs::read(mapped).unwrap(), [b'x'; 9000]);
}
