# A job's files have come home without a launcher, with a conflict in its log. The user archives the directory and begins a new one. The next script starts with `ferry recover`.
# Rule: as under mpirun, the new run finds no restart file of the old one. A control run has no conflict.
. "$CASES/unheard.bash"
end_unheard 'echo "day 18" >restart'
on $N0 'tar cf archive run; rm -r run; mkdir run'
recover
on $N0 'test ! -e run/restart' || fail "recover exited $RECOVER_STATUS, and the new directory has \"$(at_home)\": $SAID"
ok
