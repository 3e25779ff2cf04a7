//! Finds a node from a path in its mount.
//!
//! The mount's source is the node's data directory, so the kernel's mount table has the answer and
//! the tree needs no marker file. Nothing here calls into the mount, which may be dead or waiting.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

/// The mount table shows it as the type `fuse.hawser`.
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
    let table = fs::read("/proc/self/mountinfo")?;
    let mounts: Vec<Mounted> = table.split(|byte| *byte == b'\n').filter_map(Mounted::parse).collect();
    Ok(resolve(&mounts, &std::path::absolute(path)?, MAX_SYMLINKS))
}

fn resolve(mounts: &[Mounted], path: &Path, symlinks_left: usize) -> Option<Located> {
    let mut resolved = PathBuf::new();
    let mut rest = path.components();
    while let Some(component) = rest.next() {
        if component == Component::ParentDir {
            resolved.pop();
            continue;
        }
        resolved.push(component);
        if holder(mounts, &resolved).is_none()
            && let Ok(target) = fs::read_link(&resolved)
        {
            let path = resolved.parent()?.join(target).join(rest.as_path());
            return resolve(mounts, &path, symlinks_left.checked_sub(1)?);
        }
    }
    holder(mounts, &resolved)
}

/// Later mounts cover earlier ones.
fn holder(mounts: &[Mounted], path: &Path) -> Option<Located> {
    let covering = mounts.iter().filter(|mount| path.starts_with(&mount.mountpoint));
    let mount = covering.max_by_key(|mount| mount.mountpoint.as_os_str().len())?;
    let inside = mount.root.strip_prefix("/").ok()?.join(path.strip_prefix(&mount.mountpoint).ok()?);
    Some(Located {
        data_dir: mount.data_dir.clone()?,
        mountpoint: mount.mountpoint.clone(),
        inside: inside.components().collect(),
    })
}

/// One line of the mount table.
struct Mounted {
    /// The directory of the file system that is mounted, which for a bind mount is not its root.
    root: PathBuf,
    mountpoint: PathBuf,
    /// Set if the mount is Hawser's.
    data_dir: Option<PathBuf>,
}

impl Mounted {
    fn parse(line: &[u8]) -> Option<Self> {
        let mut fields = line.split(|byte| *byte == b' ').skip(3);
        let (root, mountpoint) = (unescape(fields.next()?), unescape(fields.next()?));
        let mut fields = fields.skip_while(|field| *field != b"-").skip(1);
        let ours = fields.next()?.strip_prefix(b"fuse.") == Some(SUBTYPE.as_bytes());
        Some(Self { root, mountpoint, data_dir: fields.next().filter(|_| ours).map(unescape) })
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

#[cfg(test)]
mod tests {
    use super::*;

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
        let find = |path: &Path| resolve(&mounts, path, MAX_SYMLINKS);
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
