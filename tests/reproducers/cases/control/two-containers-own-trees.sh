# MUST MOVE: two jobs in containers share nothing: each has written in 20 directories of its own on its node's disk. They are drained at once to one spare. TREES=10 makes fewer.
. "$CASES/two-containers.inc"
mpicc.openmpi -D_GNU_SOURCE -I"$CASES" -o plain -xc - <<<'#include "job.h"
  int main(int argc, char** argv) {
    begin();
    char path[64];
    for (int i = 0; i < atoi(argv[1]); i++) {
      sprintf(path, "../disk/%s.%d", argv[3], i); mkdir(path, 0755);
      fclose(fopen(strcat(path, "/file"), "w"));
    }
    rewrite(64); ready(); idle(); puts("done"); return MPI_Finalize(); }' -include sys/stat.h -include string.h || fail "set-up: the program does not build"
WRAPPER=(../plain "${TREES:-20}")
start_jobs keep
for i in 0 1; do drain_job $i --bandwidth 30MB/s --method stop-and-copy & ORDERS+=($!); done
for order in "${ORDERS[@]}"; do wait $order || DRAIN_STATUS=$?; done
touch j0/stop j1/stop
JOB_STATUS=0
for launcher in "${LAUNCHERS[@]}"; do wait "$launcher" || JOB_STATUS=$?; done
must_move done done
