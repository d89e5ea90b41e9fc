# MUST NOT HARM: Slurm polls memory, nodes have 2 cores of 2 threads, and the job asks for one thread per core and 250 MiB per CPU.
# Two ranks of 300 MiB are drained onto one spare, whose limit is 500. A control run gives that limit as --mem.
. "$CASES/polled-limit.inc"
eval "$(declare -f start_slurm | sed 's/ CPUs=4$/ CPUs=4 Sockets=1 CoresPerSocket=2 ThreadsPerCore=2/')"
start_polling_slurm $'SelectTypeParameters=CR_Core_Memory\nDefMemPerCPU=250'
control && MEM=--mem=500
salloc --quiet --nodes=3 --ntasks-per-node=2 --hint=nomultithread ${MEM:-} ferry run --bind-to none --spares 1 -n 2 --ppn 1 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 60 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
ferry drain n1 --method stop-and-copy >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
drain_onto_full_node n0
finish
must_not_harm "${BOTH[@]}"
