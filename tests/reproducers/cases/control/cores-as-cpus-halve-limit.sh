# MUST MOVE: Slurm polls memory. Nodes have 2 cores of 2 threads, and slurm.conf counts only the cores as CPUs. The job has 250 MiB for each of its 2 CPUs.
# One rank of 300 MiB is drained onto an empty spare, whose limit is 500. THREADS=1 gives each core one thread.
. "$CASES/polled-limit.inc"
eval "$(declare -f start_slurm | sed "s/ CPUs=4\$/ CPUs=2 Sockets=1 CoresPerSocket=2 ThreadsPerCore=${THREADS:-2}/")"
start_polling_slurm $'SelectTypeParameters=CR_Core_Memory\nDefMemPerCPU=250'
salloc --quiet --nodes=3 --ntasks-per-node=2 ferry run --bind-to none --spares 1 -n 2 --ppn 1 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 60 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
scontrol show job --details | grep -E 'CPU_IDs|MinMemory' >"$SCRATCH/job.log"
drain 1 --method stop-and-copy
finish
must_move "${BOTH[@]}"
