# ferry 0.3.0 has left the store and the records of a killed job that moved twice. They must bar the first node, count as owed while the spare's disk is away, and then come home whole.
# PACK=FILE made the archive, with FERRY naming a build of 0.3.0.
. "$CASES/old-release.bash"
[[ -z ${PACK:-} ]] || { pack_killed_job "$PACK"; ok; }
unpack live-stores-of-0.3.tar.xz
! next_job_runs || fail "a new job ran on the outdated files"
unmount_disk $N2
must_not_recover
mount_disk $N2
must_recover
files=$(on $N0 'grep -r . | sort | xargs')
[[ $files == "run/early:early run/input:input run/late:late run/new/file:old/file run/restart:day 18" ]] || fail "the first node has $files"
[[ -z $(on $N2 'ls -A') ]] || fail "the store stays"
must_have_no_record
ok
