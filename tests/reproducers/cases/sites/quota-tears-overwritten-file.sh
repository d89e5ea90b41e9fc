# The job's directory has a quota, of which other files take most after the drain. The rank's restart file has a second name, and keeps its size.
# Rule: the first node has the old version or the new, whole. A control run has no other files.
. "$CASES/quota.bash"
make_site 2
on $N0 'btrfs -q subvolume create run'
set_quota $N0 60M run
start_job -n 1 --spares 1
rank 0 'yes old | head -c 10M >restart; ln restart latest; sync -f .'
old=$(on $N0 'md5sum <run/restart')
must_drain $N0
rank 0 'yes new | head -c 10M >restart; sync restart; md5sum <restart'
control || on $N0 'head -c 45M /dev/urandom >run/other; sync -f .'
end_job
on $N0 'md5sum run/restart*' | grep -q -e "${old%% *}" -e "$(cut -d' ' -f1 "$OUT")" ||
  fail "status $JOB_STATUS, and home has only $(on $N0 'ls run/restart*'), with these lines: $(on $N0 'uniq -c run/restart*' | xargs)"
ok
