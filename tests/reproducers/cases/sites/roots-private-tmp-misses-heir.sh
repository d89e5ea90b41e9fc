# With job_container/tmpfs, a job's /tmp is a directory on the node's disk, whose path has the node's name. Root's script runs a model there twice, and Slurm takes n1 back in the first run.
# Rule (returning-nodes.md: the spare "has got a gone node's local files"): each rank reads its own restart file. In a control run Slurm takes nothing.
[[ $SCRATCH != /tmp/* && $SCRATCH != /dev/shm/* ]] || skip "needs a TMPDIR outside /tmp and /dev/shm"
. "$CASES/chain.bash"
# Slurm reads that file from the directory that start_slurm makes.
mkdir() {
  command mkdir "$@"
  [[ $1 != "$SCRATCH/slurm" ]] || printf '%s\n' AutoBasePath=true "BasePath=$PWD/disk" >"$1/job_container.conf"
}
SLURM_SETTINGS=$'JobContainerType=job_container/tmpfs\nPrologFlags=Contain' start_slurm 3
line="ferry run --bind-to none --spares 1 -n 2 --hand-back --wdir /tmp $PWD/program $PWD/orders"
echo "$line; $NEXT; $line" >script
submit --nodes=3
write_restarts 0 1
take_back n1
next_run
read_restarts 0 1
