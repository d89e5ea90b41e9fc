# A store has gone home, and its removal was cut short after its tree and its lock had gone. `ferry recover` must finish that at once.
. "$CASES/store.bash"
make_site 2
leave_store
kill_job
inside $N1 mount -o remount,ro "$DISK" || fail "set-up: cannot remount"
must_recover
inside $N1 mount -o remount,rw "$DISK"
control || inside $N1 sh -ec "cd '$DISK'/.ferry-store-*; mv record unfinished; rm -r tree lock"
must_recover
[[ -z $(on $N1 'ls -A') ]] || fail "the rest of the store stays"
must_have_no_record
ok
