# MUST MOVE: a moved rank archives its finished case and makes the directory anew. The script then sets up the next case there. An idle shell sits in the old one.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
script 'mkdir case; echo "case 1" >case/params'
rank 'echo "result 1" >case/result; sync -f .'
script '(cd case; exec sleep 100) & sleep 0.2'
move_on
rank 'mv case done.1; mkdir case; sync -f .'
script 'echo "case 2" >case/params; : >case/result'
must_come_home
