# The allocation has --constraint and --exclude. The rank moves to a second allocation, and the first is cancelled. Then `ferry watch` asks Slurm for another node.
# Rule: the job gets no node that its first allocation has ruled out. A control run repeats the constraint in --rejoin-options.
. "$CASES/control.inc"
build idle.c
start_slurm 6
scontrol update NodeName=n0,n1,n2,n4,n5 AvailableFeatures=new ActiveFeatures=new
again=()
control && again=(--rejoin-options="--constraint=new --exclude=n2")
salloc --quiet --nodelist=n0,n1 --constraint=new --exclude=n2 ferry run --bind-to none --spares 1 -n 1 --hand-back --rejoin auto \
  --replace-after 1 "${again[@]}" ./program >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
set_state n1 DRAIN
await 40 node_is n4 spare || fail "set-up: n4 has not replaced n1"
"$FERRY" drain n0 --stay-on >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
set_state n0 DRAIN
scancel 1
has_ended() { [[ -z $(squeue -hj 1) ]]; }
await 40 has_ended || fail "set-up: the first allocation does not end"
await 50 grep -q 'has taken the place of n0' "$ERR" || fail "set-up: no node has replaced n0"
request=$(scontrol show job "$(sed -n 's/.*in place of n0, as job //p' "$ERR")")
finish
[[ $request == *Features=new* && $request =~ ExcNodeList=[^[:space:]]*2 ]] ||
  fail "the request has" $(grep -o 'Features=[^ ]*\|ExcNodeList=[^ ]*' <<<"$request")
grep -q 'n5 has taken the place of n0' "$ERR" || fail "$(grep 'place of n0' "$ERR"), against the allocation's terms"
must_be_right "rank 0 "{begins,ends}
