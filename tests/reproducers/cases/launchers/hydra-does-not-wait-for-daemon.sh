# NO DRAIN: under Hydra, a rank leaves a daemon that has closed all that it inherited.
# Rule: the job ends with 0 and the daemon lives on, as under Hydra.
. "$CASES/rules.bash"
use mpich
line -n 1 /usr/bin/python3 -c 'from subprocess import *; Popen(["sleep", "1000"], stdout=DEVNULL, stderr=DEVNULL)'
expect 0
pgrep -fx "sleep 1000" >/dev/null || fail "the daemon was killed: $(complaint)"
ok
