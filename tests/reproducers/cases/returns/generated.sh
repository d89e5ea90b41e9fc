# Generated sequences, in which a script and a moved rank work on the same files, each in a directory of its own.
# SEED chooses the commands, the user, the moves and the fault. SEQUENCES is their number, and ONLY="s007 s012" picks some.
# With AWAITS_COPIES=1 the script works only once the first node has early copies, unless a fault keeps them away.
# No version may be lost. Unless ferry fails and points to the sequence, its tree must be that of plain shells: see judge.py.
export SEED=${SEED:-16} SEQUENCES=${SEQUENCES:-50} SCRIPT_WORKS=1
AS_USER=$((SEED % 2)) MOUNT=,errors=remount-ro
need setfattr
. "$CASES/site.bash"
. "$CASES/faults.bash"
FAULT=${FAULTS[SEED % ${#FAULTS[@]}]}
[[ $DAMAGING != *" $FAULT "* ]] || SCRIPT_WORKS=0
control && FAULT=none
# Only the times that a step has set are listed: they are before 2010.
export FAULT OWNER LIST="python3 $TOP/tree.py 1262304000"

has_fault() { declare -F "$FAULT.$1" >/dev/null; }
inject() { ! has_fault "$1" || "$FAULT.$1"; }
list() { inside "$1" sh -c "! cd '$DISK/$2' || $LIST" || fail "set-up: cannot list the files of $1"; }
rank_works() { rank 0 "sh $TOP/$1.sh >>$TOP/statuses 2>/dev/null"; }
# A mark follows the files that were written before it. The second shows that one more round has passed.
await_copies() {
  [[ -n ${AWAITS_COPIES:-} ]] || return 0
  for mark in $1.a $1.b; do
    rank 0 "touch $mark"
    await 15 on $N0 "test -e run/$mark" || [[ $FAULT != none ]] || fail "set-up: no early copy comes"
  done
}
script_works() { ((SCRIPT_WORKS == 0)) || on $N0 "cd run; sh $TOP/$1.sh >>$TOP/statuses 2>/dev/null" || fail "set-up: no $1"; }

# A drain syncs the node's disk, and a move does not.
move_to() {
  control && return
  ferry move 0 --to "$1" >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
  [[ $FAULT == power_loss ]] || must_drain $HOLDER
  HOLDER=$1
}

make_site 3
cp "$CASES/../home/tree.py" .
mkdir plain && mount -t tmpfs plain plain && mkdir plain/staged
python3 "$CASES/sequences.py" && env -C plain/staged sh -e "$TOP/staging.sh" || fail "set-up: no sequences"
env -C plain/staged $LIST >staged.tree
on $N0 'mkdir run'
inside $N0 sh -ec "cd '$DISK/run'; . '$TOP/staging.sh'; sync -f ." || fail "set-up: cannot stage the files"

HOLDER=$N0
start_job -n 1 --spares 2 --rejoin manual
rank 0 true
inject at_start
rank_works before-move
list $N0 run >left.tree
inject before_move
move_to $N1
inject after_move
rank_works rank-1
await_copies first
script_works script-1
((SEED % 3 == 0)) || move_to $N2
rank_works rank-2
await_copies second
script_works script-2
rank 0 "sync -f .; $LIST >$TOP/rank.tree"
if ((SCRIPT_WORKS)); then list $N0 run; else cat left.tree; fi >script.tree
if has_fault at_end; then inject at_end; else end_job; fi

last_status=${RECOVER_STATUS:-$JOB_STATUS}
list $N0 run >found.tree
echo "${SAID:-$(<"$ERR")}" >said
list $N0 . >kept.tree
# Nobody looks on another node unless ferry names it.
! grep -qF $HOLDER said || list $HOLDER . >>kept.tree
python3 "$CASES/judge.py" $last_status "${AS[@]}" >outcomes || fail "set-up: no outcomes"
{
  echo "seed $SEED: fault $FAULT, user $OWNER, status $last_status, $(grep -cx 0 statuses) of $(wc -l <statuses) steps succeed"
  cat outcomes said
} >"${REPORT:-$SCRATCH/outcomes.log}"
! grep -qE '^s[0-9]+ (LOST|WRONG)' outcomes || fail "seed $SEED, $FAULT: $(grep -E '^s[0-9]+ (LOST|WRONG)' outcomes)"
ok
