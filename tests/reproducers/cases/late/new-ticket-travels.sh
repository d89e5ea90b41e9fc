# A moved rank gets a Kerberos ticket, as by kinit. Its first node has none.
# Rule: a listed credential never travels. In a control run the first node has a ticket of its own.
export KRB5CCNAME=FILE:$PWD/disk/krb5cc_0
. "$CASES/site.bash"
make_site 3
on $N0 'mkdir run; echo input >run/input'
! control || on $N0 'echo own >krb5cc_0'
start_job -n 1 --spares 2 --rejoin manual -x KRB5CCNAME
rank 0 true
ferry move 0 --to $N1 >>"$DRAINS" 2>&1 || fail "set-up: the first move failed"
rank 0 'echo secret >../krb5cc_0'
ferry move 0 --to $N2 >>"$DRAINS" 2>&1 || fail "set-up: the second move failed"
next=$(on $N2 'grep -rlx secret . || true')
end_job
first=$(on $N0 'grep -rlx secret . || true')
[[ -z $next$first ]] || fail "the ticket of $N1 was copied to the next node ($next) and the first ($first)"
ok
