#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: As in unprivileged-node-cuts-appends, by an ordinary program, which does not hide from its own user.
IN_SIGHT=1 exec bash "$(dirname "$0")/unprivileged-node-cuts-appends.sh"
