//! One user who takes all that there is, and the others.

use std::fs;

use hawser_e2e::{Lab, Program, Site, Topology, fleet, fleet_of, privileged, sh};

/// A program of an ordinary user, in a directory of their own. `refusal(work)` calls `work(0)`, `work(1)`
/// and so on, and prints the first error.
fn greedy(lab: &Lab) -> Program {
    sh(lab.mount("shore"), "install -d -o 7001 home");
    let mut program = Program::start(lab.mount("shore").join("home"));
    program.run(
        "import errno, resource; resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096)); os.setuid(7001)",
    );
    program.run(
        "def refusal(work):\n try:\n  for n in range(100_000): work(n)\n \
         except OSError as error: print(errno.errorcode[error.errno])",
    );
    program
}

#[test]
fn attributes_names_and_empty_saves_leave_enough_of_a_full_disk_to_delete() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore").disk_mib(192)]));
    let mut user = greedy(&lab);
    user.run("os.mknod('f'); os.mknod('g')\nfor name in ('user.a', 'user.b'): os.setxattr('f', name, os.urandom(60_000))");
    user.run("def save(name, size):\n with open(name, 'wb') as file: file.write(os.urandom(size))");
    for work in [
        "save(f'big{n}', 4 << 20)",
        "os.symlink('x' * 4000, f'link{n}')",
        "os.setxattr('f', 'user.a', os.urandom(60_000))",
        "os.setxattr('g', f'user.{n}', os.urandom(1000))",
        "os.chmod('f', 0o600 + n % 2)",
        "(os.rename('f', 'h'), os.rename('h', 'f'))",
        "save('g', 0)",
    ] {
        assert_eq!(user.run(&format!("refusal(lambda n: {work})")), "ENOSPC", "{work}");
    }
    sh(lab.mount("shore"), "mv home/g .; rm home/big*");
    fs::write(lab.mount("shore").join("work"), hawser_e2e::noise(1, 4 << 20)).unwrap();
    lab.restart("shore").unwrap();
    assert_eq!(sh(lab.mount("shore"), "wc -c < work").trim(), "4194304");
}

#[test]
fn listings_and_locks_are_refused_to_the_user_who_has_too_many_and_to_no_other() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore"]);
    let mut user = greedy(&lab);
    user.run("for n in range(2000): os.mknod(f'{n:0255}')");
    user.run(
        "kept = []\ndef list_and_keep(_):\n kept.append(os.scandir())\n for _ in range(400): next(kept[-1])",
    );
    assert_eq!(user.run("refusal(list_and_keep)"), "ENOMEM");
    assert_eq!(sh(lab.mount("shore"), "ls home | wc -l").trim(), "2000");
    user.run("for listing in kept: listing.close()");
    hawser_e2e::eventually("the memory to come back", || {
        user.run("refusal(lambda n: (os.listdir(), os.stat('')))") == "ENOENT"
    });

    user.run("file = open('ranges', 'w')");
    assert_eq!(user.run("refusal(lambda n: fcntl.lockf(file, fcntl.LOCK_EX, 1, 2 * n + 2))"), "ENOLCK");
    Program::start(lab.mount("shore")).run("fcntl.lockf(open('home/ranges', 'r+'), fcntl.LOCK_EX, 1, 0)");
    user.run("fcntl.lockf(file, fcntl.LOCK_EX, 1, 3); fcntl.lockf(file, fcntl.LOCK_EX, 100, 1 << 20)");
    assert_eq!(user.run("refusal(lambda n: fcntl.lockf(file, fcntl.LOCK_UN, 1, (1 << 20) + 5))"), "ENOLCK");
    user.run("fcntl.lockf(file, fcntl.LOCK_UN); fcntl.lockf(file, fcntl.LOCK_EX, 1, 7)");
}

#[test]
fn directories_nest_only_so_deep_whether_they_are_made_or_moved() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore"]);
    let mut user = greedy(&lab);
    user.run("home = os.getcwd(); os.mkdir('top')");
    assert_eq!(user.run("refusal(lambda n: (os.mkdir('d'), os.chdir('d')))"), "ENAMETOOLONG");
    assert_eq!(user.run("print(os.getcwd()[len(home):].count('/'))"), "511");
    assert_eq!(user.run("refusal(lambda n: os.rename(home + '/d', home + '/top/d'))"), "ENAMETOOLONG");
}
