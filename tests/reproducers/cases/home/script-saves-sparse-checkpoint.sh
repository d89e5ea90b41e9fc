# MUST MOVE: the rank's checkpoint has holes, as a file that is written by offsets does. The script copies it away while the job runs.
# Rule (early-copies.md): each version is on the first node some seconds after it was finished, with its holes.
AS_USER=1
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank 'echo "day 9" >restart'
move_on
rank 'truncate -s 4M draft; printf "\nday 18\n" >>draft; truncate -s 8M draft; mv draft restart'
script_sees restart 'day 18'
script 'cp restart saved; (($(stat -c %b restart) < 2048))'
rank 'truncate -s 12M restart; printf "\nday 27\n" >>restart'
script_sees restart 'day 27'
script '(($(stat -c %b restart) < 2048))'
must_come_home
