# One bad sector loses its part of a lone node's save
Status: fixed

**Found by** a tester, who refused the argument that no system could do otherwise (K10).
**Promise.** A save outlasts a damaged disk.
**How it showed.** A vessel of one node saves a survey while it is cut off, and one sector of the pack goes bad. That chunk gives `EIO` for ever.
**Cause.** A chunk had one record, and nothing to mend it with.
**Fix.** [Parity in the packs](../parity.md). The metadata and `identity` have none, and stay a known issue.
**Test.** `tests/defects/nodes/bad-sector-loses-unsent-save.sh`, and `crates/content/tests/store/parity.rs`.
