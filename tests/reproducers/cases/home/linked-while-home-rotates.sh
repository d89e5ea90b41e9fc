# MUST MOVE: a moved rank makes a hard link to a file. The script then renames that file, and writes another under its name.
. "$CASES/steps.bash"
script 'echo "day 1" >restart'
rank true
move_on
rank 'ln restart saved'
script 'mv restart restart.1; echo "day 2" >restart'
must_come_home
