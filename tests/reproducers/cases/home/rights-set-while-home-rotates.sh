# MUST MOVE: a moved rank gives a file a mode and an attribute. The script then renames that file, and writes another under its name.
need setfattr
. "$CASES/steps.bash"
script 'echo "day 1" >restart'
rank true
move_on
rank 'chmod 600 restart; setfattr -n user.checked -v yes restart'
script 'mv restart restart.1; echo "day 2" >restart'
must_come_home
