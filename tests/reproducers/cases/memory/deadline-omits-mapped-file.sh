# A drain with a deadline reserves no time for a mapped, removed file, and misses the deadline with no warning.
# MUST MOVE, and say that it will be late: 100 MiB take over 5 s at this bandwidth.
# Cause: MappingInspector::describe sets used_bytes to 0, which also stands for the size of the copy.
[[ $(stat -fc %T .) != tmpfs ]] || skip "needs a scratch folder on a disk"
build forecast-omits-mapped-file.c
start -n 2 ./program 100
drain 1 --deadline 4 --bandwidth 20MB/s
finish
control || grep -q 'will miss its deadline: its copy takes' "$DRAINS" || fail "no warning came before: $(grep -m1 'moved from' "$DRAINS")"
must_move done done
