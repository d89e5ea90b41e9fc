# MUST NOT HARM: a job of root's writes on two disks that were mounted after its launch, one of them in place of another.
# Rule: each change refuses the drain by name.
. "$CASES/system_disks.bash"
agent=$(ss -Hltnp src 127.0.0.10:7600 | sed -n 's/.*pid=\([0-9]*\).*/\1/p' | head -1)
for point in /var/mail/log /var/mail; do
  nsenter --mount --target "$agent" mount -t tmpfs -o mode=755 newer $point || fail "set-up: cannot mount $point"
  refuses_after 'echo new >' $point/made
  DECLARED+=(--same-everywhere "$point")
done
in_rank 'mkdir /var/mail/app; : >/var/mail/app/written'
finish
must_not_harm
