# Sites named different authors for one conflict
Status: fixed

**How it showed.** Once, in `fleets::random_calls_at_three_sites_upset_nothing`, after the fault `Forget`, at a load of 200. The trees were equal. One site listed a copy as Oslo's, and two as Bergen's.
**Cause.** `View::writer_of` looked through the history for the first version with the same bytes and time. So its answer changed when that version was forgotten, and sites hear of that at different times.
The first reading also blamed the deleted files that a site "has once shown". That index follows from the log alone. The failed run was not repeated.
**Fix.** A save that has the bytes and the time of a file in its own draft says who wrote them (`WrittenBy`, `tree/src/local/writers.rs`). The version keeps that.
**Cost.** The search is still used below level 5. A side that was kept before the level was raised is credited to its keeper from then on. So is a version that `hawser restore` has brought back.
**Test.** `whoever_has_only_kept_a_side_is_not_called_its_writer_once_the_first_save_is_forgotten`. Every seed now checks that forgetting changes no author, and that settled sites name the same.
