# NO DRAIN: a wrapper names each rank's output after $PMIX_RANK, which the mpirun of Open MPI 4 and 5 sets.
# Rule: each rank has its own file, as under mpirun.
build serial-tool-joins-the-job.c
launch 2 -n 2 sh -c 'exec ./program >result.$PMIX_RANK'
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
[[ -s result.0 && -s result.1 ]] || fail "exit 0, but the ranks have overwritten each other in: $(ls result.*)"
ok
