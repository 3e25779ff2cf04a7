#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Somebody runs `sync` while programs are half-way through a rewrite, a new file and a transaction. That makes their writes durable, and must finish
#   none of them: the other site keeps the whole versions, also after the node has crashed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for name in hull keel; do must save "$B/$name" whole; done
program editor
must does editor "import sqlite3; db = sqlite3.connect('$B/parts.db'); db.executescript('create table parts(drawing); pragma cache_size=1')"
settle
must cp "$S/parts.db" "$T/parts.db"
must does editor "
for name, flags in ('hull', os.O_TRUNC), ('keel', 0), ('new', os.O_CREAT): os.write(os.open('$B/' + name, os.O_WRONLY | flags), b'ha')"
must sync --file-system "$B"
is_whole() { [ "$(cat "$S/hull" "$S/keel" | xargs)" = "whole whole" ] && cmp "$S/parts.db" "$T/parts.db"; }
must does editor "for _ in range(50): db.execute('insert into parts values (randomblob(9000))')"
must sync --file-system "$B"
must save "$B/later" note
must within 60 test -e "$S/later"
{ is_whole && [ ! -e "$S/new" ]; } || shows "the sync has sent out a half: $(ls -l "$S")"
must lab restart bergen-1
settle
[ "$(cat "$S/hull" "$S/keel" | xargs)" = "whole whole" ] || shows "after the crash a half has the name: $(ls -l "$S")"
[ "$(python3 -c "import sqlite3; print(*sqlite3.connect('$S/parts.db').execute('select count(*) from parts').fetchone())")" = 0 ] || shows "half a transaction stands"
holds
