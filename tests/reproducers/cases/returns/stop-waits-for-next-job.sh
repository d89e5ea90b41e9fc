# A script runs two jobs of one name in turn. The first is drained, its first node is switched off, and `ferry stop` ends it. The second starts on the spare.
# Rule (ferry-stop(1)): the command exits 0 when the job is gone. In a control run the second job has another name.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart'
second=ocean
! control || second=other
launch=(ferry run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --wdir "$DISK/run" -n 1 --rejoin manual)
{
  "${launch[@]}" --job ocean --host $HOSTS --spares 1 "$TOP/program" "$ORDERS"
  "${launch[@]}" --job $second --host $N1 "$TOP/program" "$ORDERS"
} >>"$OUT" 2>>"$ERR" &
JOB=$!
rank 0 true
must_drain $N0
rank 0 'echo "day 18" >restart'
switch_off $N0
began=$SECONDS
said=$(ferry stop --job ocean 2>&1) || fail "stop failed after $((SECONDS - began)) s: $said"
ok
