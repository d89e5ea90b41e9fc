# NO DRAIN: each node's login profile sets a TMPDIR that nobody has made yet. The job has none, and its ranks call mktemp.
# Rule: the job ends with 0, as under mpirun, whose daemon makes that directory. A control run uses mpirun.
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
task='file=$(mktemp) && echo written >$file && cat $file'
if control; then
  under_mpirun --mca plm_rsh_agent "$PWD/login" --mca plm_rsh_no_tree_spawn 1 --host "$HOSTS" -n 2 sh -c "$task"
else
  ferry run --bind-to none --launcher ssh --ssh "$PWD/login" --host "$HOSTS" -n 2 sh -c "$task" >"$OUT" 2>"$ERR"
  JOB_STATUS=$?
fi
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(head -1 "$ERR")"
must_be_right written written
