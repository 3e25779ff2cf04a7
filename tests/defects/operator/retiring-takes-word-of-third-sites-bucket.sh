#!/bin/bash
# Harm: lost history
# Promise: P38 (a retirement that would lose an old version is refused without `--lose-history`), P32.
# Needs: a bucket that loses one object
# Story: While the primary is down, a vessel saves a survey and deletes it. Only Oslo has fetched it, and Oslo's bucket loses it. The vessel is away when it is retired.
#   The command says that all it saved is "here or at other sites", and exits 0. The vessel had the last copy. The control loses no object.
# Cause: crates/wan/src/wait/mark.rs answers `Topic::Vouches` by `secure_all`, whose `find_damage_in` reads nothing that is in a bucket.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/operator/loopback.bash
. "$(dirname "$0")/../operator/loopback.bash"

s3 oslo-1
found bergen-1 --listen 127.0.0.1:7400; must serve bergen-1
admit oslo-1 bergen-1 --listen 127.0.0.1:7402; must serve oslo-1 "${BUCKET[@]}"
admit skarv-1 bergen-1 --listen 127.0.0.1:7401; must serve skarv-1
must on skarv-1 wait; must on oslo-1 wait
stop bergen-1
head -c 1M /dev/urandom >"$T/survey"
must cp "$T/survey" "$(mnt skarv-1)/survey"
must within 60 cmp "$T/survey" "$(mnt oslo-1)/survey"
must within 60 has_no_packs oslo-1
must rm "$(mnt skarv-1)/survey"; must within 30 test ! -e "$(mnt oslo-1)/survey"
stop skarv-1; stop oslo-1
control || must find "$T/s3/objects" -type f -size +500k -delete
must serve oslo-1 "${BUCKET[@]}"; must serve bergen-1
must on oslo-1 wait --site bergen
must within 30 on bergen-1 history "$(mnt bergen-1)/survey"

on bergen-1 site retire skarv --yes >"$T/said" 2>&1 || holds "the retirement is refused"
ON_S=20 on bergen-1 restore "$(mnt bergen-1)/survey"
reads "$T/survey" "$(mnt bergen-1)/survey" || shows "the last copy went with the vessel, and the command said: $(tail -n 1 "$T/said")"
holds
