# MUST MOVE: a rank's files have names that begin as those of ferry's stores, keys and scratch directories do.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
rank 'mkdir run; echo early | tee run/{.ferry-store,ferry-key,ferry-scratch}-notes'
move_on
rank 'echo late | tee run/{.ferry-store,ferry-key,ferry-scratch}-1.out; ls -A run'
move_on
must_come_home
