# A job of root's works in /data/jobs/run, on the system disk. The machine also has a large /archive, and its TMPDIR is in /home. At its end it renames its directory.
# Rule (local-files.md): MUST MOVE. /data travels, and the rename comes home. /archive and the other homes stay.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node sh -ec 'umount -l /home; mkdir /archive /data'; done
on $N0 'mkdir -p /data/jobs/run /home/scratch /home/alice; echo secret | tee /archive/file >/home/alice/file; chown -R 1000 /home/alice'
SHARED=(${SHARED[@]/#\/home//boot})
WORK=/data/jobs/run start_job -n 1 --spares 1 -x TMPDIR=/home/scratch "${SHARED[@]}"
rank 0 'echo "day 9" >field; echo draft >$TMPDIR/draft'
control || must_drain $N0
inside $N1 grep -rqs secret /archive /home /data /var/tmp /scratch && fail "files outside the job's directories have travelled"
rank 0 'cat $TMPDIR/draft; cd ..; mv run done'
end_job
[[ $(on $N0 'cd /data/jobs; ls; cat done/field' | xargs) == "done day 9" ]] || fail "the first node has $(on $N0 'ls -R /data')"
must_move draft
