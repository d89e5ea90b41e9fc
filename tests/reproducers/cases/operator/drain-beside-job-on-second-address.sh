# Job b lists the same hosts as job a, by their addresses in a second network.
# Rule (ferry-drain(1)): "A node must also stay on while another of your jobs has ranks" there. In a control run b uses a's addresses.
. "$CASES/operator.bash"
build ../control/idle.c
make_ssh_hosts 3
ip address add 10.8.0.1/24 dev eth0
for i in 0 1 2; do ip -n node$i address add 10.8.0.1$i/24 dev eth0; done
control && net=10.9.0 || net=10.8.0
run_job() { mkdir $1; cd $1; exec "$FERRY" run --job $1 --bind-to none --ssh "$SSH" --host $2.10,$2.11,$2.12 --spares 1 "${SHARED_DISK[@]}" -n 2 ../program; }
run_job a 10.9.0 >"$SCRATCH/a.log" 2>&1 &
run_job b $net >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e a/ready -a -e b/ready || fail "set-up: $(complaint)"
order drain --job a 10.9.0.11 && fail "exit 0 beside a rank of job b: $(last_words)"
grep -q 'must stay on: job b' "$DRAINS" || fail "the drain says: $(last_words)"
order drain --job b $net.11 || fail "both jobs have left, but: $(last_words)"
reboot 1
touch a/stop b/stop; finish
must_be_right "${BOTH[@]}"
