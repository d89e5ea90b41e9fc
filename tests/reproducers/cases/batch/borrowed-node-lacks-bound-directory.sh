# MUST MOVE: a script makes a directory on each of its nodes, and binds it into Apptainer. One node is preempted.
# Rule: that costs one drain, and the job ends with 0. In a control run the step binds the directory above, which every node has.
# Cause: describe_entry() in cli/launch/container.cpp makes only the working directory, so no agent starts on the borrowed node.
# SECONDS: 300
. "$HERE/cases/sites/any-apptainer.bash"
. "$CASES/site.inc"
