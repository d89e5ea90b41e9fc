# MUST MOVE: two ranks close all descriptors after MPI_Finalize, and open files under those numbers.
# Under Intel MPI the bug was a race. Under MPICH it showed in every run.
. "$CASES/other_mpis.bash"
for name in intel mpich; do
  rm -rf ready stop opened? result.*
  build_with $name
  (until [[ -d opened0 && -d opened1 ]]; do sleep 0.05; done; touch ready) &
  start -n 2 ./program
  drain 1
  touch stop
  await 30 eval '! job_runs' || fail "$name: the job hangs"
  finish
  check_job "8 files"{,}
  [[ $(cat result.* | uniq -c | xargs) == "16 42" ]] || fail "$name: a file holds something else"
done
must_move "8 files"{,}
