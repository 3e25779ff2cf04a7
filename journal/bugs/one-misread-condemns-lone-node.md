# One misread condemns lone node
Status: fixed

**Found by** a tester, at a7fbd9a3.
**How it showed.** For a moment a lone node's disk gives one wrong bit in a table of the metadata. The node stops, and says that it will fetch a good copy from the other nodes of its site. The disk reads well again, and every file on it is as it was. But the node never starts again, not after `reset --log` either. What is left is `reset`, which gives up the unsent saves.
**Harm.** Lost data.
**Cause, by reading.** Crates/store/src/generation.rs:159, `stop`, writes the file `rows/damaged` whether or not the site has another node, and store/src/marker.rs:25 then refuses the rows without reading them. A scrub condemns the rows only if a neighbour can refill them (site/src/bytes/scrub.rs, `can_refill`).
**Fix.** If neither the site log nor a neighbour can replace condemned rows, the start drops the kernel's copy of their tables, checks every file on the disk, and goes on if all are sound (`Store::acquit`).
**Test.** `tests/defects/sectors/one-misread-condemns-lone-node.sh`. `tests/store.rs` in `crates/store` shows that real damage stays condemned.
**Cost.** That start reads all the metadata once.
