# As directory-behind-unlistable-one, but the directory that may not be listed is in no root, and below /var, as /var/scratch is. The rank works in a part of its scratch directory.
# Rule (accept.md): the files travel and come home, or the drain is refused by name. In a control run that directory may be listed.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do
  inside $node sh -ec "mount -t tmpfs -o mode=$(control && echo 755 || echo 711) scratch /var/mail; install -d -o $OWNER -g $OWNER /var/mail/17 /var/mail/17/run"
done
WORK=/var/mail/17/run start_job -n 1 --spares 1
rank 0 "echo 'day 9' >>../log"
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 "echo 'day 18' >>../log; xargs <../log"
end_job
[[ $(on $N0 'xargs </var/mail/17/log') == "day 9 day 18" ]] ||
  fail "the drain exited with $DRAIN_STATUS and the job with $JOB_STATUS; the rank read \"$(<"$OUT")\", and the first node has \"$(on $N0 'xargs </var/mail/17/log')\""
must_not_harm "day 9 day 18"
