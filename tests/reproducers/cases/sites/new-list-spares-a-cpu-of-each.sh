# An allocation has 2 CPUs on n1, and 4 on the others. Its script writes a host file before each run that keeps one CPU of each node free. Slurm takes n1 back in the first run.
# Rule (later-jobs.md): that line is refused by name, and with the first list each rank reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
SLURM_SETTINGS=SelectTypeParameters=CR_CPU start_slurm 4
salloc --quiet --no-shell --nodelist=n1 --ntasks=2 || fail "set-up: the other job did not start"
cat >script <<END
list() { eval "\$(ferry slurm-env)"; scontrol show hostnames | sed 's/n1/& slots=1/; s/n[023]/& slots=3/'; }
model() { ferry run --bind-to none --spares 1 -n 7 --hand-back --emulate openmpi4 "\$@"; }
list >first; model --hostfile first $MODEL; $NEXT
list >second; cmp -s first second || model --hostfile second $READER || echo \$? >refused
model --hostfile first $MODEL
END
submit --ntasks=14
write_restarts 0 3 4
take_back n1
next_run
control || refused_for 'rank 4 would start on n3, though its local files are on n2'
read_restarts 0 3 4
