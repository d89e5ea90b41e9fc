# MUST MOVE: the site's Prolog gives each job a directory with its number on the node's disk, and the Epilog removes it. An ordinary user's job works there.
# n1 is handed back, and returns in a second allocation. Then its successor is drained. In a control run the directory has the user's name.
. "$CASES/chain.bash"
name='$SLURM_JOB_ID'
! control || name=user
printf '#!/bin/sh\n/usr/bin/install -d -o $SLURM_JOB_UID -m 700 %s\n' "$PWD/disk/$name" >prolog
printf '#!/bin/sh\n/bin/rm -rf %s\n' "$PWD/disk/$name" >epilog
chmod +x prolog epilog
SLURM_SETTINGS=$(printf '%s\n' "Prolog=$PWD/prolog" "Epilog=$PWD/epilog" PrologFlags=Alloc) start_slurm 3
for node in 0 1 2; do nsenter --mount --target "$(<"$SCRATCH/slurmd-$node")" mount -o remount,size=64M "$PWD/disk"; done # less than the disk that stands in for it
chown 1 "$SCRATCH" "$TMPDIR" orders
as_user=(setpriv --reuid 1 --regid 1 --init-groups env "HOME=$TMPDIR")
echo "ferry run --bind-to none --spares 1 -n 2 --hand-back --rejoin auto --wdir $PWD/disk/$name $PWD/program $PWD/orders" >script
"${as_user[@]}" salloc --quiet --nodes=3 --time=60 sh script >"$OUT" 2>"$ERR" &
JOB=$!
write_restarts 0 1
CONTROL=0 take_back n1
set_state n1 RESUME
has_returned() { "${as_user[@]}" "$FERRY" history | grep -q rejoined; }
await 40 has_returned || fail "set-up: n1 did not return"
"${as_user[@]}" "$FERRY" drain n2 >>"$DRAINS" 2>&1 || fail "the drain exited with $?: $(drain_complaint)"
read_restarts 0 1
