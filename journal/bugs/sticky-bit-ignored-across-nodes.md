# The sticky bit did not protect a file that another node had just made
Status: fixed

**How it showed.** One user's renames replaced 85 of another's 140 new files.
**Cause.** The kernel checks the rule for the file that its lookup found, and the call then acts on whatever has the name.
**Fix.** The rule is checked again where the site log carries out a program's `unlink`, `rmdir` or `rename` (`site/src/order.rs`).
**Test.** `tests/defects/access/sticky-bit-ignored-across-nodes.sh`, which failed before and passes now. In Rust: `nodes::the_sticky_bit_protects_a_file_that_the_callers_kernel_did_not_see`.
**Cost.** Only root is exempt: the node cannot see that another user has `CAP_FOWNER`.
**Review.** Run, 40 races each between two nodes: `unlink`, `rmdir`, the source of a rename, an exchange, a directory over a directory, and `O_CREAT` with truncation or
append. None touched the other user's file. Outside a sticky directory, 2 of 40 races moved another user's directory to a new parent without the right to write it, which
Linux asks for. That has [been fixed](rename-moves-anothers-directory.md) since.
