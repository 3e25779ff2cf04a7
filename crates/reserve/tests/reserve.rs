//! The reserve on a file system without a free block.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use hawser_reserve::{Ballast, PIECE_BYTES, Runway, is_full};
use rustix::mount::{MountFlags, UnmountFlags};

const PIECE: usize = PIECE_BYTES as usize;

struct SmallDisk(tempfile::TempDir);

impl SmallDisk {
    fn mount() -> Option<Self> {
        let dir = tempfile::tempdir().unwrap();
        if let Err(error) =
            rustix::mount::mount("none", dir.path(), "tmpfs", MountFlags::empty(), c"size=16m")
        {
            assert!(std::env::var_os("CI").is_none(), "this test needs root, to mount a tmpfs: {error}");
            let _ = writeln!(std::io::stderr(), "SKIPPED the reserve on a full disk: needs root");
            return None;
        }
        Some(Self(dir))
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn fill(&self) {
        let mut filler = File::options().create(true).append(true).open(self.path("filler")).unwrap();
        while filler.write_all(&[1; 1 << 16]).is_ok() {}
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = rustix::mount::unmount(self.0.path(), UnmountFlags::DETACH);
    }
}

#[test]
fn a_piece_can_be_written_on_a_full_disk_and_a_copy_of_one_does_not_count() {
    let Some(disk) = SmallDisk::mount() else { return };
    let ballast = Ballast::open(&disk.path("ballast")).unwrap();
    assert!(ballast.lay().is_ok() && ballast.lay().is_ok());
    fs::write(disk.path("ballast/2"), "").unwrap();
    disk.fill();
    let ballast = Ballast::open(&disk.path("ballast")).unwrap();
    assert!(ballast.lay().is_err());
    for name in ["first", "second"] {
        let mut file = ballast.hand_over(&disk.path(name)).unwrap();
        disk.fill();
        file.write_all(&vec![7; PIECE]).unwrap();
        assert!(fs::read(disk.path(name)).unwrap() == vec![7; PIECE]);
    }
    assert!(is_full(&ballast.hand_over(&disk.path("third")).unwrap_err()));
}

#[test]
fn a_journal_uses_its_runway_then_the_ballast_and_is_refused_before_a_write_fails() {
    // As a database makes one, and as it leaves one that it has reopened.
    for length in [64 << 20, 0] {
        let Some(disk) = SmallDisk::mount() else { return };
        let ballast = Ballast::open(&disk.path("ballast")).unwrap();
        assert!(ballast.lay().is_ok());
        File::create(disk.path("9.jnl")).unwrap();
        let mut journal = File::create(disk.path("10.jnl")).unwrap();
        journal.set_len(length).unwrap();
        let runway = Runway::of(disk.0.path()).unwrap();
        runway.extend(PIECE_BYTES).unwrap();
        let mut written = 0;
        loop {
            disk.fill();
            if let Err(error) = runway.claim(10_000, &ballast) {
                break assert!(is_full(&error));
            }
            assert!(written + 10_000 > PIECE || ballast.bytes() == PIECE_BYTES);
            journal.write_all(&[7; 10_000]).unwrap();
            written += 10_000;
        }
        assert!(written > PIECE * 3 / 2, "{written} bytes");
    }
}
