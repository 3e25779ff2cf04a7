#!/bin/bash
# Harm: wrong answer
# Promise: P7
# Story: As in outdated-connection-leaves-log-alone. An old connection's checkpoint may be refused, but must not call a sound database malformed.
# Cause: Probably that such a connection can still open the new version's -shm file.
CHECKPOINT_REFUSAL=OperationalError exec bash "$(dirname "$0")/outdated-connection-leaves-log-alone.sh"
