# MUST MOVE: the nodes' disks are XFS, and the job's directory there belongs to a project, as for a quota.
# Rule: the drain succeeds, the job ends with 0, and its output comes home.
need mkfs.xfs; need xfs_io
mkdir disk
set_up_node() {
  truncate -s 320M "$SCRATCH/disk$1"; mkfs.xfs -q "$SCRATCH/disk$1"; mount -o loop "$SCRATCH/disk$1" disk
  mkdir disk/run; xfs_io -c 'chproj 42' -c 'chattr +P' disk/run
}
start_own_nodes
build ../control/idle.c
start -n 2 sh -c 'echo "day 0" >disk/run/restart; ./program; echo "day 9" >disk/run/restart'
first=$(status nodes 1 pid)
drain 1
finish
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS, recover with $("$FERRY" recover >&2; echo $?): $(tail -1 "$ERR")"
[[ $(<"/proc/$first/root$PWD/disk/run/restart") == "day 9" ]] || fail "exit 0, but the first node has an old restart file"
must_move "rank "{0,1}" "{begins,ends}
