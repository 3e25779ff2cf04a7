//! POSIX access control lists.

use hawser_e2e::{Site, Topology, converge, fleet, privileged, sh};

const CHANGES: &str = r#"
    umask 027
    as() { setpriv --reuid $1 --regid $1 --groups $2 sh -c "$3" 2>/dev/null && echo "may $*" || echo "may not $*"; }
    mkdir -m 755 top; cd top; touch plain; mkdir team; chmod g+s team
    setfacl -m u:7001:rwx,g:30:rx -m d:u:7001:rwx,d:g:30:r,d:o::- team
    mkdir team/sub; echo x > team/sub/file; mkfifo team/pipe; ln -s sub team/link; install -m 600 plain team/private
    for who in '7001 10' '7002 30' '7003 10'; do
        as $who 'ls team >/dev/null'; as $who 'cat team/sub/file >/dev/null'; as $who 'touch team/new'
    done
    as 7001 10 'cat team/private'; as 7002 30 'setfacl -m u:7002:rwx team'
    as 7001 10 'mkdir team/own && setfacl -m u:7002:r team/own'
    cp -a team copy; chmod g-wx copy; as 7001 10 'touch copy/newer'
    setfacl -b copy/sub; setfacl -k copy; setfacl -k copy; touch copy/sub/after
    setfacl -m u::r,g::w,o::x plain; getfattr -m - plain"#;
const LISTS: &str = "cd top; find . ! -type l | sort | xargs getfacl -n";

#[test]
fn lists_work_as_on_ext4_and_hold_at_every_node() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("office").nodes(2), Site::new("vessel").disk_mib(256)]));
    let ext4 = lab.disk_dir("vessel");
    assert_eq!(sh(lab.mount("office-1"), CHANGES), sh(&ext4, CHANGES));
    converge(&lab);
    assert_eq!(sh(lab.mount("vessel"), LISTS), sh(&ext4, LISTS));

    // The mode stays the same, and the reader never looks the directory up again.
    let other = lab.mount("office-1").join("top/team");
    let withdrawn = format!(
        "may() {{ setpriv --reuid 7001 --regid 7001 --clear-groups ls >/dev/null 2>&1 && echo yes || echo no; }}
         for rights in - rx - rx; do setfacl -n -m u:7001:$rights {}; may; done",
        other.display()
    );
    assert_eq!(sh(lab.mount("office-2").join("top/team"), &withdrawn), "no\nyes\nno\nyes\n");
}
