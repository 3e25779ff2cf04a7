//! Finds a node from a path in its mount.
//!
//! The mount's source names the node's data directory, so the kernel's mount table has the answer and
//! the tree needs no marker file. Nothing here calls into the mount, which may be dead or waiting.

use std::ffi::OsString;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use rustix::fs::{Mode, OFlags};

/// The mount table shows it as the type `fuse.hawser` or `fuseblk.hawser`.
pub(crate) const SUBTYPE: &str = "hawser";

const MAX_SYMLINKS: usize = 40;

/// Where a path lies in a node's tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Located {
    /// The node's data directory.
    pub data_dir: PathBuf,
    /// Where the tree, or a part of it, is mounted.
    pub mountpoint: PathBuf,
    /// The path, relative to the root of the tree. It need not exist.
    pub inside: PathBuf,
}

/// The node whose mount holds `path`, if any. Symbolic links are followed only outside the mount.
pub fn locate(path: &Path) -> io::Result<Option<Located>> {
    Ok(resolve(&mount_table()?, &std::path::absolute(path)?))
}

/// A path to `device` that begins with `data_dir`, as `/srv/data/../../dev/loop3`. Both must be canonical.
///
/// The source of a `fuseblk` mount has to lead to its device, and the mount table shows it as it was given.
pub(super) fn source_naming(data_dir: &Path, device: &Path) -> PathBuf {
    let up = data_dir.components().map(|_| Component::ParentDir).skip(1);
    data_dir.components().chain(up).chain(device.components().skip(1)).collect()
}

/// Where `path` leads. It need not exist.
pub fn without_links(path: &Path) -> io::Result<PathBuf> {
    let way = follow(&mount_table()?, &std::path::absolute(path)?);
    way.map(|way| way.end).ok_or_else(|| rustix::io::Errno::LOOP.into())
}

/// Where the file system that holds `path` is mounted. The path must be [without links](without_links).
pub fn mount_point_of(path: &Path) -> io::Result<PathBuf> {
    Ok(innermost(mount_table()?.iter(), path).map_or_else(|| "/".into(), |mount| mount.mountpoint.clone()))
}

/// The mount points that `/etc/fstab` names.
pub fn mount_points_in_fstab() -> io::Result<Vec<PathBuf>> {
    let table = match fs::read("/etc/fstab") {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        table => table?,
    };
    let lines =
        table.split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii).filter(|line| !line.starts_with(b"#"));
    let points =
        lines.filter_map(|line| line.split(u8::is_ascii_whitespace).filter(|it| !it.is_empty()).nth(1));
    Ok(points
        .map(unescape)
        .filter(|point| point.is_absolute())
        .map(|point| without_links(&point).unwrap_or(point))
        .collect())
}

/// Whether a mount on `mountpoint` would lie within `data_dir`, or cover any of it or of the way to it.
/// The node would then wait for itself. Neither path need exist.
pub fn overlaps(mountpoint: &Path, data_dir: &Path) -> io::Result<bool> {
    let (mounts, mountpoint, data_dir) =
        (mount_table()?, std::path::absolute(mountpoint)?, std::path::absolute(data_dir)?);
    let overlaps = |data: PathBuf| are_entangled(&mounts, &mountpoint, &data);
    // What is in it may be links to other disks.
    let parts = || fs::read_dir(&data_dir).into_iter().flatten().flatten().map(|entry| entry.path());
    Ok(overlaps(data_dir.clone()) || parts().any(overlaps))
}

fn are_entangled(mounts: &[Mounted], mountpoint: &Path, data: &Path) -> bool {
    let (Some(mountpoint), Some(way)) = (follow(mounts, mountpoint), follow(mounts, data)) else {
        return false;
    };
    // A dead node's mount is about to be cleared, so what counts is the directory under it.
    let source = |path: &Path| {
        let mount = innermost(mounts.iter().filter(|mount| mount.data_dir.is_none()), path)?;
        Some(mount.device.join(mount.inside(path)?))
    };
    let are_nested = |one: &Path, other: &Path| one.starts_with(other) || other.starts_with(one);
    are_nested(&mountpoint.end, &way.end)
        || way.links.iter().any(|link| link.starts_with(&mountpoint.end))
        || source(&mountpoint.end).zip(source(&way.end)).is_some_and(|(one, other)| are_nested(&one, &other))
}

fn mount_table() -> io::Result<Vec<Mounted>> {
    Ok(fs::read("/proc/self/mountinfo")?.split(|byte| *byte == b'\n').filter_map(Mounted::parse).collect())
}

fn resolve(mounts: &[Mounted], path: &Path) -> Option<Located> {
    holder(mounts, &follow(mounts, path)?.end)
}

/// Where a path leads, and the symbolic links that it passes.
#[derive(Default)]
struct Way {
    end: PathBuf,
    links: Vec<PathBuf>,
}

/// `None` if the links go round.
fn follow(mounts: &[Mounted], path: &Path) -> Option<Way> {
    let (mut way, mut left) = (Way::default(), path.to_owned());
    loop {
        let mut rest = left.components();
        match rest.next() {
            None => return Some(way),
            Some(Component::ParentDir) => _ = way.end.pop(),
            Some(component) => way.end.push(component),
        }
        left = rest.as_path().to_owned();
        if holder(mounts, &way.end).is_none()
            && let Ok(target) = fs::read_link(&way.end)
        {
            if way.links.len() == MAX_SYMLINKS {
                return None;
            }
            way.links.push(way.end.clone());
            way.end.pop();
            left = target.join(left);
        }
    }
}

/// Later mounts cover earlier ones.
fn innermost<'a>(mounts: impl Iterator<Item = &'a Mounted>, path: &Path) -> Option<&'a Mounted> {
    let covering = mounts.filter(|mount| path.starts_with(&mount.mountpoint));
    covering.max_by_key(|mount| mount.mountpoint.as_os_str().len())
}

fn holder(mounts: &[Mounted], path: &Path) -> Option<Located> {
    let mount = innermost(mounts.iter(), path)?;
    Some(Located {
        data_dir: mount.data_dir.clone()?,
        mountpoint: mount.mountpoint.clone(),
        inside: mount.inside(path)?,
    })
}

/// One line of the mount table.
struct Mounted {
    /// Such as `8:1`.
    device: PathBuf,
    /// The directory of the file system that is mounted, which for a bind mount is not its root.
    root: PathBuf,
    mountpoint: PathBuf,
    /// Set if the mount is Hawser's.
    data_dir: Option<PathBuf>,
}

impl Mounted {
    /// `path`, from the root of the file system.
    fn inside(&self, path: &Path) -> Option<PathBuf> {
        let inside = self.root.strip_prefix("/").ok()?.join(path.strip_prefix(&self.mountpoint).ok()?);
        Some(inside.components().collect())
    }

    fn parse(line: &[u8]) -> Option<Self> {
        let mut fields = line.split(|byte| *byte == b' ').skip(2);
        let device = unescape(fields.next()?);
        let (root, mountpoint) = (unescape(fields.next()?), unescape(fields.next()?));
        let mut fields = fields.skip_while(|field| *field != b"-").skip(1);
        let kind = fields.next()?.strip_suffix(SUBTYPE.as_bytes());
        let source = fields.next().filter(|_| matches!(kind, Some(b"fuse." | b"fuseblk."))).map(unescape);
        let data_dir =
            source.map(|it| it.components().take_while(|it| *it != Component::ParentDir).collect());
        Some(Self { device, root, mountpoint, data_dir })
    }
}

/// The kernel writes spaces and backslashes as three octal digits after a backslash.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for part in parts {
        let (digits, rest) = part.split_at(part.len().min(3));
        bytes.extend(str::from_utf8(digits).ok().and_then(|digits| u8::from_str_radix(digits, 8).ok()));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}

/// Calls `act` with a path to the `socket` in `dir` that fits a socket address, which holds only 107 bytes.
pub fn with_short_path<T>(
    dir: &Path,
    socket: &str,
    act: impl FnOnce(PathBuf) -> io::Result<T>,
) -> io::Result<T> {
    let dir = rustix::fs::open(dir, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    act(format!("/proc/self/fd/{}/{socket}", dir.as_raw_fd()).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_point_overlaps_the_data_by_any_name() {
        let outside = tempfile::tempdir().unwrap();
        let (dir, link) = (outside.path().to_str().unwrap(), outside.path().join("link"));
        std::os::unix::fs::symlink("/yard/data", &link).unwrap();
        let mounts = [
            "1 0 8:1 / / rw - ext4 /dev/sda1 rw",
            "2 1 8:1 /yard /bound rw - ext4 /dev/sda1 rw",
            "3 1 8:2 / /disk rw - ext4 /dev/sda2 rw",
            "4 1 0:9 / /yard/tree rw - fuse.hawser /yard/data rw",
        ]
        .map(|line| Mounted::parse(line.as_bytes()).unwrap());
        let overlaps = |mountpoint: &str| are_entangled(&mounts, mountpoint.as_ref(), &link);
        for mountpoint in ["/yard/data", "/yard", "/yard/data/a/b", "/bound", "/bound/data/a", dir] {
            assert!(overlaps(mountpoint), "{mountpoint}");
        }
        for mountpoint in ["/yard/data2", "/yard/tree", "/bound/tree", "/disk/yard", "/yard/data/../a"] {
            assert!(!overlaps(mountpoint), "{mountpoint}");
        }
    }

    #[test]
    fn a_mount_on_a_block_device_still_names_its_node() {
        let source = source_naming("/yard/data".as_ref(), "/dev/loop3".as_ref());
        assert_eq!(source.to_str(), Some("/yard/data/../../dev/loop3"));
        let line = format!("4 1 7:3 / /yard/tree rw - fuseblk.hawser {} rw", source.display());
        assert_eq!(Mounted::parse(line.as_bytes()).unwrap().data_dir, Some("/yard/data".into()));
    }

    #[test]
    fn paths_are_traced_through_links_bind_mounts_and_covering_mounts() {
        let outside = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/ship yard/hulls", outside.path().join("link")).unwrap();
        let mounts = [
            r"1 0 8:1 / / rw shared:1 - ext4 /dev/sda1 rw",
            r"2 1 0:9 / /ship\040yard rw - fuse.hawser /var/a\134b rw",
            r"3 1 0:9 /hulls /bound rw - fuse.hawser /var/a\134b rw",
            r"4 2 0:7 / /ship\040yard/tmp rw - tmpfs none rw",
        ]
        .map(|line| Mounted::parse(line.as_bytes()).unwrap());
        let find = |path: &Path| resolve(&mounts, path);
        let inside = |path: &str| find(path.as_ref()).map(|found| found.inside.to_str().unwrap().to_owned());

        assert_eq!(inside("/ship yard").unwrap(), "");
        assert_eq!(inside("/ship yard/a/../b").unwrap(), "b");
        assert_eq!(inside("/bound/h-204").unwrap(), "hulls/h-204");
        assert_eq!((inside("/ship yard/tmp/x"), inside("/ship yard/..")), (None, None));
        let expected = Located {
            data_dir: r"/var/a\b".into(),
            mountpoint: "/ship yard".into(),
            inside: "hulls/h-204".into(),
        };
        assert_eq!(find(&outside.path().join("link/h-204")), Some(expected));
    }
}
