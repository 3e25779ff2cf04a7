#!/bin/bash
# Harm: wrong answer
# Promise: the brief (reads always reflect a site's own saves); P9.
# Needs: plain use; one cut makes it last
# Story: A vessel pushes a commit to a bare repository in the tree. The office runs `git gc`, and the vessel should keep the loose objects while the pack crosses.
#   The office pushes a commit and runs `git gc` again, which replaces that pack. The vessel's repository now loses every commit, its own too.
#   `tar --remove-files` and then `gzip` make their calls in the same order. In the control there is no second `git gc`.
# Cause: no delete waits for an archive (git-gc-takes-vessels-own-commits), so this stops at its first look. A fix that admitted only archives
#   from before the delete failed the second.
# Remedy: let the files of an archive that has gone unlanded wait for what its delete would wait for.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
export HOME=$T/home
must mkdir "$HOME"
cd "$HOME" || untried "cd"
must git config --global user.name Kari; must git config --global user.email kari@example.test
must git init -q --bare -b main "$B/survey.git"
settle
must sh -ec "git init -q -b main work; cd work; head -c 8M /dev/urandom >soundings; git add .; git commit -qm soundings; git push -q '$S/survey.git' main"
settle
must lab reshape skarv --rate-mbit 1 --round-trip-ms 100 --loss-percent 0
blob=$(git -C work rev-parse main:soundings)
readable() { git -C "$S/survey.git" cat-file -e "$blob"; }
heard() { sleep 3; must mkdir "$B/$1"; must within 30 test -d "$S/$1"; }

must git -C "$B/survey.git" gc -q
heard first
readable || shows "the vessel cannot read its own commit after the first git gc"
must sh -ec "cd work; echo checked >notes; git add .; git commit -qm notes; git push -q '$B/survey.git' main:office"
control || must git -C "$B/survey.git" gc -q
heard second
must lab cut skarv
within 5 readable || shows "the vessel cannot read its own commit: $(git -C "$S/survey.git" log --oneline main 2>&1 | head -n 1)"
holds
