# After a storm, all crowded nodes choose the same empty machine, so they spread out one at a time, 10 to 15 s apart.
# MUST MOVE: 45 s after the last machine has come, no node is crowded. The manual says about 10 s.
# Cause: Spreader::choose (src/protocol/spread/spreader.cpp:109) breaks ties by "the next node after the group's first
#   node". Spares and borrowed places all lie behind the first nodes, so that is the same one for every group. The losers are
#   refused, and propose() counts its 10 s anew for the next candidate, which is again the same for all.
# CONTROL=1 drains one node in place of twelve.
# SECONDS: 300
# CPUS: 10
. "$CASES/fleet.bash"
python_case
