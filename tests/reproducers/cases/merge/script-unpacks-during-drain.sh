# MUST MOVE: the script unpacks the next run's input while the node is drained. The job never uses that file.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
yes | head -c 1M >forcing.2; touch -d yesterday forcing.2; tar cf next.tar forcing.2
rank 'echo result >out'
script 'exec 7> >(tar x); head -c 500K ../next.tar >&7; sleep 1'
move_on
script 'tail -c +512001 ../next.tar >&7; exec 7>&-; sleep 1'
must_come_home
