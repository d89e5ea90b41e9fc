# MUST NOT HARM: a job of root's works in a directory on the node's system disk, as /data/run is. At its end it renames that directory, and removes its TMPDIR beside it.
build quiet.c
set_up_node() {
  mount -t tmpfs -o mode=755 system /var/mail
  mkdir /var/mail/{run,tmp}
}
start_own_nodes
start -n 1 --wdir /var/mail/run -x TMPDIR=/var/mail/tmp sh -c "(cd '$PWD'; ./program); cd ..; rm -r \$TMPDIR && echo removed; mv run done && echo renamed"
drain 0
finish
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(grep -v ^ferry: "$ERR")"
must_not_harm removed renamed
