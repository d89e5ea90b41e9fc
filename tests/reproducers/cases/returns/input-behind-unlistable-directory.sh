# The script has staged input behind a directory that may be entered but not listed, on a disk that everybody may write. A variable names it, and the rank first reads it after a drain.
# Rule (local-files.md): it travels. In a control run there is no drain.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; chmod 1777 .; mkdir -m 711 jobs"; done
inside $N0 install -d -o $OWNER "$DISK/jobs/17"
on $N0 'echo mesh >jobs/17/input'
WORK=$TOP start_job -n 1 --spares 1 -x "JOB_SCRATCH=$DISK/jobs/17"
rank 0 true
control || must_drain $N0
rank 0 'cat $JOB_SCRATCH/input 2>&1 || true'
end_job
must_be_right mesh
