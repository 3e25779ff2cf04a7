# `chmod` and `O_CREAT` could fail with `ESTALE`
Status: fixed

**How it showed.** From reading the code; 9,000 racing opens did not show it. The node answered `ESTALE` if a file was replaced between a call's lookup and its effect, and the kernel tries again only once.
**Cause.** The node left it to the kernel to check the caller's right to the new file, even where that could not differ.
**Fix.** A change of attributes goes on to the new version if that has the same owner, mode and access list. `O_CREAT` judges the caller by all its groups and by the access list, and starts again by itself.
`ESTALE` is left for when the kernel must decide: the rights have changed, or seem to be lacking.
**Test.** `a_change_of_attributes_follows_a_file_that_was_replaced_since_its_lookup_unless_its_rights_differ` and `whoever_loses_the_race_to_create_a_file_opens_it_if_its_own_groups_allow_that`,
in `crates/fs/tests/fs`, fail without the fix and pass with it. They call the file system without the kernel, which is the only way to place the race.
**Cost.** None known.
**Review.** Run for 15 s on three nodes: one replaced a file again and again, one changed its mode, times, attributes and size, and another user of its group opened it with `O_CREAT`. None of the latter two's 700 rounds failed.
