# MUST NOT HARM: a job of root's makes a log in a system directory, and the node's log rotation renames it.
# Rule: the job has not removed that file, so the drain is refused, or the rank still finds its lines.
. "$CASES/system_disks.bash"
in_rank 'echo result >/var/mail/log/job.log'
agent=$(ss -Hltnp src 127.0.0.10:7600 | sed -n 's/.*pid=\([0-9]*\).*/\1/p' | head -1)
nsenter --mount --target "$agent" mv /var/mail/log/job.log{,.1}
drain 0
in_rank 'echo more >>/var/mail/log/job.log; cat /var/mail/log/job.log*'
finish
must_not_harm result more
