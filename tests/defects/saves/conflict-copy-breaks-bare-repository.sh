#!/bin/bash
# Story: Two sites push to a bare repository whose name does not end in .git, while they are cut off.
# Harm: the conflict copy of the branch has spaces in its name, so git fsck and git log --all fail at every site.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
export GIT_AUTHOR_NAME=a GIT_AUTHOR_EMAIL=a@b GIT_COMMITTER_NAME=a GIT_COMMITTER_EMAIL=a@b
push() {
    must git -C "$T/work" commit --allow-empty -m "$2"
    must git -C "$T/work" push "$1/drawings" main
}
must git init -b main "$T/work"
must git init --bare -b main "$B/drawings"
push "$B" first
settle
must lab cut skarv
push "$B" ashore
must git -C "$T/work" reset HEAD^
push "$S" aboard
must lab heal
settle
must ls "$B"/drawings/refs/heads/*conflict*
git -C "$B/drawings" fsck || shows "git fsck fails"
[ "$(git -C "$B/drawings" log --all --format=%s | sort | xargs)" = "aboard ashore first" ] || shows "git log --all lacks a commit"
holds
