# A first node is gone, and another job on the spare has a file of the same name. The user runs `ferry recover --gone`.
# Rule: it exits 0 only when every copy has given its files their names. In a control run the other job has ended.
. "$CASES/deferred.bash"
recover --gone $N0 || ok
on $N1 'test -s run/result.a' || fail "the job ended with $JOB_STATUS and recover with 0, but the result has its name on no node: $SAID"
ok
