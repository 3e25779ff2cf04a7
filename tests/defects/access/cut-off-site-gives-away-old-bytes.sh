#!/bin/bash
# Harm: security
# Needs: one fault
# Story: Kari cleans her private file ashore. Afterwards, root gives it to Ola on a vessel that is cut off. He reads the old bytes there, for as long
#   as the vessel has not heard of her save. On one machine he would have got the clean ones. Breaks P26.
# Cause: the vessel cannot tell this from a file that nobody has touched.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -m 600 -o 7001 <(echo SECRET) "$B/offer"
settle
control || must lab cut skarv
must save "$B/offer" clean
control && settle
# A refusal would be safe.
chown 7002 "$S/offer"
as 7002 grep -qs SECRET "$S/offer" && shows "Ola reads what Kari had removed before the file became his"
holds
