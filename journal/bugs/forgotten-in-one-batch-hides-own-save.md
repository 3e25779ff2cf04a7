# A restored site hid its own save until it had fetched it again
Status: fixed

**How it showed.** Seed 1900000029 of the simulator. Another site had renamed the save over a file, and the fleet had forgotten the old file. The restored site took in both at once, and showed the save nowhere until its bytes had come.
**Cause.** A site lands by itself a version whose bytes it has under another file. It looked for those after the batch, when that file was forgotten.
**Fix.** It looks before the batch (`Arrived::already_here`).
**Test.** `a-copy-is-kept-and-forgotten-in-one-batch.ron` failed before, and passes.
**Cost.** None known.
