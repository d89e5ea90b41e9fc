# MUST MOVE: an ordinary user's wrapper copies and looks at a project's file without a pause, while its rank is moved back and forth.
# Rule: the drains succeed, and the wrapper always sees the project's group.
as_user() { HOME=$PWD setpriv --reuid nobody --regid 50 --groups 100 "$@"; }
as_user test -x "$FERRY" || skip "the user nobody cannot run ferry"
build quiet.c
touch namelist
cat >wrapper.py <<'END'
import os, subprocess
program, seen = subprocess.Popen("./program", close_fds=False), set(os.getgroups())
while program.poll() is None:
    open("copy", "w").close()
    os.chown("copy", -1, os.stat("namelist").st_gid)
    seen.add(os.stat("copy").st_gid)
    os.remove("copy")
print(seen)
try:
    os.chown("namelist", -1, 101)
except PermissionError:
    print("not permitted")
END
chown -R nobody "$SCRATCH"; chgrp 100 namelist
REAL_FERRY=$FERRY FERRY=ferry_as_user
ferry_as_user() { as_user "$REAL_FERRY" "$@"; }
start -n 1 /usr/bin/python3 wrapper.py
for _ in $(seq "${DRAIN_COUNT:-4}"); do
  drain 0
  control || "$FERRY" undrain "$DRAINED" >/dev/null 2>&1
done
finish
must_move "{100}" "not permitted"
