# A late `chmod` opened the file that another user had put in its place
Status: fixed

**How it showed.** Bob made his file 0666 at sea, while Alice renamed her 0600 file over it ashore.
**Cause.** A change of mode applied to the branch, whichever version its author had seen.
**Fix.** It applies to the version seen, and to those made from it with the same owner. See [No outcome widens access](../private-work.md).
**Test.** `tests/defects/access/late-chmod-opens-anothers-file.sh`, which was written to show it at 0e48e28, and holds since 11c8d10.
**Cost.** Stored rows and messages changed shape.
**Review.** Run between two nodes, 40 races each: Bob's `chmod`, `chgrp`, `setxattr`, `truncate` and writes while Alice renamed her file over his. None reached hers. The
rule between sites (`set_attrs`) was only read. A late change by the same owner does reach her newer version, as documented.
