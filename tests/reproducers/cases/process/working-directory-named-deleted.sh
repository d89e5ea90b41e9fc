# MUST NOT HARM: a rank works in a directory whose name really ends in " (deleted)".
# Rule: it reads its input there after the drain.
build quiet.c
mkdir 'run (deleted)'
echo input >'run (deleted)/in'
start -n 1 bash -ec 'cd "run (deleted)"; (cd ..; ./program); cat in'
drain 0
finish
must_not_harm input
