# The user has a quota of 60 MiB on each node. A moved rank removes its restart file of 35 MiB, and writes the next.
# Rule: what the group has removed counts as room, so the job ends with 0 and the new file is at home. A control run has no drain.
. "$CASES/quota.bash"
make_site 2
set_quota $N0 60M
set_quota $N1 60M
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 'head -c 35M /dev/urandom >restart.1; sync -f .'
control || must_drain $N0
rank 0 'rm restart.1; sync -f .; head -c 35M /dev/urandom >restart.2 && md5sum restart.*'
end_job
((JOB_STATUS == 0)) ||
  fail "the job ended with $JOB_STATUS, ferry recover with $(recover; echo $?), and home has $(on $N0 'ls run'): $(grep -o 'cannot .*' "$ERR" | tail -1)"
[[ $(on $N0 'cd run; md5sum restart.*') == "$(<"$OUT")" ]] || fail "status 0, but home has $(on $N0 'ls -l run')"
ok
