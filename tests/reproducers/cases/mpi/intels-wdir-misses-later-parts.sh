# NO DRAIN: a coupled run under Intel MPI names its directory once, before the first program. The script's directory has older input of the same name.
# Rule: both programs read the run's input, as under Intel's mpiexec, where -wdir holds until a later part gives another.
. "$CASES/other_mpis.bash"
NAME=serial-tool-joins-the-job build_with intel
mkdir run
echo 1 >factor
echo 2 >run/factor
model="exec $PWD/program \$(cat factor)"
PATH=$MPI/bin:$PATH
control || PATH=$(dirname "$FERRY")/../lib/ferry/launchers:$PATH
I_MPI_PIN=0 mpiexec -wdir "$PWD/run" -n 1 sh -c "$model" : -n 1 sh -c "$model" >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right 10100 10100
