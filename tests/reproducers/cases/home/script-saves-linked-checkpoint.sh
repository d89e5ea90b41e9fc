# MUST MOVE: the rank writes each checkpoint under its day, and links `restart` to the newest. The script copies that away while the job runs.
# Rule (early-copies.md): each checkpoint is on the first node under both names some seconds after it was finished. At the job's end they are one file again.
AS_USER=1
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank 'echo "day 9" >day9; ln day9 restart'
move_on
rank 'echo "day 18" >day18; ln -f day18 restart; ln day18 backup; echo 18 >mark'
script_sees mark 18
script 'cp restart saved'
rank 'echo "day 27" >day27; ln -f day27 restart; echo 27 >mark'
script_sees mark 27
script 'cat restart'
rank 'echo "day 28" >>day27'
must_come_home
