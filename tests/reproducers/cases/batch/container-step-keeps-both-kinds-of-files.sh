# MUST MOVE: a node is preempted during a step in Apptainer, which binds some of the script's local files and then rewrites them.
# Rule: the next step finds those as rewritten, and the others too.
# SECONDS: 300
. "$HERE/cases/sites/any-apptainer.bash"
. "$CASES/site.inc"
