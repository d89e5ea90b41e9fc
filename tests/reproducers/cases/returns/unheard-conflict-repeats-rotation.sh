# A job has rotated its restart file, and its files have come home without a launcher, with a conflict in its log. The user goes back to the older file, a run under mpirun adds to it, and then comes `ferry recover`.
# Rule (store-records.md): a second delivery replaces, renames and removes nothing. A control run has no conflict.
. "$CASES/unheard.bash"
end_unheard 'mv restart restart.old; echo "day 18" >restart'
on $N0 'cd run; mv restart.old restart; echo "day 30" >>restart'
recover || recover
on $N0 'grep -q "day 30" run/restart' || fail "the restart file has gone back from day 30 to \"$(at_home)\", and recover has spoken $(grep -c restart "$SCRATCH/recover.log") times of that file"
ok
