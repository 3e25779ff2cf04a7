//! `hawser import`.

use std::process::Output;

use hawser_e2e::{
    Lab, Site, Topology, assert_same_tree, converge, fleet, fleet_of, hawser_binary, privileged, sh,
};

const OLD_SERVER: &str = r#"
    mkdir -p a/b/c private empty many; chmod 700 private; chown 1234:99 private
    echo one > a/one; head -c 3000000 /dev/urandom > a/b/large; : > a/b/c/nothing; ln a/one a/b/twin
    ln -s ../one a/b/link; mkfifo a/pipe; printf x > 'a/sp ace Å'; touch -d '2001-02-03 04:05:06.789' a/one
    for n in $(seq 700); do echo $n > many/$n; done
"#;

/// Runs `script` in `dir`, with `$import` as the command for the site `at`.
fn import(lab: &Lab, at: &str, dir: &std::path::Path, script: &str) -> Output {
    let mut command = lab.command(at, "bash");
    let import = format!("{} import", hawser_binary().display());
    command.args(["-c", script]).env("import", import).env("HAWSER_DATA", lab.data_dir(at)).current_dir(dir);
    hawser_e2e::with_own_descriptors(|| command.output().unwrap())
}

fn errors(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

#[test]
fn a_directory_and_a_tar_stream_arrive_whole_at_every_node() {
    if !privileged() {
        return;
    }
    let (lab, old) = (
        fleet(Topology::new([Site::new("shore"), Site::new("skarv").nodes(3)])),
        tempfile::tempdir().unwrap(),
    );
    sh(old.path(), OLD_SERVER);
    for (at, script) in
        [("shore", "$import . --to old/dir"), ("skarv-2", "tar c --format=pax . | $import - --to tar")]
    {
        let output = import(&lab, at, old.path(), script);
        assert!(output.status.success(), "{}", errors(&output));
    }
    converge(&lab);
    assert_same_tree(&[
        old.path().to_owned(),
        lab.mount("skarv").join("old/dir"),
        lab.mount("shore").join("tar"),
    ]);
}

#[test]
fn an_import_that_was_cut_short_carries_on_and_nothing_is_ever_replaced() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["shore"]), tempfile::tempdir().unwrap());
    sh(old.path(), OLD_SERVER);
    let cut = import(&lab, "shore", old.path(), "tar c --format=pax many a | head -c 2500000 | $import -");
    assert!(cut.status.code() == Some(1) && errors(&cut).contains("ends too soon"), "{}", errors(&cut));
    assert!(!lab.mount("shore").join("a/b/large").exists());
    let again = import(&lab, "shore", old.path(), "$import .");
    assert!(again.status.success() && !errors(&again).contains(" 0 were there"), "{}", errors(&again));
    converge(&lab);
    assert_same_tree(&[old.path().to_owned(), lab.mount("shore")]);

    sh(lab.mount("shore"), "echo edited > a/one");
    let refused = import(&lab, "shore", old.path(), "$import .");
    assert!(refused.status.code() == Some(1) && errors(&refused).contains("a/one: the name is taken"));
    let hostile = import(&lab, "shore", old.path(), "cd a; tar cP ../many/1 | $import - --to a");
    assert!(hostile.status.code() == Some(1) && errors(&hostile).contains("`..`"), "{}", errors(&hostile));
    assert_eq!(import(&lab, "shore", old.path(), "echo not tar | $import -").status.code(), Some(1));
    assert_eq!(sh(lab.mount("shore"), "cat a/one"), "edited\n");
}

#[test]
fn names_that_differ_only_by_case_are_reported_where_they_cannot_both_be_kept() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology { case_insensitive: true, ..Topology::new([Site::new("shore")]) });
    let old = tempfile::tempdir().unwrap();
    sh(
        old.path(),
        "echo 1 > MARK.h; echo 2 > mark.h; touch -r MARK.h mark.h; mkdir -m 700 Plans; mkdir plans",
    );
    assert!(import(&lab, "shore", old.path(), "tar c MARK.h Plans | $import -").status.success());
    let clash = import(&lab, "shore", old.path(), "tar c mark.h plans | $import -");
    assert!(clash.status.code() == Some(1) && errors(&clash).contains("2 left out"), "{}", errors(&clash));
    assert_eq!(sh(lab.mount("shore"), "cat mark.h; stat -c %a plans"), "1\n700\n");
}

#[test]
fn a_tar_stream_keeps_binary_attributes_and_odd_names() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["shore"]), tempfile::tempdir().unwrap());
    sh(
        old.path(),
        r#"long=$(printf 'x%.0s' $(seq 200)); mkdir -m 700 "$long"; echo 1 > "$long/$(printf 'å\nb')"
        ln -s "$long/$long" link; echo 2 > file; chown 4000000:4000001 file; touch -d '1960-01-01 0:0:0.25' file
        setfattr -n user.DOSATTRIB -v 0x000a0a41 "$long" file; setfattr -n 'user.a=b%c' -v 1 file"#,
    );
    let output = import(&lab, "shore", old.path(), "tar c --format=pax --xattrs . | $import -");
    assert!(output.status.success(), "{}", errors(&output));
    assert_same_tree(&[old.path().to_owned(), lab.mount("shore")]);
    assert_eq!(sh(lab.mount("shore"), "getfattr -d file x*"), sh(old.path(), "getfattr -d file x*"));
}

#[test]
fn imported_access_lists_are_enforced_and_one_that_cannot_be_read_stops_the_import() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["shore", "skarv"]), tempfile::tempdir().unwrap());
    sh(old.path(), "mkdir -m 700 team; setfacl -m u:7001:rx,d:u:7001:r team; echo 1 > team/file");
    for script in ["$import . --to dir", "tar c --format=pax --xattrs . | $import - --to tar"] {
        let output = import(&lab, "shore", old.path(), script);
        assert!(output.status.success(), "{}", errors(&output));
    }
    let text = import(&lab, "shore", old.path(), "tar c --format=pax --acls . | $import - --to text");
    assert!(text.status.code() == Some(1) && errors(&text).contains("--xattrs"), "{}", errors(&text));
    converge(&lab);
    // The second user is in the directory's group, to which the mode alone would open it.
    let readers = "for user in 7001 7002; do
        setpriv --reuid $user --regid 0 --clear-groups cat team/file 2>/dev/null || echo no; done; getfacl -Rn team";
    assert!(sh(lab.mount("skarv").join("dir"), readers).starts_with("1\nno\n"));
    for copy in ["dir", "tar"] {
        assert_eq!(sh(lab.mount("skarv").join(copy), readers), sh(lab.mount("shore").join("dir"), readers));
    }
    assert!(!lab.mount("skarv").join("text/team").exists());
}

#[test]
fn the_nodes_own_data_is_not_imported_by_any_name() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore"]);
    let old = tempfile::tempdir_in(lab.data_dir("shore").parent().unwrap()).unwrap();
    let fails = |script: &str, why: &str| {
        let output = import(&lab, "shore", old.path(), script);
        assert!(output.status.code() == Some(1) && errors(&output).contains(why), "{}", errors(&output));
    };
    fails("$import $HAWSER_DATA", "own data");
    fails("$import $HAWSER_DATA/content/packs", "own data");
    fails(
        "mkdir work; ln $HAWSER_DATA/identity work/notes; $import work",
        "notes: it is this node's own data",
    );
    fails(
        "mkdir other; : > other/file; ln -s other link; chown -h 7001 link; $import link/",
        "another user's link",
    );
    assert_eq!(sh(lab.mount("shore"), "ls"), "");
    assert!(import(&lab, "shore", old.path(), "chown -h 0 link; $import link").status.success());
    assert_eq!(sh(lab.mount("shore"), "ls"), "file\n");
}

#[test]
fn private_files_go_only_into_a_directory_that_is_as_private() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["shore"]), tempfile::tempdir().unwrap());
    sh(old.path(), "mkdir -m 700 pay; echo 1 > pay/salaries; mkdir many; cd many; seq 300 | xargs touch");
    assert!(import(&lab, "shore", old.path(), "$import pay --to new/pay").status.success());
    assert_eq!(sh(lab.mount("shore"), "stat -c %a new new/pay"), "755\n700\n");

    // The directory is in the tree before the stream goes on to its file, and is moved away in between.
    for (to, stand_in) in [("moved", ":"), ("swapped", "install -d -o 7001 $there")] {
        let script = format!(
            "there={}/{to}/pay; tar c -b1 --no-recursion pay many/* > first
            {{ head -c -1024 first; for _ in $(seq 600); do [ -d $there ] || sleep 0.1; done
              mv $there $there.old; {stand_in}
              tar c pay/salaries; }} | $import - --to {to}",
            lab.mount("shore").display()
        );
        let output = import(&lab, "shore", old.path(), &script);
        assert!(errors(&output).contains("salaries: a directory above it"), "{}", errors(&output));
        assert_eq!(sh(lab.mount("shore").join(to), "find -name salaries"), "");
    }
}

#[test]
fn a_tar_header_without_end_is_refused() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["shore"]), tempfile::tempdir().unwrap());
    for kind in ["L", "K", "x"] {
        let header = format!(
            "import sys, tarfile; it = tarfile.TarInfo('a'); it.type, it.size = b'{kind}', 1 << 40; \
             sys.stdout.buffer.write(it.tobuf(tarfile.GNU_FORMAT))"
        );
        let script = format!("{{ /usr/bin/python3 -c \"{header}\"; head -c 64M /dev/zero; }} | $import -");
        let output = import(&lab, "shore", old.path(), &script);
        assert!(errors(&output).contains("larger than 8 MiB"), "{}", errors(&output));
    }
}

#[test]
fn no_name_can_drive_the_terminal() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["shore"]), tempfile::tempdir().unwrap());
    let name = "-\x1b]0;title\x07\u{9b}2J\u{202e}\x7f\rname";
    std::fs::write(old.path().join(name), "one").unwrap();
    std::fs::write(lab.mount("shore").join(name), "other").unwrap();
    let script = "hawser=${import% *}; $import .; $hawser status *; $hawser status ./*/x
        for verb in status history; do $hawser $verb ./*; $hawser $verb --json ./*; done";
    let output = import(&lab, "shore", old.path(), script);
    let said = errors(&output) + str::from_utf8(&output.stdout).unwrap();
    assert!(said.matches("name").count() >= 6, "{said:?}");
    assert!(said.chars().all(|letter| letter == '\n' || (' '..='~').contains(&letter)), "{said:?}");
    let json = lab.path_status("shore", name).unwrap();
    assert_eq!(json.path, name);
}

#[test]
fn an_import_changes_nobodys_rights_and_opens_nothing() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["shore"]), tempfile::tempdir().unwrap());
    let (tree, run) = (lab.mount("shore"), |script: &str| import(&lab, "shore", old.path(), script));
    let fails = |script: &str, why: &str| {
        let output = run(script);
        assert!(output.status.code() == Some(1) && errors(&output).contains(why), "{}", errors(&output));
    };
    sh(
        old.path(),
        "install -d -m 750 -o 7001 pay; setfacl -m u:7002:--- pay; echo 1 > pay/list; chmod 640 pay/list",
    );

    // A directory that is there: empty and root's, and then differing only in its list.
    sh(&tree, "mkdir -m 700 -p a/pay; install -d -m 750 -o 7001 b/pay; mkdir open");
    fails("$import . --to a", "pay: the tree has it with another owner");
    fails("$import . --to b", "list: a directory above it");
    fails("$import pay --to open", "whom the destination lets in");
    assert_eq!(sh(&tree, "stat -c '%u %a' a/pay; find -name list"), "0 700\n");

    sh(&tree, "install -d -m 750 -o 7001 d/pay; setfacl -m u:7002:---,d:u:7003:r d/pay");
    fails("$import . --to d", "pay: the tree has it with another owner");

    // A directory that the archive leaves out is closed until one describes it, even in a later import.
    let partial = run("tar c pay/list | $import - --to c");
    assert!(partial.status.success() && errors(&partial).contains("c/pay"), "{}", errors(&partial));
    assert_eq!(sh(&tree, "stat -c '%u %a' c c/pay"), "0 755\n0 700\n");
    assert!(run("$import . --to c").status.success());
    let rights = "getfacl -Rn pay; getfattr -d -m - pay";
    assert_eq!(sh(tree.join("c"), rights), sh(old.path(), rights));

    // A file that looks the same, but is open to more people.
    sh(&tree, "chmod 644 c/pay/list");
    fails("$import . --to c", "list: the tree has it with another owner");
}

#[test]
fn generated_and_damaged_archives_arrive_as_gnu_tar_unpacks_them_or_with_an_error() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["shore"]), tempfile::tempdir().unwrap());
    std::fs::write(old.path().join("compare.py"), include_str!("import_versus_tar.py")).unwrap();
    let script = format!("/usr/bin/python3 compare.py {} 6", lab.mount("shore").display());
    let output = import(&lab, "shore", old.path(), &script);
    assert!(output.status.success(), "{}", errors(&output));
}
