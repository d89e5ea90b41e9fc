# NO DRAIN: under Intel's rules, a coupled run begins with -wdir "$PWD". Its second part spans both nodes.
# Rule (launchers.md): only a part that would get two directories is refused. In a control run the option is -gwdir.
control && option=-gwdir || option=-wdir
"$FERRY" run --bind-to none --local 2 --emulate intel $option "$PWD" -n 1 pwd : -n 3 pwd >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "$PWD" "$PWD" "$PWD" "$PWD"
