#!/bin/bash
# Harm: lost data
# Needs: an old disk, a cut link, and a crash
# Story: As superseded-site-confirms-saves, but the old server is killed just after the save, which is still a draft. It starts in doubt about
#   that draft, and waits for word from other sites that never comes to superseded nodes. Breaks P18.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "oslo"
spares = 1
TOML
must lab settle
must lab stop oslo-1; must lab snapshot oslo-1 alone; must lab start oslo-1
must lab start oslo-2
must on oslo-2 node remove 10.42.2.1:7400
must on oslo-2 wait
must lab roll-back oslo-1 alone
must lab cut oslo-1
must lab start oslo-1
program logger
must does logger "f = os.open('$(mnt oslo-1)/survey', os.O_WRONLY | os.O_CREAT); os.write(f, b'soundings'); os.close(os.dup(f))"
must lab kill oslo-1
must does logger "ctypes.CDLL(None).close(f)"
must lab start oslo-1
must lab heal

arrived() { cat "$(mnt bergen-1)"/survey* | grep -q soundings; }
within 90 arrived || shows "the old disk confirmed a save, crashed, was then superseded, and the fleet lacks the save"
holds
