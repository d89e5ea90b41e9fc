# MUST NOT HARM: a job of root's changes a file in a system directory by truncate(2), which opens nothing.
# Rule: the drain is refused by name.
. "$CASES/system_disks.bash"
refuses_after "python3 -c 'import os, sys; os.truncate(sys.argv[1], 9)'" /var/mail/app/input
finish
must_not_harm
