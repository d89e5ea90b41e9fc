# MUST MOVE: a moved rank makes a hard link to a file, and the script then rewrites that file.
. "$CASES/steps.bash"
script 'echo "day 1" >history'
rank true
move_on
rank 'ln history latest'
script 'echo "day 2" >history'
must_come_home
