# A job has succeeded, and the node that sends its result home is cut off. The cut heals while the launcher's ssh is trying to reach it.
# Rule (files-go-home.md): the launcher waits out a silent holder. It ends with 0, and the result is at home. In a control run there is no cut.
. "$CASES/site.bash"
make_site 2
mv "$SCRATCH/ssh" "$SCRATCH/instant-ssh"
cat >"$SCRATCH/ssh" <<END
#!/bin/sh
while [ -e '$SCRATCH/off-$N1' ]; do echo >>'$TOP/tries'; sleep 0.1; done
exec '$SCRATCH/instant-ssh' "\$@"
END
chmod 755 "$SCRATCH/ssh"
on $N0 'mkdir run; echo old >run/result'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'head -c 12000000 /dev/urandom >result; md5sum <result'
slow_link $N1 32mbit
touch "$ORDERS/stop"
await 40 is_staging $N0 || fail "set-up: the return was never seen"
if ! control; then
  cut_off $N1
  ip neighbour flush dev lan # A call then fails for want of a route, as it does later in any cut.
  await 50 test -e tries || fail "set-up: the launcher has not tried ssh"
  connect $N1
fi
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
must_be_right "$(on $N0 'md5sum <run/result')"
