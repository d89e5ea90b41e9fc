# A first node is replaced by a machine that has newer input, and newer settings, outside the job's directories.
# Rule (files-go-home.md): both versions of the input stay, with 125. Hidden files are each machine's own. In a control run it has only the settings.
. "$CASES/disks.bash"
make_site 3
HOSTS=$N0,$N1
on $N0 'mkdir run input; echo 1990 >input/forcing; echo old >.history'
on $N2 'echo new >.history'
control || on $N2 'mkdir input; echo 2020 >input/forcing'
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
switch_off $N0
ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
rank 0 'cp ../input/forcing result'
control && { must_end_well; ok; }
end_job
on $N2 'grep -q 2020 input/forcing; grep -q 1990 input/forcing.ferry-*' || fail "the new machine has $(on $N2 'grep -r . input')"
((JOB_STATUS == 125)) || fail "status $JOB_STATUS, and the next job would read other input"
ok
