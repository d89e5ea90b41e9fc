# MUST MOVE: as renamed-into-renamed-directory, with a hard link that both sides change, so that the return needs a second plan.
# Rule (files-go-home.md): ferry still names both directories, and the status is 125.
. "$CASES/tie.bash"
script 'mkdir out run; echo "day 1" >out/restart; echo history >run/history; ln run/history out'
rank 'echo "day 2" >run/draft'
keep_open run/draft
move_on
rank 'mv run/draft out/restart; chmod +x run/history'
script 'echo new >draft; mv draft out/history; mv out done'
must_be_loud out 'grep -q "day 2" out/restart; grep -q "day 1" done/restart'
