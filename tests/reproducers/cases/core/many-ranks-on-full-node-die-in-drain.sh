# 32 ranks fill 94% of their node's memory limit. The buffers of a default drain took the rest, and the kernel killed the agent or a rank.
# MUST NOT HARM. Without a drain the job runs on, and with ROOM=300 (MiB) it moves. METHOD chooses another method than auto.
. "$CASES/../memory/memory-limit.inc"
build
limit_node_0 4000
start -n 32 --slots 32 --ppn 32 ./program
sleep 3
used=$(cat "$CGROUP"/memory.{usage_in_bytes,current} 2>/dev/null)
echo $((used + (${ROOM:-64} << 20))) >"$CGROUP/$LIMIT_FILE"
sleep 5
(($(oom_kills) == 0)) || fail "set-up: the job does not fit its node"
drain 0 --to 127.0.0.12 --timeout 60 --method "${METHOD:-auto}"
finish
(($(oom_kills) == 0)) || fail "the drain has got a process killed for memory, and the job ended with $JOB_STATUS: $(complaint)"
must_not_harm done
