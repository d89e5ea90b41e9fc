# `ferry run apptainer exec` is given in a directory on the node's own disk, which Apptainer mounts by itself. The spare's disk is empty.
# Rule (local-files.md: "A spare needs no staging"): the drain succeeds. In a control run the spare has the directory.
. "$CASES/apptainer.bash"
make_site 2
install -d -o $OWNER disk/run
on $N0 'mkdir run'
control && on $N1 'mkdir run'
start_in_container "$DISK/run"
rank 0 'echo "day 1" >restart'
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the drain failed: $(drain_complaint)"
rank 0 'grep -q "day 1" restart'
must_end_well
ok
