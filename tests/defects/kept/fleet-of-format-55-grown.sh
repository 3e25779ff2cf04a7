#!/bin/bash
# Story: A fleet that ffea39cb wrote, with the rows that format 55 had gained by then, must open as those of 7106f08 do.
FORMAT=55-grown exec bash "$(dirname "$0")/fleet-of-format-55.sh"
