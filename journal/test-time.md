# Where the tests' time went

`make test` took about 32 minutes on 32 idle cores, and had since gained over 150 scripts. There was nothing shorter to run before a merge.

All figures here are from 32 cores that other work kept at a load of 130 to 650, with a build at `opt-level = 1`. They show the proportions. **The whole was not timed on an idle machine.**

| Phase | Work | Cores that it used | Found |
|---|---|---|---|
| Stories | 532 scripts, 11,600 s in all | 48 core-minutes: a quarter of a core for each script | They played ten at a time, which comes to 19 minutes. 28 at a time took 8:17, and later 32 at a time 6:37, with at most 102 nodes on the machine |
| Fleets | 375 tests, 9,300 s in all | 47 core-minutes | 10:44 on 16 threads. The longest test took 305 s, so 32 threads end in a thin tail |
| Simulator | | All that it gets | Six tests looped on one thread each. Without the 3,400 seeds, the program had not ended after 280 s |
| Units | | Few | About 5 minutes, one program after another |
| Checker | | 13 core-minutes | 3:12. It judges waits, so it stays alone |
| Build | | | `cargo build` after `cargo test` compiled `tokio` and all above it again, without the tests' features |

## What changed

- **One script for each core**, not for every third. This is most of the gain. Some 170 scripts had no recorded duration, and so started before most of the long ones.
- **The stories start as the fleet tests end**, in the room that those leave.
- **One `cargo build`** makes the programs and the tests. The program under test so has `tokio`'s `test-util` and `hawser-site`'s `testing`, which it never calls. `make audit` and `make campaign` use a release build.
- **The simulator's loops use all cores**, with the same seeds and inputs.
- **The outside suites are built** beside the lints and the build.

## The limit is nodes, not cores

With 28 scripts at once beside other runs, `killed-node-sends-old-version` failed in 4 runs of 48. The first guess was the 5 s after which a gate gives up dropping pages. That was wrong: the last
call took under 30 ms, and the descriptor had never been given `O_DIRECT`. The node's log had the cause. Linux allows a user 128 `fanotify` groups, each gate takes one, and the machine had more nodes than that.

So all phases at once was ruled out. Raising `fs.fanotify.max_user_groups` would change the machine of whoever runs the tests. The stories' runner instead counts the gates, and starts no script beyond 88.

## What was left alone

Sleeps. We traced seven of the scripts that had slowed most. Their long steps were waits for the product's own time limits, or work, and those are the tests' timing. The fleet tests already wait for events, every 20 ms.

## What the first whole run found

| Test | Cause |
|---|---|
| `token::every_typing_mistake_is_noticed` | A token's prefix had come to be accepted in any case. Now only its first letter may be a capital |
| `kept/fleet-of-format-55`, `kept/seed-and-bundles-of-format-55` | History now names a version's saver and who kept it apart, and the survey read the wrong one |
| `kept/bundle-with-log-of-format-55`, once in 50 | It gave a command as soon as the mount was there, before the node served |
| `console::the_console_does_not_call_…` | A link's cell now has a reason under its state |
| `succession::a_handover_under_load_…` | It looked for the word `committed` in JSON that had gained `all_committed` |
| The simulator's seeds 1539 and 2250 | In a sticky directory a file that replaces another user's is now a new file, and the check of `SameFile` had not been told |
| `scripts/break-rules` | Five breaks no longer matched the code |

## At the end of the round

`make check` at d3118f12, already built, took 4 min 29 s on eight cores of a loaded machine. The unit tests took 257 s of that. One story could not be tried, since its temporary directory was in memory and it needs `chattr +i`.
`make test` at 07697c65 took 20 min 30 s from a fresh clone, with its build, on 32 cores that had other work too. At 51a61d31 it had taken 17.5 and 19.2 minutes on machines that had none.
