# One move sends a team's folder to Quarantine/
Status: fixed

- **Found by** an independent test of a firm's access rights.
- **How it showed.** One site widened a project's access list and saved in a folder, while another moved that folder into a new one of the same project.
- **Cause.** The new folder had the same list and another owner, and so another hash. The move was guarded as one into a private place, and the two guards met.
- **Fix.** Guards and concealments name only the barriers that keep somebody out who has passed those above (`Barrier::idle_along`). Moves still name all that they pass, so old guards hold as before.
- **Test.** `tests/defects/firm/one-move-sends-shared-folder-to-quarantine.sh` and `firm/moves-within-a-project-stay-in-it.sh`.
- **Cost.** No operation or format changes. A list that is changed at one site is still a new barrier to the other, so that move is skipped, with a record, and the folder stays where it was. To let it stand, a barrier would have to say whom it admits.
