# A read during a truncation on the same node gives zeros
Status: open

**How it showed.** In the audit's seed 822 a `sendfile` gave 512 zeros, while Samba was saving that file on the same node. On a site of one node a plain `read` does it too,
once in some 50 saves. On ext4 no `read` did in 90,000 saves, and `sendfile` once in 78,000.
**Cause.** By the story: the node has emptied the file while the kernel still has the old size. The kernel fills the short answer up with zeros.
**Fix.** None has been tried.
**Test.** `tests/defects/audited/truncation-on-own-node-reads-as-zeros.sh`, which is expected to fail.
**Cost.** None.
