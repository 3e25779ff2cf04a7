# With two descriptors on a file, a rewrite that the full disk had refused took the name
Status: fixed

**Found by** an independent check of the promises.

**How it showed.** `job >results 2>>results` filled the disk. The half had the name at every site, and the last whole results were in no file.

**Cause.** A refusal was the file's, and was dropped once two handles had written, so that the second one's writes should not be lost.

**Fix.** A refusal is its handle's. When that is released, all that is mixed with its half is set aside as a conflict copy (`fs/src/open/refusals.rs`).

**Test.** The script of this name.

**Cost.** The copy takes room on the full disk. Other descriptors that had written into the half at offsets get its error from then on.
