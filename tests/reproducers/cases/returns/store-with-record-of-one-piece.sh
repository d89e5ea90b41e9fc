# A job is killed after a drain. Its stores' records are cut to their first piece, which is all that releases 0.2.0 and 0.3.0 wrote.
# Rule (upgrades.md): `ferry recover` brings the files home. In a control run the records stay whole.
. "$CASES/store.bash"
make_site 2
leave_store
kill_job
control || inside $N1 /usr/bin/python3 -c '
import os, struct, sys
for path in sys.argv[1:]:
    _, size = struct.unpack("<II", open(path, "rb").read(8))
    assert os.path.getsize(path) > 16 + size
    os.truncate(path, 16 + size)' $(inside $N1 sh -c "ls '$DISK'/.ferry-store-*/record") || fail "set-up: cannot cut the record"
must_recover
ok
