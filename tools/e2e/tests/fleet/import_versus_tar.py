"""Compares `$import` with GNU tar, run as root, on generated archives. Arguments: the mount, and how many trees.

A whole archive must arrive as tar unpacks it. Of a damaged one, all that arrives must be as tar has it or be closed to
everybody else, and the import must fail if it lacks anything that the whole archive has.
"""
import io, os, random, stat, subprocess, sys, tarfile

MOUNT, TREES, IMPORT = sys.argv[1], int(sys.argv[2]), os.environ["import"].split()
NAMES = [b"a", b"b c", b"\xc3\xa5", b"\xff", b"x\ny", b"n" * 120, b"\n11 path=a\n"]
# Most look like the records of an extended header.
VALUES = [b"\0\n\n", b"x\n13 path=./a0\nx", b"x\n15 linkpath=a0\nx", b"x\n9 size=0\n8 uid=0\nx"]
PAX = ["--format=pax", "--xattrs"]
WAYS = [PAX, ["--format=gnu", "--sparse"], ["--format=gnu", "--incremental"], "contents first"]


def grow(rng, top):
    os.mkdir(top)
    directories, files = [top], []
    for number in range(25):
        path = os.path.join(rng.choice(directories), rng.choice(NAMES) + b"%d" % number)
        kind = rng.choice("dddffffhhsp")
        if kind == "h" and files:
            os.link(rng.choice(files), path)
        elif kind == "s":
            os.symlink(rng.choice(NAMES), path)
        elif kind == "p":
            os.mkfifo(path)
        elif kind == "d":
            os.mkdir(path)
            directories.append(path)
        else:
            with open(path, "wb") as file:
                file.seek(rng.choice([0, 0, 0, 20000]))
                file.write(rng.randbytes(rng.choice([0, 1, 512, 3000])))
            files.append(path)
    for path in directories + files:
        os.chown(path, rng.choice([0, 7001, 4000000]), rng.choice([0, 7000]))
        os.chmod(path, rng.choice([0o700, 0o750, 0o755, 0o1777, 0o2770]))
        if rng.random() < 0.3:
            subprocess.run(["setfacl", "-m", "u:7003:r", path], check=True)
        if rng.random() < 0.5:
            os.setxattr(path, b"user." + rng.choice([b"note", b"\xff"]), rng.choice(VALUES))
        os.utime(path, (0, rng.choice([1, 1700000000, 1700000000.25])))


def pack(top, way):
    if way == "contents first":
        names = subprocess.check_output(["find", ".", "-depth", "-print0"], cwd=top)
        return subprocess.check_output(["tar", "c", *PAX, "--no-recursion", "--null", "-T-"], cwd=top, input=names)
    return subprocess.check_output(["tar", "c", *way, "--sort=name", "."], cwd=top)


def survey(top):
    """Each path's rights and content."""
    found, pending = {}, [b"."] if os.path.exists(top) else []
    while pending:
        name = pending.pop()
        path = os.path.join(top, name)
        it, content = os.lstat(path), None
        if stat.S_ISDIR(it.st_mode):
            pending += [os.path.join(name, child) for child in os.listdir(path)]
        elif stat.S_ISLNK(it.st_mode):
            found[name] = os.readlink(path)
            continue
        elif stat.S_ISREG(it.st_mode):
            with open(path, "rb") as file:
                content = (file.read(), it.st_mtime_ns)
        xattrs = {key: os.getxattr(path, key) for key in os.listxattr(path)}
        found[name] = (it.st_mode, it.st_uid, it.st_gid, xattrs, content)
    return found


def bring_in(archive, to):
    done = subprocess.run([*IMPORT, "-", "--to", to], input=archive, capture_output=True)
    assert done.returncode in (0, 1), (to, done.stderr)
    return done, survey(os.fsencode(os.path.join(MOUNT, to)))


def damaged(rng, archive):
    members = tarfile.open(fileobj=io.BytesIO(archive)).getmembers()
    at = rng.choice(members[:-1]).offset
    yield "cut-between", archive[:at]
    yield "cut-anywhere", archive[: rng.randrange(members[-1].offset)]
    yield "zeroed", archive[:at] + bytes(512) + archive[at + 512 :]
    yield "flipped", archive[:at] + bytes([archive[at] ^ 1]) + archive[at + 1 :]
    yield "ended", archive[:at] + bytes(10240) + archive[at:]


for seed in range(TREES):
    rng, top = random.Random(seed), b"tree%d" % seed
    grow(rng, top)
    for number, way in enumerate(WAYS):
        archive, name = pack(top, way), f"{seed}-{number}"
        os.mkdir(name)
        unpack = ["tar", "xp", "--numeric-owner", "--xattrs", "--xattrs-include=*", "--delay-directory-restore"]
        subprocess.run([*unpack, "-C", name], input=archive, check=True)
        wanted = survey(name.encode())
        done, got = bring_in(archive, name)
        differing = [path for path in {*wanted, *got} if wanted.get(path) != got.get(path)]
        assert done.returncode == 0 and not differing, (name, done.stderr, differing)

        for harm, broken in damaged(rng, archive):
            done, got = bring_in(broken, f"{name}-{harm}")
            assert done.returncode == 1, (name, harm)
            for path, thing in got.items():
                assert thing == wanted[path] or thing[:2] == (stat.S_IFDIR | 0o700, 0), (name, harm, path)
            done, got = bring_in(archive, f"{name}-{harm}")
            assert done.returncode == 0 and got == wanted, (name, harm, "run again", done.stderr)
