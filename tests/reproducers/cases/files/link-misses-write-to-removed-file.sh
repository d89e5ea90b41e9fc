# The script links an early copy. The rank rewrites that file in place, which no round may do to a link, and later removes it.
# Rule (early-copies.md): the link cannot get those contents any more, so ferry names it, and the status is 125.
# SECONDS: 300
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo "day 9" >restart'
comes_true 60 'test -e restart' || fail "set-up: no early copy comes"
at_home 'ln restart kept'
rank 0 'echo "day 18" >restart; echo 18 >mark'
comes_true 60 'test -e mark' || fail "set-up: no early copy comes"
rank 0 'rm restart mark'
end_job
left=$(at_home 'grep -r . | xargs')
[[ "$JOB_STATUS $left" == "125 kept:day 9" ]] && grep -q 'run/kept on .* is a link to an earlier version' "$ERR" || fail "status $JOB_STATUS, and the first node has $left: $(said)"
ok
