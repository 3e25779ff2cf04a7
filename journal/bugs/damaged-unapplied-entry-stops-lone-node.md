# A bad bit in a recent log entry stops a lone node after a power cut
Status: fixed

**How it showed.** It was left by the fix of [one-bad-bit-in-spent-log](one-bad-bit-in-spent-log.md).
**Cause.** The entry has no other copy, and no command starts the node from what came before it.
**Fix.** Each frame of the log now has two words of parity, so a site's only node mends any one damaged word by itself, and loses nothing (`sitelog/src/wal/frame.rs`).
Worse damage to an entry that is still needed does lose it, so the node still refuses, and changes nothing. Its message now names `hawser reset --log`, after which it
starts from all that came before that entry. The entries after it go too: they name files by numbers that the lost one may have given out.
**Test.** `tests/defects/admitted/damaged-unapplied-entry-stops-lone-node.sh` showed it before, and holds now. `any_damaged_byte_is_mended_and_two_words_never_wrongly`,
`a_lone_node_mends_one_word_of_an_entry_that_it_needs`, `a_lone_node_ends_its_log_before_worse_damage_only_if_it_is_told_to`. The older tests of the site log now damage two words.
**Review.** An independent reading found that a damaged last frame with a sector of zeros was still taken for a torn one, and dropped. It is now mended first:
`a_lone_node_does_not_take_a_damaged_last_entry_with_zeros_for_a_torn_one`.
**Cost.** 16 bytes for each frame, and a new data format. After `reset --log`, the saves from the damaged entry on are lost: as a rule, the last second or two before the power cut.
**Second review.** Run after a power cut: a whole sector of the log overwritten, with the saves unsent, and with them sent. `reset --log` kept the 34 before the damage, the sent ones came back, and
the sites agreed. With the first sector overwritten, the node started by itself and had all 40.
