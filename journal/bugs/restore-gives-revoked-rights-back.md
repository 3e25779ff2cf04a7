# A restore gives a revoked right back
Status: fixed

- **Found by** an independent test of a firm's access rights.
- **How it showed.** A contractor who had been taken off a file's list could read it again after `restore --version`.
- **Cause.** Any other list counted as a wider one, and then the old attributes came back whole.
- **Fix.** `Attrs::admits_all_of` compares whom two lists admit. A file that is no more open than the old version keeps its rights. Otherwise the old rights are cut down to fit the present ones, or to the owner alone, and the change is named.
- **Test.** `tests/defects/firm/restore-gives-revoked-rights-back.sh`, and an exhaustive comparison with `Attrs::grants` in `model/src/acl.rs`.
- **Cost.** None.
