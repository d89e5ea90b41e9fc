# An agent has had SIGTERM, but one of its two ranks cannot move, so its drains move nothing. The notice has passed. The user saves the other rank with a `ferry move` of 40 s.
# Rule (deadlines.md): a deadline calls off moves only "until it has passed", and not later ones. A control run has a failed `ferry drain` instead.
. "$CASES/../operator/operator.bash"
build ../control/large.c
mkfifo pipe
NODES+=(--independent-ranks --notice 2)
start -n 4 sh -c '[ $OMPI_COMM_WORLD_RANK != 3 ] || exec 9<>pipe; exec ./program'
if control; then order drain local1 --deadline 2; else kill -TERM "$(node_field local1 pid)"; fi
sleep 8
[[ $(ranks_on local1) == "2 3" ]] || fail "set-up: local1 has ranks [$(ranks_on local1)]"
order move 2 --to local2 --bandwidth 8MB/s || fail "$(last_words)"
finish
must_be_right "rank "{0..3}" "{begins,ends}
