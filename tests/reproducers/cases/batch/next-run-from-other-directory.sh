# MUST MOVE: a script gives the same hosts to two runs, and changes its directory between them. The second starts on a host that
# the first has released, without the restart files, and the script ends with 0.
# Rule: the second run goes on from the first's files, or is refused with 125. The control run has no drain.
# Cause: follow_released_hosts() in src/cli/launch/released_hosts.cpp ignores the script's own record from another directory.
. "$CASES/site.inc"
