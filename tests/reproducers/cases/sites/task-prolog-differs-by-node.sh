# MUST MOVE: under sbatch, a TaskProlog gives each node its own TMPDIR and name, and unsets a variable on n1. The line passes one variable by -x, and the script changes one.
# Rule: the batch node's rank has the script's values, and the other has its node's but for -x, as under mpirun, which is the control run. Its temporary files follow it.
. "$CASES/chain.bash"
cat >prolog <<END
#!/bin/sh
/bin/mkdir -p $PWD/disk/\$SLURMD_NODENAME
echo export TMPDIR=$PWD/disk/\$SLURMD_NODENAME
echo export PLACE=\$SLURMD_NODENAME
echo export PASSED=\$SLURMD_NODENAME
if [ \$SLURMD_NODENAME = n0 ]; then echo export DEVICE=0; else echo unset DEVICE; fi
END
chmod +x prolog
SLURM_SETTINGS=TaskProlog=$PWD/prolog start_slurm 4
launcher="ferry run --assume-no-kill --spares 2"
! control || launcher="mpirun.openmpi --allow-run-as-root"
printf '#!/bin/sh\n%s\n' "PLACE=mine $launcher --bind-to none -x PASSED -n 2 $MODEL && { $NEXT; }" >script
sbatch --quiet --no-kill --nodes=4 --output="$ERR" script
tell="echo \$PLACE \$PASSED \${DEVICE-none} \${TMPDIR##*/} \$(cat \$TMPDIR/part) >>$PWD/orders/seen"
for r in 0 1; do rank $r "echo part$r >\$TMPDIR/part || :"; done
for node in n1 n2; do
  control || "$FERRY" drain $node >>"$DRAINS" 2>&1 || fail "the drain exited with $?: $(drain_complaint)"
done
for r in 0 1; do rank $r "$tell"; done
seen=$(paste -sd, orders/seen)
next_run
[[ $seen == "mine n0 0 n0 part0,n1 n0 none n1 part1" ]] || fail "the ranks see $seen"
ok
