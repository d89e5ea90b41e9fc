# A job's result has come home, and a copy is kept. The user then writes the first input over that result, for a new run.
# Rule: for `--drop-copies`, a file that has changed since is a conflict. A control run writes other contents.
. "$CASES/kept.bash"
input="day 0"
! control || input="day 1"
on $N0 "echo '$input' >run/restart"
recover --drop-copies
on $N0 "grep -qx '$input' run/*" || fail "recover exited $RECOVER_STATUS, and has replaced the new \"$input\" by \"$(at_home)\""
ok
