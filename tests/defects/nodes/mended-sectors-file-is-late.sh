#!/bin/bash
# Harm: wrong answer
# Needs: a race, so it shows only now and then
# Story: As in bad-sector-stops-node. Once the sector can be read again, the file must be there as soon as the node serves. In one of three whole runs it was not.
# Cause: Probably that its version had been declared missing, and is found again only after the gateway has started.
FOUND_WITHIN=0 exec bash "$(dirname "$0")/bad-sector-stops-node.sh"
