# MUST MOVE: after a move, a job of root's writes outside its roots only a file that it removes, and tries to write where the drain has declared input.
# Rule (local-files.md): that fails, and it has left no result, so the job exits 0.
. "$CASES/system_disks.bash"
drain 0 --same-everywhere /var/mail/others
in_rank 'echo draft >/var/mail/app/draft; rm /var/mail/app/draft; touch /var/mail/others/log 2>refusal'
control || grep -q Read-only refusal || fail "the rank could write in the input"
finish
must_move
