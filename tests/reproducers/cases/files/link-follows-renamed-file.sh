# The script links three early copies. The rank rewrites the first in place and renames it, only renames the second, and replaces the third.
# It also rotates a linked log from before the drain, and then adds to that.
# Rule (early-copies.md): the job ends with 0, and each link has what it would have without ferry.
# SECONDS: 300
. "$CASES/files.bash"
make_site 3
on $N0 'mkdir -p run/kept; echo begun >run/log'
start_job -n 1 --spares 2 --rejoin manual
rank 0 true
drain_first_node --to $N1
mark() { rank 0 "echo $1 >mark"; comes_true 60 "grep -qx $1 mark" || fail "set-up: no early copy comes"; }
rank 0 'for name in a b c; do echo "day 9" >$name; done'
mark 1
at_home 'ln a b c log kept'
rank 0 'echo "day 18" >a; mv a a.old; mv b b.old; echo "day 18" >draft; mv draft c; mv log log.1; echo next >log'
mark 2
control || ferry move 0 --to $N2 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
rank 0 'echo "day 27" >a.old; echo ended >>log.1'
end_job
left=$(at_home 'rm mark; grep -r . | LC_ALL=C sort | xargs')
[[ "$JOB_STATUS $left" == "0 a.old:day 27 b.old:day 9 c:day 18 kept/a:day 27 kept/b:day 9 kept/c:day 9 kept/log:begun kept/log:ended log.1:begun log.1:ended log:next" ]] || fail "status $JOB_STATUS, and the first node has $left: $(said)"
ok
