# A hold outlives its dead node, and its save never travels
Status: fixed

**Found by** a tester, in a marked folder, and two relatives by reading.
**Cause.** Holds were ended draft by draft. In a unit, the end of one draft's edit takes in the later ones, whose holds were then passed over.
A silent node's close was not let go once a colleague had appended to it, since the hold then looked like a copy's. And a `hawser wait` that was already waiting never asked for it.
**Fix.** `end_holds` goes on until it has seen each held file. `Call::Share` ends the hold of any silent node, and `can_share` says so.
**Test.** `a_dead_nodes_holds_all_end_though_their_drafts_join_in_a_unit` and `a_silent_nodes_close_travels_though_a_colleague_has_added_to_it`, in the simulator.
