#!/bin/bash
# Harm: a saved stream is on no file, and in no copy
# Promise: P1, P4, P171, P39
# Needs: plain use
# Story: Each pair of an office's step and a vessel's is played on a drawing of its own. The office has opened its handle first. Half of the pairs are played
#   with the sites connected, and half during a cut. Whatever the vessel has saved must be on some file afterwards. A version that the vessel has only edited
#   must still have its stream. And a stream that nobody else has changed can be deleted.
#   Three pairs are left out. To overwrite or delete a file takes the streams that it shows, as on any server. The third is `samba-stream-save-goes-with-another-sites-delete`.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must lab share bergen
must lab share skarv
windows_client bergen office
windows_client skarv vessel
common="import glob, itertools
def put(path, text, disposition=3): file = pc.open(path, READ | WRITE, disposition=disposition); pc.write(file, text.encode()); pc.close(file)
def load(path): file = pc.open(path, READ); pc.read(file, 99); pc.close(file)
LEFT_OUT = ('joined', 'overwrite', 'notes'), ('joined', 'delete', 'notes'), ('cut', 'delete', 'notes')
def pairs(link):
    every = itertools.product([link], ('write', 'rewrite', 'drop', 'overwrite', 'delete'), ('notes', 'bytes', 'both'))
    return [('-'.join(it) + '.dwg', *it[1:]) for it in every if it not in LEFT_OUT]"
must does office "pc = Client('10.42.1.1'); $common
def begin(link):
    for name, own, other in pairs(link):
        put(name, 'first'); put(name + ':notes', 'first notes'); load(name)
def open_for(name, own):
    if own == 'delete': return pc.open(name, DELETE)
    return pc.open(name + ':notes', DELETE if own == 'drop' else READ | WRITE) if own != 'overwrite' else None
def act(name, own, file):
    if own == 'overwrite': return put(name, 'office', 5)
    if own == 'rewrite': pc.set(file, 20, bytes(8))
    pc.set(file, 13, b'\1') if own in ('drop', 'delete') else pc.write(file, b'office notes')
    pc.close(file)
begin('joined'); begin('cut')"
must does vessel "pc = Client('10.42.2.1'); $common
def act(name, other):
    load(name)
    if other != 'notes': put(name, 'vessel')
    if other != 'bytes': put(name + ':notes', 'vessel notes')"
for link in joined cut; do
    settle
    must does office "files = {name: open_for(name, own) for name, own, other in pairs('$link')}"
    [ $link = joined ] || must lab cut skarv
    must does vessel "for name, own, other in pairs('$link'): act(name, other)"
    [ $link = cut ] || settle
    must does office "for name, own, other in pairs('$link'): act(name, own, files[name])"
done
must does office "put('plain', 'first'); put('plain:notes', 'notes'); pc.close(pc.open('plain:notes', DELETE, DELETE_ON_CLOSE))"
must lab heal skarv
settle

for root in "$B" "$S"; do
    said=$(does office "def streams(path): return [os.getxattr(path, it)[:-1] for it in os.listxattr(path) if 'DosStream' in it]
wrong = ['plain'] if streams('$root/plain') else []
for name, own, other in pairs('joined') + pairs('cut'):
    found = [(open(path, 'rb').read(), streams(path)) for path in glob.glob('$root/' + name[:-4] + '*')]
    has = lambda text: any(text in notes for _, notes in found)
    is_whole = (other == 'bytes' or has(b'vessel notes')) and (own not in ('write', 'rewrite') or has(b'office notes'))
    is_whole &= other == 'notes' or any(text == b'vessel' and (notes or own == 'drop') for text, notes in found)
    if not is_whole: wrong.append((name, found))
assert not wrong, wrong") || shows "$said"
done
holds
