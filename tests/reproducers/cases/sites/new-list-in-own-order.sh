# A model runs on a host file in an order of its own. Slurm takes n1 back, and the script strikes it from that file for a line without spares.
# Rule (later-jobs.md): that line is refused by name, and with the whole list each rank reads its own restart file. A control run has only the whole list.
. "$CASES/chain.bash"
start_slurm 4
printf '%s\n' n2 n1 n0 n3 >hosts
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --hand-back --hostfile hosts $MODEL; $NEXT
grep -v n1 hosts >left
ferry run -n 3 --map-by node --hostfile left $READER || echo \$? >refused
ferry run --bind-to none --spares 1 -n 3 --hostfile hosts $MODEL
END
control && sed -i /left/d script
submit --nodes=4
write_restarts 0 1 2
take_back n1
next_run
control || refused_for 'rank 1 would start on n0, though its local files are on n3'
read_restarts 0 1 2
