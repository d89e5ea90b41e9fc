# MUST NOT HARM: the job writes its result at its end, to a file server (bindfs stands in) that the spare has not mounted.
# The bare mount point has a stray file. HOW=sshfs: it is empty, and the server is of a kind that ferry does not list.
# Rule: the drain is refused, or each rank's synced result is on the server.
need bindfs
[[ -c /dev/fuse ]] || skip "needs /dev/fuse"
ACCEPT_FUSE=()
export TYPE=glusterfs
mkdir server results
if [[ ${HOW:-} == sshfs ]]; then TYPE=sshfs; elif ! control; then touch results/NOT-MOUNTED; fi
set_up_node() { [[ $1 == 2 ]] || bindfs -o "nonempty,subtype=$TYPE" server results || bindfs -o "subtype=$TYPE" server results; }
start_own_nodes
build ../control/idle.c
start -n 2 sh -c './program >/dev/null; name=results/$FERRY_RANK; echo result >$name && sync $name && echo saved'
if [[ $TYPE == sshfs ]]; then drain 1 --to 127.0.0.12; else CONTROL=0 drain 1 --to 127.0.0.12; fi
finish
check_job saved saved
[[ -s server/1 ]] || fail "the drain and the job ended with $DRAIN_STATUS and 0, but the server lacks the result of rank 1"
must_not_harm saved saved
