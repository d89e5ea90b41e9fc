# Under salloc, with no shared FERRY_HOME, a firewall on the login node refuses its calls to the nodes for 30 s. No node reboots, and no command is given meanwhile.
# Rule: afterwards a drain from the login node works. A control run has no firewall.
. "$CASES/control.inc"
need nft
build idle.c
mkdir -p "$FERRY_HOME"; chmod 700 "$FERRY_HOME"
[[ -n ${SHARED:-} ]] || eval "$(declare -f start_slurm | sed 's|unshare --uts sh -c "hostname n$i;|unshare --uts --mount sh -c "mount -t tmpfs -o mode=700 home $FERRY_HOME; hostname n$i;|')"
start_slurm 3
salloc --quiet --nodes=3 ferry run --bind-to none --spares 1 -n 2 --node-timeout 10 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
ferry status >/dev/null || fail "set-up: no status"
ls "$FERRY_HOME/jobs" >"$SCRATCH/files.log"
control || nft 'add table ip t; add chain ip t o { type filter hook output priority 0; }; add rule ip t o ip daddr 10.9.0.10-10.9.0.12 meta l4proto tcp reject with tcp reset' || fail "set-up: nft"
sleep 30
nft flush ruleset
sleep 20
{ echo after; ls "$FERRY_HOME/jobs"; } >>"$SCRATCH/files.log"
job_runs || fail "the job has ended: $(complaint)"
ferry drain n1 >>"$DRAINS" 2>&1 || DRAIN_STATUS=$?
finish
must_move "${BOTH[@]}"
