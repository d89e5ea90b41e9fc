# MUST MOVE: the job's variables name a Kerberos cache and a proxy on the node's disk. A moved rank gets a new ticket.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
# The spare gets neither secret, and the first node keeps its own ticket.
. "$CASES/steps.bash"
ticket=krb5cc_${OWNER%:*}_Ab3dEf
RUN_OPTIONS+=(-x "KRB5CCNAME=FILE:$PWD/disk/$ticket" -x "X509_USER_PROXY=$PWD/disk/proxy")
script "echo secret | tee $ticket proxy"
rank 'echo result >out'
move_on
! on_node 2 grep -rqx secret . || fail "the spare has got a secret"
rank "echo secret >$ticket"
must_come_home
