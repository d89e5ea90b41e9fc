# MUST NOT HARM: a job of root's changes a system file through a hard link, which it makes and removes again.
# Rule: the drain is refused, or the rank reads what it has written.
. "$CASES/system_disks.bash"
in_rank 'cd /var/mail/app; ln written fort.10; echo result >>fort.10; rm fort.10'
drain 0
finish
must_not_harm result
