# An ordinary user's job is killed with its only current files on the spare, which then reboots. Root drains that host.
# Rule (store-records.md): that fails until the user has recovered them. In a control run the spare does not reboot.
AS_USER=1
. "$CASES/store.bash"
make_site 2
boot() { inside $N1 sh -ec 'mount -t tmpfs -o mode=755 run /run; mkdir -m 1777 /run/lock'; }
boot
leave_store
kill_job
control || { boot; renew_boot_id $N1; }
! inside $N1 "$FERRY" drain --here >>"$DRAINS" 2>&1 || fail "the drain exited 0 beside the only copy"
grep -q "user $OWNER: .* not at home" "$DRAINS" || fail "the drain gives another reason: $(tail -1 "$DRAINS")"
must_recover
await 60 is_idle $N1
inside $N1 "$FERRY" drain --here >>"$DRAINS" 2>&1 || fail "the files are at home, but: $(tail -1 "$DRAINS")"
ok
