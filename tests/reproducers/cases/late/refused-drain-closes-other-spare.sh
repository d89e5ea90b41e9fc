# A node is the spare of jobs a and b, and job c has a rank there. Its drain is given for job a and fails, and the user undoes it.
# Rule: job b, which no command has named, can still be drained. A control run leaves out the first drain.
. "$CASES/site.bash"
make_site 3
WORK=$DISK
begin() { mkdir "$TOP/$1"; HOSTS=$2 ORDERS=$TOP/$1 start_job --job "$1" -n 1 "${@:3}"; ORDERS=$TOP/$1 rank 0 true; }
begin a $N0,$N2 --spares 1
begin b $N1,$N2 --spares 1
begin c $N2
control || ! ferry drain --job a $N2 >>"$DRAINS" 2>&1 || fail "set-up: the drain succeeded"
ferry undrain --job a $N2
said=$(ferry drain --job b $N1 --timeout 10 2>&1) || fail "job b has lost its spare: $said"
ok
