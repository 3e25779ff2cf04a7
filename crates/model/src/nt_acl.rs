//! The Windows access list that Samba's `acl_xattr` module keeps in an extended attribute.

/// The attribute.
pub(crate) const NT_ACL: &[u8] = b"security.NTACL";

/// Version 4 begins with its number twice, two pointers, a hash's type and the hash.
const VERSION_4: [u8; 4] = [4, 0, 4, 0];
const DESCRIPTION_AT: usize = 4 + 8 + 2 + 64;
const TIME_BYTES: usize = 8;

/// What is before and after the time at which Samba wrote the list. That time says nothing of who may
/// read, and would keep any two sites' directories from merging.
pub(crate) fn without_time(value: &[u8]) -> (&[u8], &[u8]) {
    let split = || {
        let description = value.get(DESCRIPTION_AT..).filter(|_| value.starts_with(&VERSION_4))?;
        let end = DESCRIPTION_AT + description.iter().position(|byte| *byte == 0)? + 1;
        let (before, rest) = value.split_at_checked(end.next_multiple_of(4))?;
        Some((before, rest.get(TIME_BYTES..)?))
    };
    split().unwrap_or((value, &[]))
}
