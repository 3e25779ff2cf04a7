# A crash during a rewrite dropped an extended attribute that had been confirmed
Status: fixed

**Found by** an independent check of the promises.

**How it showed.** A file that a job had emptied was given to a colleague, who set an attribute. After a kill the last whole version had the name, and no file had the attribute.

**Cause.** The old bytes must not get a new owner's rights, and for that they kept all their old attributes.

**Fix.** They get the `user.` attributes (`with_rights_of` in `tree/src/local/sketch.rs`). If their owner could not have read those, the half stays as a copy even when it is empty.

**Test.** The script of this name.

**Cost.** None.
