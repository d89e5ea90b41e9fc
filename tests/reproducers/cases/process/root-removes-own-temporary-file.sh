# MUST MOVE: a job of root's makes a file and a directory in a system directory, and removes both. Later it does so in place of a file that every node has.
# Rule: the first needs no option. The second refuses the drain by name.
. "$CASES/system_disks.bash"
in_rank 'cd /var/mail/app; echo text >draft; mkdir unpack; echo text >unpack/file; rm -r draft unpack'
drain 0 || fail "the drain exited with $?: $(drain_complaint)"
in_rank "perl -e 'chdir q(/var/mail/app); unlink q(removed); open F, q(>removed); close F; unlink q(removed)'"
drain 0
was_refused $? '/var/mail/app\(/removed\)\?'
finish
must_move
