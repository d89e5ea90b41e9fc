# The job's directory is a btrfs subvolume. After a drain the rank makes a directory in it, and packs its files with tar --one-file-system.
# Rule: the archive has them all. A control run has no drain.
. "$CASES/disks.bash"
need btrfs
KIND=btrfs
make_site 2
on $N0 'btrfs -q subvolume create run'
start_job -n 1 --spares 1
rank 0 true
control || must_drain $N0
rank 0 "mkdir output; echo done >output/result; tar --one-file-system -cf '$TOP/all.tar' .; rm -r output"
must_end_well
tar -tf all.tar | grep -q result || fail "status 0, but the archive has only [$(tar -tf all.tar)]"
ok
