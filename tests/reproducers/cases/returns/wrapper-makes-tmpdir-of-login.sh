# NO DRAIN: each node's login profile sets a TMPDIR that nobody has made yet. The job has none. Its wrapper makes that directory, and works in it under a fixed name.
# Rule: each rank reads its own file, as under mpirun. A control run uses mpirun.
. "$CASES/site.bash"
make_site 2
cat >login <<END
#!/bin/sh
while [ ! -e "$SCRATCH/node-\$1" ]; do shift; done
host=\$1
shift
exec "$SCRATCH/ssh" "\$host" "export TMPDIR=$DISK/tmp; \$*"
END
chmod 755 login
unset TMPDIR
task='mkdir -p "$TMPDIR"; cd "$TMPDIR"; hostname >part; sleep 2; cat part'
if control; then
  under_mpirun --mca plm_rsh_agent "$PWD/login" --mca plm_rsh_no_tree_spawn 1 --host "$HOSTS" -n 2 sh -c "$task"
else
  ferry run --bind-to none --launcher ssh --ssh "$PWD/login" --host "$HOSTS" -n 2 sh -c "$task" >"$OUT" 2>"$ERR"
  JOB_STATUS=$?
fi
must_be_right n0 n1
