# A private edit became a conflict copy with another user's owner and mode
Status: fixed

**How it showed.** A user edited their 0600 file at sea, while another renamed a file over it ashore.
**Cause.** Attributes belonged to a branch, and a save by replacement makes one branch of two users' files.
**Fix.** Attributes belong to versions. See [No outcome widens access](../private-work.md).
**Test.** `tests/defects/wrong-answers/fork-takes-replacers-owner.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `privacy::conflicts_leave_private_work_private`. It now also demands that the author can still read the edit.
**Cost.** Stored rows and messages changed shape.
**Review.** An independent review found the changed script as strict: every old demand remains.
