# A superseded site confirms saves while it is cut off
Status: fixed

**How it showed.** It was left by the work on [foundings](../foundings.md#what-is-left).
**Cause.** A site must take saves while it is cut off, and until it meets another, nothing tells it of the later founding.
**Fix.** It still cannot know, so it goes on confirming. But once it is told, it *delivers* its entries and their bytes to the fleet by itself, on a connection of its own
(`wan/src/delivery.rs`; [foundings](../foundings.md#delivering-what-a-twin-has-saved) has the reasons). The alarm says whether that is done, and names the rescue for what cannot be delivered.
**Test.** `tests/defects/admitted/superseded-site-confirms-saves.sh` showed it before, and holds now. `an_old_disk_that_the_fleet_refuses_delivers_what_it_has_confirmed`
adds a conflict, a move, a delete, a private directory and several batches.
**Cost.** A new kind of connection, so the wire version and the data format were raised. It uses TCP, and does not give way to other traffic as a link does; `--max-rate` holds for it separately.
**Review.** Run: a delivery of 24 MB during which the receiver and then the site's later node were killed, and edits, moves and new files that met deleted and forgotten ones. That found
[superseded-site-moves-forgotten-file](superseded-site-moves-forgotten-file.md), and an open database found [superseded-site-sends-log-without-database](superseded-site-sends-log-without-database.md).
One damaged blob on the old disk [held up the sound files too](damaged-file-holds-up-delivery.md).
