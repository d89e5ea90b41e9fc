# NO DRAIN: under each MPI, a wrapper runs a tool without the launcher's variables, and then the model. The tool has a window, and buffers a send.
# Rule: the tool runs alone, and the model as the job.
. "$CASES/other_mpis.bash"
wrapper='(unset $(env | grep -oE "^(OMPI|PMI|PMIX)_[^=]*"); ./tool) && ./program'
for mpi in openmpi4 mpich intel openmpi5; do
  make_program() { if [[ $mpi == openmpi4 ]]; then build; else build_with $mpi; fi; }
  make_program
  mv program tool
  NAME=serial-tool-joins-the-job make_program
  if control && [[ $mpi != openmpi4 ]]; then continue; fi
  launch 2 -n 2 sh -c "$wrapper"
  NAME="$NAME ($mpi)" check_job "7 of 1"{,} 5050{,}
done
ok
