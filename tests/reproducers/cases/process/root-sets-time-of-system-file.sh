# MUST NOT HARM: a job of root's sets only the time of modification of a file in a system directory, which it does not open.
# Rule: the drain is refused by name.
. "$CASES/system_disks.bash"
refuses_after 'touch -c -m -d 2001-01-01' /var/mail/app/input
finish
must_not_harm
