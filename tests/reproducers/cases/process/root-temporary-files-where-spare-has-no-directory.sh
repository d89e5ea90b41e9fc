# MUST NOT HARM: a job of root's makes and removes temporary files in a system directory that the spare lacks.
# Rule: the drain is refused, or the next temporary file works too.
. "$CASES/system_disks.bash"
agent=$(ss -Hltnp src 127.0.0.10:7600 | sed -n 's/.*pid=\([0-9]*\).*/\1/p' | head -1)
nsenter --mount --target "$agent" mkdir /var/mail/work
step='cd /var/mail/work && echo step >draft && cat draft && rm draft'
in_rank "$step"
drain 0
in_rank "$step"
finish
must_not_harm step step
