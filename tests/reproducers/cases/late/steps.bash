# Three nodes, each with a disk of its own at ./disk, and a job whose work is given step by step:
#   script COMMANDS   the job's script runs them, on rank 1's first node
#   rank COMMANDS     rank 1 runs them, wherever it is. The first such step starts the job
#   move_on           drains rank 1's node, which is a spare afterwards
#   job_ends          lets the job end. A later step of the rank starts another
#   must_come_home    the verdict
# The script and the rank are one shell each, which begins in ./disk. Two plain shells take every
# step too, on a fourth disk and without ferry: they give the right output and the right files.
# AS_USER=1 does it all as the user nobody, with ./disk as its home.
# DISK=ext4 replaces tmpfs. DISK_SIZE is each disk's.
export DISK=${DISK:-tmpfs} DISK_SIZE=${DISK_SIZE:-128M} OWNER=0:0
mkdir disk steps
BEGAN=$(($(date +%s) - 1)) AS=()
build steps.c
if [[ -n ${AS_USER:-} ]]; then
  AS=(setpriv --reuid 65534 --regid 65534 --groups 100 env "HOME=$PWD/disk") OWNER=65534:65534
  "${AS[@]}" test -x "$FERRY" || skip "the user nobody cannot run ferry"
  printf '#!/bin/bash\nexec %s "$@"\n' "${AS[*]@Q} ${FERRY@Q}" >ferry
  FERRY=$PWD/ferry
  chmod +x ferry
  install -m 600 /dev/null "$SCRATCH/key"
  chown -R $OWNER "$SCRATCH"
fi
[[ $DISK == tmpfs || -e /dev/loop-control ]] || skip "needs loop devices"
set_up_node() {
  if [[ $DISK == tmpfs ]]; then
    mount -t tmpfs -o mode=755,size=$DISK_SIZE disk disk
  else
    mkfs.ext4 -q -I ${INODE_SIZE:-256} "disk$1.img" $DISK_SIZE && mount -o loop "disk$1.img" disk && rmdir disk/lost+found
  fi && chown $OWNER disk
}
start_own_nodes
set_up_node 3 || fail "set-up: no fourth disk"

# on_node NODE COMMAND...: runs the command in that node's ./disk.
on_node() {
  local pid
  pid=$(ss -Hltnp src "127.0.0.1$1:7600" | sed -n 's/.*pid=\([0-9]*\).*/\1/p' | head -1)
  nsenter --mount --target "$pid" env -C "$PWD/disk" "${@:2}"
}
exec {script_shell}> >(on_node 1 "${AS[@]}" bash) {plain_script}> >(cd disk && "${AS[@]}" bash)

# step_text LOG COMMANDS
step_text() { printf '{ eval %q; echo "status $?"; } </dev/null >>%q 2>&1; : >%q\n' "$2" "$SCRATCH/$1.log" "$PWD/$1.done"; }
await_step() {
  local tries=12000
  until [[ -e $1.done ]]; do
    ((tries--)) || fail "a step does not end: $2"
    sleep 0.005
  done
  rm "$1.done"
}

script() {
  step_text right "$1" >&$plain_script
  step_text found "$1" >&$script_shell
  await_step right "$1"
  await_step found "$1"
}

# as_root COMMANDS: the node's administrator runs them, on rank 1's first node.
as_root() { on_node 1 bash -ec "$1" && env -C disk bash -ec "$1" || fail "set-up: root cannot run $1"; }

RUN_OPTIONS=() steps_taken=() plain_ranks=()
rank() {
  local rank=${RANK:-1} shell
  ((${#steps_taken[@]} > 0)) || start -n 2 "${RUN_OPTIONS[@]}" ./program
  if [[ -z ${steps_taken[rank]:-} ]]; then
    exec {shell}> >(cd disk && "${AS[@]}" bash; : >../right.done)
    plain_ranks[rank]=$shell steps_taken[rank]=0
  fi
  step_text right "$1" >&"${plain_ranks[rank]}"
  step_text found "$1" >steps/next
  mv steps/next "steps/$rank.$((++steps_taken[rank]))"
  await_step right "$1"
  await_step found "$1"
}

# Both ranks begin on rank 1's node, and may be parted. `RANK=0 rank COMMANDS` is a step of the other.
with_independent_ranks() {
  NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.11:2,127.0.0.10:2,127.0.0.12:2 --spares 2)
  RUN_OPTIONS+=(--independent-ranks --no-spread)
}

# move RANK NODE
move() { control || "$FERRY" move "$1" --to "127.0.0.1$2" >>"$DRAINS" 2>&1 || DRAIN_STATUS=$?; }

move_on() { drain 1 "$@" && ! control && "$FERRY" undrain "$DRAINED" >/dev/null; }

# If the case has set MAY_CLASH to a test of the first node's files, 125 with both versions is right too.
job_ends() {
  ((${#steps_taken[@]} > 0)) || return 0
  local shell
  for shell in "${plain_ranks[@]}"; do
    echo exit >&$shell
    await_step right exit
  done
  finish
  rm ready stop steps/*
  steps_taken=() plain_ranks=()
  [[ -n ${MAY_CLASH:-} ]] && ((JOB_STATUS == 125)) && grep -q 'both are kept' "$ERR" && on_node 1 bash -c "$MAY_CLASH" && ok
  ((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(grep -v -e 'would carry' -e warning "$ERR" | head -1)"
}

# is_same WHAT RIGHT FOUND
is_same() {
  cmp -s "$2" "$3" && return
  diff "$2" "$3" | tee "$SCRATCH/differences.log" >differences
  fail "exit 0, but $1 \"$(sed -n 's/^> //p' differences | head -2)\" in place of \"$(sed -n 's/^< //p' differences | head -2)\""
}

check_home() {
  job_ends
  ! grep -q '^status [1-9]' "$SCRATCH/right.log" || fail "set-up: a step fails without ferry: $(grep -m1 -v ^status "$SCRATCH/right.log")"
  is_same "the steps print" "$SCRATCH/right.log" "$SCRATCH/found.log"
  env -C disk python3 "$CASES/tree.py" $BEGAN >right.tree && on_node 1 python3 "$CASES/tree.py" $BEGAN >found.tree ||
    fail "set-up: cannot list the files"
  is_same "the first node has" right.tree found.tree
}

must_come_home() { check_home; must_move; }
must_come_home_or_stay() { check_home; must_not_harm; }

# same_everywhere DIRECTORY: stages forcing.nc there on each node, and declares that to ferry.
same_everywhere() {
  local staging="mkdir -p $1; echo forcing >$1/forcing.nc"
  script "$staging"
  on_node 0 "${AS[@]}" bash -c "$staging"
  on_node 2 "${AS[@]}" bash -c "$staging"
  RUN_OPTIONS+=(--same-everywhere "$PWD/disk/$1")
}
