# NO DRAIN: MPICH is on PATH behind ferry's stand-in, and the user's profile has a setting for Open MPI. The line has no -n, and a host file names one node.
# Rule: one rank starts, as under MPICH's mpiexec, which ignores that setting. SETTING=A=1 passes.
. "$CASES/other_mpis.bash"
NAME=serial-tool-joins-the-job build_with mpich
(($(nproc) > 1)) || skip "needs two CPUs"
export "${SETTING:-OMPI_MCA_rmaps_base_oversubscribe=1}"
echo localhost >nodes
PATH=$MPI/bin:$PATH
control || PATH=$(dirname "$FERRY")/../lib/ferry/launchers:$PATH
mpiexec -machinefile nodes ./program >"$OUT" 2>"$ERR"
JOB_STATUS=$?
((JOB_STATUS != 0 || $(wc -l <"$OUT") == 1)) || fail "exit 0, but $(wc -l <"$OUT") ranks have run in place of 1"
must_be_right 5050
