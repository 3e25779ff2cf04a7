# Half a copied file passed for whole if its length had been set first
Status: fixed

**Found by** an independent test through Samba.

**How it showed.** A node was stopped half-way through Explorer's copy. Every site had the file at full length, half of it zeros, and status did not call it unfinished.

**Cause.** Writing below the size counted as a rewrite, and a broken-off rewrite with no whole version to go back to was left as it was.

**Fix.** It is marked unfinished (`tree/src/local/hold.rs`). So is a growing file whose last save was the close of a script's child, or another node's append.

**Test.** The script of this name, and `crates/fs/tests/fs/finishing.rs`.

**Cost.** None.
