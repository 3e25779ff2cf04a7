# A node that delivers twice leaves two copies of an unfinished rewrite
Status: open

**How it showed.** A tester killed a contradicted node between its delivery and the dropping of its rows. A half-written drawing then had two equal conflict copies. Both are listed, and nothing is lost.
**Cause.** By reading: the node seals its drafts in memory, under a new origin at each start, so the copy is another file each time.
**Test.** `tests/defects/recovery/second-delivery-repeats-unfinished-copy.sh`, which is expected to fail.
