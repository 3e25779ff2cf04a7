#!/bin/bash
# Story: A seed and two bundles that ffea39cb wrote, with the rows that format 55 had gained by then, must open as those of 7106f08 do.
FORMAT=55-grown exec bash "$(dirname "$0")/seed-and-bundles-of-format-55.sh"
