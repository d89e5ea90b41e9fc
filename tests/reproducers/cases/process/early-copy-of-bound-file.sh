# MUST MOVE: a job of root's has come back to its first node, and rewrites a file that is also mounted in a system directory. Early copies then reach that node.
# Rule: both paths still show one file.
BOUND=1 BOUND_FILE=/written
. "$CASES/system_disks.bash"
in_rank 'echo first >/mnt/app/written'
drain 0 || fail "the first drain failed: $(drain_complaint)"
control || "$FERRY" undrain "$DRAINED"
drain 0 --to 127.0.0.10 || fail "the second drain failed: $(drain_complaint)"
in_rank 'echo second >/mnt/app/written; echo done >/mnt/app/marker'
agent=$(ss -Hltnp src 127.0.0.10:7600 | sed -n 's/.*pid=\([0-9]*\).*/\1/p' | head -1)
await 60 test -s "/proc/$agent/root/mnt/app/marker" || fail "no early copy has come"
in_rank 'echo third >>/mnt/app/written'
finish
must_move second third
