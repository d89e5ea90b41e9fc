# A job is killed, and the disk with its copy can only be read. `ferry recover` must bring the file home.
# The user removes it there. When the disk is mended, recover must remove the copy, and not apply it again.
. "$CASES/store.bash"
make_site 2
leave_store
kill_job
control || inside $N1 mount -o remount,ro "$DISK" || fail "set-up: cannot remount"
must_recover
next_job_runs || fail "the node stays barred: $(tail -1 "$ERR")"
on $N0 'rm run/restart'
inside $N1 mount -o remount,rw "$DISK"
recover || fail "the second recover failed: $SAID"
left=$(on $N0 'ls -A run'; on $N1 'ls -A')
[[ -z $left ]] || fail "after the second recover there is $left"
must_have_no_record
ok
