# A fresh machine

`make demo` and `make test` promise to install what they need on Debian 12. Every build had used a toolchain that was there already, so
nobody had seen that work. We tried it in a root made by `debootstrap --variant=minbase`, with only `make`, `git`, `sudo` and
`ca-certificates` added, the three usual archives (main, updates, security), and an empty environment. It ran in its own mount
namespace, on this machine's kernel.

| Tried | Result |
|---|---|
| `make demo` as root | Installs `rustc-web` 1.96, builds, and plays the story to its end: 2 min 13 s on 18 shared cores |
| The same as a user with `sudo`, once the packages were there | Passes, shaped. The user can read the mounts afterwards |
| The same as a user without | Passes unshaped on loopback, and `make demo-stop` leaves no mount. See below |
| `make test`: set-up, the outside suites, format, clippy, build | Pass |
| Its 14 fleet tests that need outside programs (git, sqlite, rsync, fio, fsx, pjdfstest and others) | Pass |

The rest of `make test` was not run there, and nothing was run on two cores.

## What it found

- **Without root, the demo failed at first:** `fusermount3` cannot unmount for a user unless `/etc/mtab` exists. A machine makes that
  link when it boots, and our root had never booted. We made the link, and changed nothing in Hawser.
- **Only the security archive has a current `rustc-web`.** The main one has 1.85. An old `rustup` toolchain that comes first on the `PATH`
  would hide it too. `scripts/setup` now checks the version after installing, and says what to do. We did not try either case.
- **A user who cannot install packages** got only `sudo`'s complaint. Set-up now prints the command for root to run.

We had expected the newer clippy to find fault, or a test to use a program that is not in the list. Neither happened.

## Two cores, and tests that hang

Later the built tests ran pinned to two cores of a busy machine, at 639c3c6. The fleet tests passed in 19 minutes, the checker's in 4 and the simulator's
in 3, and so did every other program up to `site`. We stopped it there, so those of `sitelog`, `store`, `tree`, `trust` and `wan` have not run on two cores.

On 18 cores at a load of over 300, two tests of full disks hung on a mount, where no timeout inside a test can reach. `scripts/run-tests` now watches from
outside. It ended those two, named them, and left no mount behind. nextest would have given each test a process, and so a fleet, of its own. The other
programs took 6 minutes in all, and now run beside the fleet tests, which took 8.

## Again, at 9e4d292

The root was made in the same way, and got only `make`, and this machine's certificates. From a fresh clone, `make demo` installed `rustc-web` 1.96, built, and played its story to the end.
`make demo-stop` left no mount and no changed file. Of `make test`, the set-up, the outside suites' build, the lists, the judge's own test and the format check passed there.
So did nine reproductions that were chosen for their outside programs, among them Ceph, Samba, SQLite and a C compiler. No package was missing. Clippy and the Rust tests were not run there.
