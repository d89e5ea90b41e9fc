# NO DRAIN: Slurm enforces --mem by polling, and a job without a launcher prints more than that leaves room for.
# Rule: the rank waits, with little of its output kept, and `ferry attach` gets all of it and status 0.
control && ok
mkdir bin
printf '#!/bin/sh\necho JobAcctGatherParams = OverMemoryKill\n' >bin/scontrol
chmod +x bin/scontrol
export SLURM_MEM_PER_NODE=200
set_up_node() { :; }
start_own_nodes
cat >program.py <<'END'
import os, select
state = b"x" * (130 << 20)
for kilobytes in range(50000):
    if not os.path.exists("waits") and not select.select([], [1], [], 3)[1]:
        os.symlink(".", "waits")
        open("kept", "w").write(str(kilobytes))
    os.write(1, b"x" * 999 + b"\n")
END
PATH=$PWD/bin:$PATH SLURM_JOB_ID=1 SLURM_JOB_NODELIST=elsewhere \
  "$FERRY" run --bind-to none "${NODES[@]}" --detach --stdin none -n 1 sh -c 'python3 program.py; echo 50000 >>all' 2>"$ERR"
has_stopped() { [[ -s kept || -s all ]]; }
await 60 has_stopped || fail "set-up: the job did not run: $(complaint)"
kept=$(cat kept 2>/dev/null || cat all)
bytes=$(timeout 60 "$FERRY" attach 2>"$ERR" | wc -c; exit "${PIPESTATUS[0]}")
JOB_STATUS=$?
((JOB_STATUS == 0 && bytes == 50000000)) ||
  fail "ferry attach printed $bytes of 50000000 bytes, and exited with $JOB_STATUS: $(complaint)"
((kept < 20000)) || fail "$kept kB of output were kept, with 130 of 200 MiB in use"
ok
