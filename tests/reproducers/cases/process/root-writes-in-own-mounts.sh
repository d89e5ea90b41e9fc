# MUST NOT HARM: a job of root's appends to a file in a system directory from a mount namespace of its own, as a container does.
# Rule: the drain is refused by name.
. "$CASES/system_disks.bash"
refuses_after "echo more | unshare --mount tee -a >/dev/null" /var/mail/app/input
finish
must_not_harm
