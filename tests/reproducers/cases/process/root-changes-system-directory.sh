# MUST MOVE: a job of root's changes files in a system directory, and in another user's there, before, during and after a move.
# Rule: each change refuses the drain by name. With --local-dir it succeeds, and the rank reads what it wrote.
. "$CASES/system_disks.bash"
refuses_after 'echo new >' /var/mail/app/written
refuses_after 'chmod 600' /var/mail/app/mode
refuses_a_late_change
if [[ -n ${OVERLAY:-} ]]; then
  refuses_after 'rm /var/mail/app/removed; :' /var/mail/app
else
  refuses_after rm /var/mail/app/removed
fi
refuses_after mkdir /var/mail/others/made
drain 0 --local-dir /var/mail/app --local-dir /var/mail/others
refuses_after mkdir /var/mail/log/after-the-move
finish
must_move new
