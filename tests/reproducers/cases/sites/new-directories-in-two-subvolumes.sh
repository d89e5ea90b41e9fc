# The job's directory is a btrfs subvolume beside another. After a drain the rank makes a directory and a file in each, and packs each with tar --one-file-system. Then it moves on.
# Rule: both archives have them, and a further move changes no device or inode number. A control run has no drain.
. "$CASES/disks.bash"
need btrfs
KIND=btrfs
make_site 3
on $N0 'btrfs -q subvolume create run; btrfs -q subvolume create other'
start_job -n 1 --spares 2
rank 0 true
control || must_drain $N0 --to $N1
rank 0 "cd ..; for top in run other; do mkdir -p \$top/output/deep; echo done >\$top/output/deep/result; tar -C \$top --one-file-system -cf '$TOP/'\$top.tar .; done"
numbers="cd ..; stat -c '%n %d %i' run other */output */output/deep/result; stat -c '%d %i' - <other/output/deep/result"
rank 0 "($numbers) >'$TOP/before'"
control || must_drain $N1 --to $N2
rank 0 "($numbers) >'$TOP/after'; rm -r ../*/output"
must_end_well
for top in run other; do tar -tf $top.tar | grep -q result || fail "status 0, but the archive of $top has only [$(tar -tf $top.tar | xargs)]"; done
cmp -s before after || fail "the second move has changed numbers: $(diff before after | xargs)"
ok
