# Under `ulimit -v` of 2 GiB, a drain of 32 small ranks aborts an agent with std::bad_alloc. If that is the source's, the job ends with 125.
# MUST NOT HARM: a drain that lacks memory may fail, but no agent dies. Without a drain the job runs on. It is a race, so the case drains up to 12 times.
# Cause: the agent's threads use up its address space with their stacks and arenas. The next allocation then throws outside `catching`,
# as on the event loop (net/loop.cpp) or at the start of a thread (image/memory/page_stream.cpp, image/trace/tracer.cpp).
. "$CASES/address-limit.bash"
drains_under_limit 2048 12
! grep -q '^terminate called' "$ERR" || fail "an agent aborted in drain $((drains + 1)), and the job ended with $JOB_STATUS: $(grep -m1 'what()' "$ERR")"
must_not_harm "${OUTPUT[@]}"
