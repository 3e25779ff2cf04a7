#!/bin/bash
# Harm: wrong answer
# Needs: an administrator's command
# Story: An archive has been brought up to date with `tar -r`, so it has some paths twice. GNU tar unpacks the last of each. The import keeps the first,
#   with its old bytes and its wider mode, and says that the name is taken. Running it again does not help.
# Cause: crates/import/src/packer.rs: an import replaced nothing, not even what it had just made.
. "$(dirname "$0")/../lib.sh"

init_lone_node
must start_lone_node
cd "$T" && mkdir old unpacked && cd old || untried "no directory"
echo first | tee drawing closed alike becomes-link becomes-directory linked >/dev/null
ln linked other-name
ln -s drawing link
touch -d @1000 alike
must tar cf ../all.tar .
for text in second third; do
    rm -r drawing becomes-* linked link
    echo "the $text" | tee drawing linked >/dev/null
    echo ${text::5} >alike; touch -d @1000 alike
    chmod 600 closed
    ln -s $text link
    ln -s $text becomes-link
    mkdir becomes-directory; echo $text >becomes-directory/inner
    control || must tar rf ../all.tar ./drawing ./drawing ./closed ./alike ./becomes-* ./linked ./link
done
must tar xpf ../all.tar -C ../unpacked

survey() { (cd "$1" && { find . -printf '%p %y %m %l\n'; grep -r . .; } | sort); }
for run in first second; do
    "$HAWSER" import - --to new --data "$D" <../all.tar || shows "the $run import fails"
    diff <(survey ../unpacked) <(survey "$M/new") || shows "after the $run import the tree is not as tar has it"
done

# An archive must not get to replace a file that was there before, by first naming it as it is.
must mkdir "$M/there"
must tar xpf ../all.tar -C "$M/there" --occurrence=1 ./drawing
"$HAWSER" import - --to there --data "$D" <../all.tar && ! control && shows "the import does not say that it left a drawing out"
[ "$(cat "$M/there/drawing")" = first ] || shows "the import replaced a file that was there before it"
holds
