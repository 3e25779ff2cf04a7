#!/bin/bash
# How bundle-with-log was made, by 7106f08 too. The two bundles in fleet.tar.zst have only bytes, since that fleet's log is truncated.
# shellcheck source=../lib.sh
. "$(dirname "$0")/../lib.sh"

unpack 55 folded bergen skarv
open skarv-1
must on skarv-1 bundle export "$KEPT/55/bundle-with-log"
holds
