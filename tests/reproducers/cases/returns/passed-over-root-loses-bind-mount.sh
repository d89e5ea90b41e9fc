# Each node has an empty second disk, which a bind mount shows at another path too. The first spare's is read-only. The rank moves there, and on to a sound node. It writes by one path, and reads by the other.
# Rule: MUST NOT HARM. In a control run the first spare's disk is writable.
. "$CASES/site.bash"
make_site 3
mkdir nvme scratch
for node in $N0 $N1 $N2; do
  inside $node sh -ec "mount -t tmpfs -o mode=755,uid=$OWNER nvme '$TOP/nvme'; mount --bind '$TOP/nvme' '$TOP/scratch'"
done
control || inside $N1 sh -ec "mount -o remount,ro '$TOP/nvme'; mount -o remount,bind,ro '$TOP/scratch'"
on $N0 'mkdir run'
start_job -n 1 --spares 2 --rejoin manual
rank 0 true
must_drain $N0 --to $N1
must_drain $N1 --to $N2
rank 0 "echo 1 >>'$TOP/scratch/sum'; echo 2 >>'$TOP/nvme/sum'; cat '$TOP/scratch/sum'"
end_job
must_not_harm 1 2
