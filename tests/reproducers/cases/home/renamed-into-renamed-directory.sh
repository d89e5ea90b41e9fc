# MUST MOVE: a moved rank renames its result into a directory, and the script then renames that directory.
# Rule (files-go-home.md): the result gets the directory's old name, ferry names both, and the status is 125.
. "$CASES/tie.bash"
script 'mkdir out; echo "day 1" >out/restart'
rank 'echo "day 2" >draft'
keep_open draft
move_on
rank 'mv draft out/restart'
script 'mv out done'
must_be_loud out 'grep -q "day 2" out/restart; grep -q "day 1" done/restart'
