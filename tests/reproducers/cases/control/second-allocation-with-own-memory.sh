# The job has --mem=0, and --rejoin-options has --mem-per-cpu. A node is handed back, and requested again.
# Rule: it returns, with the memory that the user has asked for. A control run asks for it with --mem.
. "$CASES/launchers.bash"
build idle.c
SLURM_SETTINGS=$'SelectTypeParameters=CR_Core_Memory\nDefMemPerCPU=100\nNodeName=DEFAULT RealMemory=4000' start_slurm 3
RUN_OPTIONS=(--rejoin-options=--mem-per-cpu=300)
control && RUN_OPTIONS=(--rejoin-options=--mem=300)
hand_back_and_resume --exclusive --mem=0
await 40 node_is n1 spare || fail "n1 did not return: $(tail -1 "$ERR")"
scontrol show job 2 | grep -q 'MinMemory[A-Za-z]*=300M' || fail "n1 has come back with other memory"
finish
must_be_right "${BOTH[@]}"
