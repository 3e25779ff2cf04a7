# A committed file never came while a vessel held a newer version
Status: fixed

**How it showed.** A vessel saved over a committed drawing and sailed before its bytes had left. A third site showed neither version.

**Cause.** A site wanted only the newest version of a file.

**Fix.** While the newest is not at the primary, every site also wants the newest that is, as an heir did already.

**Test.** `tests/defects/fleet/absent-vessel-withholds-committed-file.sh` failed before, and passes now.

**Cost.** A site that is behind may fetch a version that is superseded a moment later.

**Review of the tests.** An independent review found the change to the simulator's check as strict: an older version may be wanted only as the fallback of a head that is not stored, and now the heir is held to that too.
