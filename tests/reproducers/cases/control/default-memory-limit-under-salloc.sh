# MUST NOT HARM: Slurm polls memory, and the site has DefMemPerCPU=250. Under salloc, two ranks of 300 MiB are drained onto a spare with 2 CPUs.
# A control run gives the same limit as --mem-per-cpu.
. "$CASES/polled-limit.inc"
start_polling_slurm $'SelectTypeParameters=CR_CPU_Memory\nDefMemPerCPU=250'
salloc --quiet --nodes=3 --ntasks-per-node=2 $(control && echo --mem-per-cpu=250) ferry run --bind-to none --spares 1 -n 2 --ppn 1 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 60 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
ferry drain n1 --method stop-and-copy >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
drain_onto_full_node n0
finish
must_not_harm "${BOTH[@]}"
