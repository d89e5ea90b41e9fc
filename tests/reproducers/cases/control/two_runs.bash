# Three nodes of Slurm's, each with its own ./disk, and a script that runs two jobs.
# Each rank of the first saves its restart file there, and each rank of the second prints the one that it finds.
. "$CASES/control.inc"
build idle.c
mkdir disk bin
printf '#!/bin/sh\nexec unshare --mount sh -c '\''mount -t tmpfs disk %s; exec "$@"'\'' - %s "$@"\n' "$PWD/disk" "$(command -v slurmd)" >bin/slurmd
chmod +x bin/slurmd
need slurmd
PATH=$PWD/bin:$PATH
start_slurm 3

# start_script OPTION...: those of the first job.
start_script() {
  salloc --quiet --nodes=3 --ntasks-per-node=1 bash -ec '
    ferry run --bind-to none --spares 1 -n 2 "$@" sh -c "./program >/dev/null; echo state of rank \$FERRY_RANK >disk/restart"
    ferry run --bind-to none --spares 1 -n 2 sh -c "echo rank \$FERRY_RANK reads \$(cat disk/restart || echo nothing)"' - "$@" >"$OUT" 2>"$ERR" </dev/null &
  JOB=$!
  await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
}
hand_back() {
  set_state "$1" DRAIN
  await 40 grep -q "handed $1 back" "$ERR" || fail "set-up: $1 was not handed back: $(tail -1 "$ERR")"
}
must_read_own_files() { finish; must_be_right "rank 0 reads state of rank 0" "rank 1 reads state of rank 1"; }
