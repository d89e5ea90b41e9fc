# NO DRAIN: under Hydra, a rank leaves a daemon that has closed all that it inherited.
# Rule: the job ends, as under Hydra. ferry cannot let the daemon live, so it names it and exits with 125.
. "$CASES/rules.bash"
use mpich
line -n 1 /usr/bin/python3 -c 'from subprocess import *; Popen(["sleep", "1000"], stdout=DEVNULL, stderr=DEVNULL)'
control && { expect 0; ok; }
expect 125
grep -q 'killed sleep,' "$ERR" || fail "the daemon is not named: $(complaint)"
ok
