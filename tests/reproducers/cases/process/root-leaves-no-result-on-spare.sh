# MUST MOVE: after a move, a job of root's writes outside its roots only a file that it removes, and one that the drain has declared of no use.
# Rule (local-files.md): none of them is a result, so the job exits 0.
. "$CASES/system_disks.bash"
drain 0 --same-everywhere /var/mail/others
in_rank 'echo draft >/var/mail/app/draft; rm /var/mail/app/draft; echo line >/var/mail/others/log'
finish
must_move
