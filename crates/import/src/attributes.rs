//! Turns another system's extended attributes into ones that the mount serves and enforces.
//!
//! Invariant: nobody gains a right by it, and every change is returned for the report. An NFSv4 list that denies one
//! user a file of mode 644 cannot be enforced, so the file gets mode 600.

use hawser_model::{
    Acl, Attrs, Body, DEFAULT_ACL, MAX_XATTR_NAME_BYTES, MAX_XATTR_VALUE_BYTES, is_linux_xattr,
};
use hawser_tree::UNFINISHED_XATTR;

/// The bits of a mode that let nobody in but the owner.
pub(crate) const OWNER_ONLY: u16 = 0o7700;

/// Where Linux's NFSv4 client shows a list, in the protocol's encoding.
const NFS4_LISTS: [&str; 2] = ["system.nfs4_acl", "system.nfs4_dacl"];

/// Where other file systems, Samba's NFSv4 module and macOS keep theirs.
const OTHER_LISTS: [&str; 10] = [
    "system.nfs4_acl_xdr",
    "system.nfs4acl",
    "system.richacl",
    "system.cifs_acl",
    "system.ntfs_acl",
    "system.gpfs_nfs4_acl",
    "security.nfs4acl_ndr",
    "security.nfs4acl_xdr",
    "com.apple.acl.text",
    "com.apple.system.Security",
];

/// Returns what it had to change, or else why the thing must be left out.
pub(crate) fn adapt(attrs: &mut Attrs, body: &Body) -> Result<Vec<String>, &'static str> {
    // The mode and the list were read at different moments.
    if !attrs.limit_mode_to_list()
        || attrs.xattrs.get(DEFAULT_ACL).is_some_and(|it| Acl::decode(it).is_none())
    {
        return Err("its access control list is damaged");
    }
    let is_served = |name: &[u8], value: &[u8]| {
        (is_linux_xattr(name) || name == UNFINISHED_XATTR)
            && (!name.starts_with(b"user.") || matches!(body, Body::File(_) | Body::Directory))
            && name.len() <= MAX_XATTR_NAME_BYTES
            && !name.contains(&0)
            && value.len() <= MAX_XATTR_VALUE_BYTES
    };
    let foreign = attrs.xattrs.iter().filter(|(name, value)| !is_served(name, value));
    let mut changes = Vec::new();
    for name in Vec::from_iter(foreign.map(|(name, _)| name.clone())) {
        let (value, text) = (attrs.xattrs.remove(&name).unwrap_or_default(), String::from_utf8_lossy(&name));
        let renamed = [b"user.", &name[..]].concat();
        if NFS4_LISTS.contains(&&*text) {
            if !is_only_mode(&value, attrs.mode) {
                changes.push(close_for_list(attrs, &text));
            }
        } else if OTHER_LISTS.contains(&&*text) || name.starts_with(b"security.") {
            changes.push(close_for_list(attrs, &text));
        } else if !is_linux_xattr(&name)
            && is_served(&renamed, &value)
            && !attrs.xattrs.contains_key(&renamed)
        {
            attrs.xattrs.insert(renamed, value);
            changes.push(format!("Linux has no attribute {text}, so it is kept as user.{text}"));
        } else {
            changes.push(format!(
                "Linux cannot hold its attribute {text:.MAX_XATTR_NAME_BYTES$}, which is left out"
            ));
        }
    }
    Ok(changes)
}

/// Does without an access list that the source has in `place`, and returns the words for that.
pub(crate) fn close_for_list(attrs: &mut Attrs, place: &str) -> String {
    attrs.mode &= OWNER_ONLY;
    format!(
        "its access list ({place:.MAX_XATTR_NAME_BYTES$}) cannot be expressed here, so it is closed to all but its owner"
    )
}

/// Whether an NFSv4 list (RFC 7530, section 6) names nobody, hands nothing on, and gives just the rights of `mode`.
/// A server makes up such a list for every file that has none.
fn is_only_mode(list: &[u8], mode: u16) -> bool {
    const ALLOW: u32 = 0;
    const DENY: u32 = 1;
    const NAMES_GROUP: u32 = 0x40;
    const RIGHTS: [(u32, u16); 3] = [(0x01, 0o444), (0x02, 0o222), (0x20, 0o111)];
    let word = |rest: &mut &[u8]| Some(u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?));
    let given = |mut rest: &[u8]| {
        let (mut allowed, mut decided) = (0, 0);
        for _ in 0..word(&mut rest)? {
            let [kind, flags, mask, length] =
                [word(&mut rest)?, word(&mut rest)?, word(&mut rest)?, word(&mut rest)?];
            let whom = match &rest.split_off(..(length as usize).next_multiple_of(4))?[..length as usize] {
                _ if flags & !NAMES_GROUP != 0 || ![ALLOW, DENY].contains(&kind) => return None,
                b"OWNER@" => 0o700,
                b"GROUP@" => 0o070,
                b"EVERYONE@" => 0o777,
                _ => return None,
            };
            let bits = whom
                & RIGHTS.iter().filter(|(right, _)| mask & right != 0).map(|(_, bits)| bits).sum::<u16>();
            allowed |= if kind == ALLOW { bits & !decided } else { 0 };
            decided |= bits;
        }
        rest.is_empty().then_some(allowed)
    };
    // The second form begins with a word of flags.
    [list, list.get(4..).unwrap_or_default()].into_iter().any(|list| given(list) == Some(mode & 0o777))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_nfs4_list_closes_a_file_unless_it_only_repeats_the_mode() {
        let adapted = |entries: &[(u32, u32, u32, &str)]| {
            let mut list = (entries.len() as u32).to_be_bytes().to_vec();
            for &(kind, flags, mask, who) in entries {
                list.extend([kind, flags, mask, who.len() as u32].map(u32::to_be_bytes).concat());
                list.extend(who.bytes());
                list.resize(list.len().next_multiple_of(4), 0);
            }
            let mut attrs = Attrs::new(0o644, 1, 1);
            attrs.xattrs.insert(NFS4_LISTS[0].into(), list);
            let changes = adapt(&mut attrs, &Body::Directory).unwrap();
            assert!(attrs.xattrs.is_empty());
            (attrs.mode, changes.len())
        };
        let (owner, all) = ((0, 0, 7, "OWNER@"), (0, 0, 1, "EVERYONE@"));
        assert_eq!(adapted(&[owner, (0, 0x40, 1, "GROUP@"), (1, 0, 2, "EVERYONE@"), all]), (0o644, 0));
        for more in [(1, 0, 1, "7002"), (0, 0, 2, "7002"), (1, 0x40, 1, "GROUP@"), (0, 3, 1, "EVERYONE@")] {
            assert_eq!(adapted(&[more, owner, all]), (0o600, 1));
        }
    }
}
