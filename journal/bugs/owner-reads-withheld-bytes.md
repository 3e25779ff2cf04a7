# A file's owner reads bytes that were written over on a node that cannot save
Status: open

**How it showed.** In the review of [chown-outruns-silent-node](chown-outruns-silent-node.md), in two ways. A user owned a file in a folder that he could not enter, and the folder was opened up.
And a file that was being withheld was given to him by another site. He read the old bytes of both, at both sites. So he did if the other site gave a file away that nothing had yet withheld.
**Cause.** Nothing is withheld from a file's owner. `save_before_exposing` (`fs/src/opening_up.rs`) refuses only a `chown` of the file itself, and only the silent node's own site knows of the overwrite.
**Fix.** None has been tried. The first two need a version to be withheld from an owner who could not read it before. The third cannot be known to the other site without waiting for this one.
**Test.** `tests/defects/access/owner-reads-withheld-bytes.sh`, which is expected to fail, plays the first two. Its control does not pause the node.
**Cost.** None.
