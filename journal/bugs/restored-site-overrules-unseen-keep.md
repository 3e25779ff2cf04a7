# A restored site removed a version that another site had chosen to keep
Status: fixed

**How it showed.** Seed 1900035209 of the simulator. A user at a restored site deleted a conflict copy that was a draft in doubt. Another site meanwhile settled the conflict in favour of that copy. The copy went, where two such deletes should leave both sides.
**Cause.** When the draft's version came back, the site deleted it for the user, and overruled whoever had kept it by then.
**Fix.** That delete overrules nobody (`catch_up`, `tree/src/local/overtaken.rs`).
**Test.** `a-restored-site-deletes-a-draft-that-another-site-keeps.ron` failed before, and passes.
**Cost.** A file that had been kept before the backup may come back, with a record.
