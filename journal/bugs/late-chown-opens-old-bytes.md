# A site that had not heard of an overwrite gave the old bytes away for good
Status: fixed

**How it showed.** Kari cleaned or deleted her private files while another site gave them to Ola, or opened them up. After the sites had met, Ola got the old bytes from the history at both,
whichever was the primary. By reading, a site that had heard of the save, and still lacked its bytes, showed the old ones to him after a `chown`.
**Cause.** A save named the closed directories above the version that it replaced, but not that version's own permissions.
**Fix.** Those are a barrier too (`Barrier::File`). If they have changed since, the version is withheld from all whom they did not surely admit, by the rule that directories have.
**Test.** `tests/defects/access/late-chown-opens-old-bytes.sh` failed before and passes now. Also `nor_is_it_opened_up_by_a_site_that_lacks_the_new_version`.
**Cost.** One more operation for each save over, or delete of, a file that not everybody may read. If such a change meets a save, those who were admitted only by an access list get `EACCES` until the new bytes land,
and cannot have the old version. The formats have changed.
**What was left.** [cut-off-site-gives-away-old-bytes](cut-off-site-gives-away-old-bytes.md).
**Review.** Run with either site as the primary: a save by rename and a truncation against `chown`, and saves against `setfacl` and against a move with `chmod`. Ola got no old bytes from the history. Bytes that are still on their way were not tried.
