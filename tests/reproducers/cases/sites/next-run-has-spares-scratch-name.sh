# MUST MOVE: a TaskProlog gives each node a TMPDIR with its own name. A script runs a model twice, and Slurm takes n1 back in the first run.
# Rule: each rank of the second run finds its restart file in $TMPDIR, as it does with no drain.
. "$CASES/chain.bash"
cat >prolog <<END
#!/bin/sh
/bin/mkdir -p $PWD/disk/\$SLURMD_NODENAME
echo export TMPDIR=$PWD/disk/\$SLURMD_NODENAME
END
chmod +x prolog
SLURM_SETTINGS=TaskProlog=$PWD/prolog start_slurm 3
run="ferry run --assume-no-kill --hand-back --spares 1 --bind-to none -n 2 $MODEL"
printf '%s\n' '#!/bin/sh -e' "$run" "$NEXT" "$run" >script
sbatch --quiet --wait --no-kill --nodes=3 --output="$OUT" --error="$ERR" script &
JOB=$!
for r in 0 1; do rank $r "mkdir -p \$TMPDIR; echo part $r >\$TMPDIR/restart"; done
take_back n1
next_run
for r in 0 1; do rank $r "echo rank $r reads \$(cat \$TMPDIR/restart)"; done
touch orders/stop
finish
must_be_right "rank 0 reads part 0" "rank 1 reads part 1"
