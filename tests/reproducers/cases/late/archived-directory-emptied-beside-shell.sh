# MUST MOVE: a moved rank archives a directory and makes it anew. The script then empties the new one. An idle shell sits in the old one.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
script 'mkdir inbox; echo "only copy" >inbox/observations; sleep 1'
rank 'cat inbox/observations'
script '(cd inbox; exec sleep 100) & sleep 0.2'
move_on
rank 'mv inbox archive; mkdir inbox; sync -f .'
script 'rm -f inbox/*'
must_come_home
