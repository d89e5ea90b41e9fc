# A replay of a rank that has memory freed with MADV_FREE aborts the source's agent, and the job is lost.
# MUST MOVE.
# Cause: ReplaySource inspects the stopped rank as a forecast, so MemorySource::reclaim_in_running stops it a second time.
build
start -n 2 ./program 32
drain 1 --method replay
finish
must_move done done
