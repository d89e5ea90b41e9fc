# Two jobs on different nodes each work in the same directory of their node's own disk, and have the same spare. Both nodes are drained at once.
# MUST NOT HARM. A control run drains one after the other.
. "$CASES/control.inc"
cat >w.c <<'END'
#include "job.h"
int main(int c, char** v) {
  begin();
  char name[64], got[64] = "nothing";
  sprintf(name, "../disk/%s.log", v[1]);
  FILE* f = fopen(name, "w"); fprintf(f, "begun\n"); fclose(f);
  rewrite(64);
  ready();
  idle();
  f = fopen("../disk/restart", "w"); fprintf(f, "%s\n", v[1]); fclose(f);
  sleep(2);
  f = fopen("../disk/restart", "r"); if (fscanf(f, "%s", got) != 1) return 1;
  printf("%s reads %s\n", v[1], got);
  return MPI_Finalize();
}
END
mpicc.openmpi -D_GNU_SOURCE -I$CASES -o program w.c
mkdir disk; make_key
for i in 0 1 2; do
  unshare --mount sh -c 'mount -t tmpfs d disk; for p in 1 2; do "$0" agent --listen 127.0.0.1$1:760$p --key "$2" 2>/dev/null & done; wait' "$FERRY" $i "$SCRATCH/key" &
done
for address in 127.0.0.1{0,1,2}:760{1,2}; do await 10 listens $address || fail "set-up: an agent did not start"; done
for i in 0 1; do
  mkdir j$i
  (cd j$i; exec "$FERRY" run --job j$i --bind-to none --launcher none --key "$SCRATCH/key" --host 127.0.0.1$i:760$((i+1)),127.0.0.12:760$((i+1)) --spares 1 -n 1 ../program j$i >>"$OUT" 2>>"$ERR") &
  L+=($!)
done
await 30 test -e j0/ready -a -e j1/ready || fail "set-up $(complaint)"
for i in 0 1; do "$FERRY" drain --job j$i 127.0.0.1$i --bandwidth 30MB/s --method stop-and-copy >>"$DRAINS" 2>&1 & O+=($!); control && wait $!; done
wait "${O[@]}"
touch j0/stop j1/stop; wait "${L[@]}"; JOB_STATUS=$?
must_be_right "j0 reads j0" "j1 reads j1"
