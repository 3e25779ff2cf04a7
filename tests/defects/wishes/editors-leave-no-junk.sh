#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: vim has one file open at two sites when the link returns, and so has Emacs. All quit without saving. No copy of a swap file
#   or of a lock may stay, but a document that is only named like one must.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
office_and_vessel
must save "$B/v.txt" base
must lab settle
must lab cut skarv
for site in bergen skarv; do
    program "$site"
    must does "$site" "import subprocess; os.chdir('$(mnt "$site-1")'); os.symlink('$site.7', '.#v.txt')
with open('.intro.swf', 'w') as film: film.write('$site' * 1000)
vim = subprocess.Popen(['vim', '-u', 'NONE', '-i', 'NONE', '-N', '--not-a-term', 'v.txt'], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
vim.stdin.write(b'ihello\x1b:preserve\r:w $T/$site.ready\r')"
    must within 60 test -s "$T/$site.ready"
done
must lab heal
must lab settle
[ "$(find "$B" -name '*conflict*' | wc -l)" = 3 ] || untried "there are not three copies: $(ls -A "$B")"
must rm "$B/.intro.swf"
for site in bergen skarv; do
    must does "$site" "vim.stdin.write(b':q!\r'); vim.wait(); os.system('rm -f .#v.txt')"
    must lab settle
done
left=$(find "$S" -mindepth 1 -printf '%f\n' | sed 's/ (.*)/+/' | LC_ALL=C sort | xargs)
[ "$left" = ".intro+.swf v.txt" ] || shows "what is left is $left"
holds
