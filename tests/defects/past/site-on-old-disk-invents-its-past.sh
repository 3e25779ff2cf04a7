#!/bin/bash
# Harm: a wrong answer to an auditor
# Story: As rebuilt-site-invents-its-past, but the vessel is put back from an old disk.
WAY=disk exec "$(dirname "$0")/rebuilt-site-invents-its-past.sh"
