# NO DRAIN: an ordinary user's static Go program reads and sets groups, and looks for a live and a dead process outside the job.
# Rule: it gets the answers that it gets under mpirun, whether it is the rank's first program or a script's.
. "$CASES/go-tool.bash"
launcher=("$FERRY" run --local 1)
! control || launcher=("${as_user[@]}" mpirun.openmpi --oversubscribe)
"${launcher[@]}" --bind-to none -n 1 ./tool "$(<lock)" : -n 1 sh -c './tool 32000; :' >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "lives: true, $answer" "lives: false, $answer"
