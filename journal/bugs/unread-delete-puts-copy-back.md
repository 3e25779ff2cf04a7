# A conflict copy that was deleted unread was back at once
Status: fixed

**How it showed.** In the trace of seed 1099515021536. The original had been moved and its name filled again, and the copy had been edited since the program read it.
**Cause.** A version that is deleted unread gets a copy at once if its user had moved the file aside, and saved another under its former name. The pin of a conflict copy passed for such a move.
**Fix.** That rule leaves conflict copies out, as the one for strays does. The delete leaves a record, as the manual's table says.
**Test.** `editors::a_copy_that_is_deleted_unread_leaves_only_a_record_although_its_original_has_been_replaced`
**Cost.** None.
