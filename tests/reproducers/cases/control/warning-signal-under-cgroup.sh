# NO DRAIN: Slurm warns an ordinary user's step with SIGUSR1, as `#SBATCH --signal=USR1@60` does, at a site with proctrack/cgroup.
# Rule: each rank gets the signal once, and saves its state. A control run uses srun.
. "$CASES/control.inc"
build warning-signal-under-cgroup.c
{ cat /etc/passwd; echo "ada:x:4321:4321::$PWD:/bin/bash"; } >"$SCRATCH/passwd"
{ cat /etc/group; echo "ada:x:4321:"; } >"$SCRATCH/group"
for file in passwd group; do mount --bind "$SCRATCH/$file" /etc/$file; done
start_slurm 3
mkdir -m 700 "$FERRY_HOME"
chown -R ada: "$PWD" "$TMPDIR" "$FERRY_HOME" "$ERR"
launcher="ferry srun --assume-no-kill --spares 1"
control && launcher="srun --mpi=none"
as_user() { setpriv --reuid 4321 --regid 4321 --clear-groups env HOME="$PWD" USER=ada "$@"; }
as_user sbatch --quiet --no-kill --nodes=3 --output="$ERR" --wrap "$launcher -N 2 -n 2 ./program"
await 40 test -e ready-0 -a -e ready-1 || fail "set-up: the job did not get ready: $(complaint)"
as_user scancel ${SCANCEL_OPTION---signal=USR1} 1
is_gone() { [[ -z $(squeue -h) ]]; }
await 60 is_gone || fail "no rank has had the signal"
cat saved-* >"$OUT"
JOB_STATUS=0
must_be_right "rank "{0,1}" got 1"
