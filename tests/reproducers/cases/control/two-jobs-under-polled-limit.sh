# MUST NOT HARM: Slurm polls --mem=500. Two jobs of one allocation each have a rank of 300 MiB, and both are drained onto one spare.
# A control run drains only one.
. "$CASES/polled-limit.inc"
start_polling_slurm $'SelectTypeParameters=CR_Core_Memory\nSlurmdTimeout=30'
mkdir j0 j1
salloc --quiet --nodes=3 --ntasks-per-node=2 --mem=500 sh -c 'for i in 0 1; do (cd j$i; ferry run --job j$i --bind-to none --host n$i,n2 --spares 1 -n 1 ../program) & done; wait' >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 60 test -e j0/ready -a -e j1/ready || fail "set-up: the jobs did not get ready: $(complaint)"
ferry drain --job j0 n0 --method stop-and-copy >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
control || drain_onto_full_node --job j1 n1 --method stop-and-copy
touch j{0,1}/stop
finish
must_not_harm "rank 0 "{begins,ends}{,}
