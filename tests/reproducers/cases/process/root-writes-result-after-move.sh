# MUST NOT HARM: a job of root's writes its result at its end, in a directory on the node's system disk that is outside its roots, as /data/results is.
# It has been drained before. Rule: the result is on the node where the rank began, or ferry says where it is and does not exit 0.
build quiet.c
set_up_node() {
  mount -t tmpfs -o mode=755 system /var/mail
  mkdir /var/mail/{run,results}
  echo $$ >"node.$1"
}
start_own_nodes
start -n 1 --wdir /var/mail/run sh -ec "(cd '$PWD'; ./program); echo 'day 18' >field; cp field ../results/"
drain 0
finish
on_first_node() { nsenter --target "$(<node.0)" --mount "$@"; }
((DRAIN_STATUS <= 1)) || fail "the drain exited with $DRAIN_STATUS: $(drain_complaint)"
[[ $(on_first_node cat /var/mail/run/field) == "day 18" ]] || fail "set-up: the working directory did not come home: $(complaint)"
on_first_node test -e /var/mail/results/field || { ((JOB_STATUS != 0)) && grep -q /var/mail/results "$ERR"; } ||
  fail "the job ended with $JOB_STATUS, and the first node has no result; ferry names it $(grep -c /var/mail/results "$ERR") times"
ok
