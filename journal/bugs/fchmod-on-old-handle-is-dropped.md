# `fchmod` on a file that another site had replaced was dropped
Status: fixed

**How it showed.** A program made its open file 0600, wrote a price and saved. The file was 0644 at every site.
**Cause.** The change was made only to the handle's copy of the attributes, and the save took those of the log.
**Fix.** The open file keeps such changes, and its next save carries them (`LastShown::changes`).
**Test.** `tests/defects/saves/fchmod-on-old-handle-is-dropped.sh` failed before and passes now.
**Cost.** The record version and the data format are raised.

**Review.** An independent review changed the mode twice through an old handle, and saved three times. The copy had the last mode, less the
set-user-id bit that a write clears.
