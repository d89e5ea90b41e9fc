# MUST MOVE: a wrapper runs MPI programs one after the other, as Open MPI 5's mpirun allows. Ranks are drained in the second.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/other_mpis.bash"
build_with openmpi5
touch first third
wrapper=(-n 3 sh -c './program first && ./program stop && ./program third')
if control; then
  touch stop
  OPAL_PREFIX=$MPI under_its_mpiexec --allow-run-as-root --oversubscribe --bind-to none "${wrapper[@]}"
else
  OPAL_PREFIX=$MPI start "${wrapper[@]}"
  drain 1
  finish
fi
must_move {first,stop,third}": rank "{0,1,2}" got 0 wrong"
