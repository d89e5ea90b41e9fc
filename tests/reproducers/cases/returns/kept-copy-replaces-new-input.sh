# A job's result has come home, and a copy is kept. The user then stages the first input again, with its old time, for a new run.
# Rule: `ferry recover` leaves that new file alone, or keeps both versions. A control run stages other contents.
. "$CASES/kept.bash"
input="day 0"
! control || input="day 1"
on $N0 "mv run/restart result; echo '$input' >run/restart; touch -d 2001-02-03 run/restart"
recover
on $N0 "grep -qx '$input' run/*" || fail "recover exited $RECOVER_STATUS, and has replaced the new \"$input\" by \"$(at_home)\""
ok
