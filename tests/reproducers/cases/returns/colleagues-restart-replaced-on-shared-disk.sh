# MUST MOVE: a colleague has staged a restart file on each node, at the top of a disk that the user may write and that is not sticky. A variable names it. After a drain the rank replaces it by a rename.
# Rule (local-files.md): that file travels, and the colleague's other one does not. In a control run there is no drain.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:$OWNER .; chmod 775 .; echo 'day 0' >restart; echo $node >other; chown 1234 restart other"; done
on $N0 'mkdir run'
start_job -n 1 --spares 1 -x "RESTART=$DISK/restart"
rank 0 true
control || must_drain $N0
try_rank 0 'cat $RESTART ../other; echo "day 18" >../draft; mv -f ../draft $RESTART' || fail "the rank cannot save its state: $(grep -m1 ^mv: "$ERR")"
end_job
[[ $(on $N0 'cat restart') == "day 18" ]] || fail "the first node has $(on $N0 'grep -r . .')"
must_not_harm "day 0" "$(control && echo $N0 || echo $N1)"
