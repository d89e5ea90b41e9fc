# MUST MOVE: a daemon writes in a system directory. A job of root's only opens a file there for writing, and leaves Python's cache.
# Rule: two drains succeed with no option.
. "$CASES/system_disks.bash"
in_rank ': <>/var/mail/app/input; mkdir /var/mail/python/__pycache__; echo code >/var/mail/python/__pycache__/module.pyc'
agent=$(ss -Hltnp src 127.0.0.10:7600 | sed -n 's/.*pid=\([0-9]*\).*/\1/p' | head -1)
nsenter --mount --target "$agent" sh -c 'cd /var/mail/log; echo line >>daemon; mv daemon daemon.1' || fail "set-up: the daemon did not write"
drain 0
drain 0
finish
must_move
