# The user's home is read-only while `ferry recover` brings a killed job's files back. The command is repeated once that is mended.
# Rule (files-go-home.md): it can be repeated, and exits 0 once the files have their names. In a control run the home stays writable.
. "$CASES/store.bash"
mkdir -m 700 "$FERRY_HOME"
mount -t tmpfs -o size=16M,mode=700,uid=$OWNER home "$FERRY_HOME"
make_site 2
leave_store
kill_job
control || mount -o remount,ro "$FERRY_HOME" || fail "set-up: cannot remount"
recover
mount -o remount,rw "$FERRY_HOME"
must_recover
ok
