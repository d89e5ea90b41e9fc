# ferry 0.2.0 has left the store and the records of a killed job. They must bar the first node, count as owed
# while the spare's disk is away, and then come home whole.
. "$CASES/old-release.bash"
unpack_killed_job
! next_job_runs || fail "a new job ran on the outdated files"
unmount_disk $N2
must_not_recover
mount_disk $N2
must_recover
files=$(on $N0 'cd run; grep -r . | sort | xargs')
[[ $files == "early:early input:input late:late new/file:old/file restart:day 18" ]] || fail "the first node has $files"
[[ -z $(on $N2 'ls -A') ]] || fail "the store stays"
must_have_no_record
ok
