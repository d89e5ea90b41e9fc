# MUST BE RIGHT: a job of root's writes a file in a system directory that is a bind mount of a single file of one of its roots.
# Rule: after a drain both paths still show one file. Once the job has replaced it in the root, a drain is refused by name.
BOUND=1 BOUND_FILE=/written
. "$CASES/system_disks.bash"
in_rank 'echo first >/var/mail/app/written'
drain 0 || fail "the first drain failed: $(drain_complaint)"
in_rank 'echo second >>/mnt/app/written'
control || "$FERRY" undrain "$DRAINED"
drain 0 || fail "the second drain failed: $(drain_complaint)"
in_rank 'echo third >>/mnt/app/written; echo other >/mnt/app/new; mv /mnt/app/new /mnt/app/written'
drain 0
control || grep -q "/var/mail/app/written is a bind mount of a file" "$DRAINS" || fail "the replaced file was not named"
finish
must_be_right first second third
