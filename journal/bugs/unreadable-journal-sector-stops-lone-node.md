# An unreadable sector in the journal kept a lone node from starting
Status: fixed

**Found by** a tester, with a disk that gives `EIO`.
**How it showed.** The node never started, though its site log could make the rows again, as it does after zeros.
**Cause.** `EIO` counted as a fault of the surroundings.
**Fix.** In the checks before a store opens, it is damage like any other.
**Test.** `tests/defects/sectors/unreadable-journal-sector-stops-lone-node.sh`.
**Cost.** An error that would have passed costs a refill.
