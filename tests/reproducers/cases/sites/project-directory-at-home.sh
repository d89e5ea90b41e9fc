# The job's directory is an XFS project, as sites make them for quotas, in a scratch directory that is none. The rank writes after a drain.
# Rule: the job ends with 0, and the first node has the output. In a control run the directory is no project.
. "$CASES/disks.bash"
need xfs_io
KIND=xfs
make_site 2
on $N0 'mkdir run'
control || inside $N0 xfs_io -c 'chproj 42' -c 'chattr +P' "$DISK/run" || skip "cannot make a project"
start_job -n 1 --spares 1
rank 0 'echo "day 1" >restart'
must_drain $N0
rank 0 'echo "day 9" >restart; echo done >result'
end_job
((JOB_STATUS == 0)) || { recover; fail "status $JOB_STATUS, recover $RECOVER_STATUS, restart has \"$(on $N0 'cat run/restart')\": $(last_said)"; }
on $N0 'grep -q "day 9" run/restart && test -e run/result' || fail "status 0 without the output"
ok
