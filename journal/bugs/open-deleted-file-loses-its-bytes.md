# Reads of an open file failed once it was deleted, if its node lacked the bytes
Status: fixed

**How it showed.** The documents admitted it. The test then got `EIO`.
**Cause.** A neighbour kept the bytes only if it was asked at the open or by a read, only for two minutes, and only until it restarted. A version that was saved after the open was not kept at all.
**Fix.** Before each sweep a node asks its neighbours which contents they have open and lack, and pins those until they answer otherwise (`site/src/bytes/reach.rs`). No clock is involved.
**Test.** `they_keep_it_though_it_was_saved_after_the_open_and_they_have_restarted_since`, in `crates/fs/tests/fs/reclaiming.rs`, fails without the fix and passes with it.
**Cost.** One more message to each neighbour before a sweep. What a dead node had open and lacked is kept until it returns or is removed.
A node that has restarted cannot learn that from one that is silent.
**Review.** An independent review read the change and found no fault. It ran no variants.
