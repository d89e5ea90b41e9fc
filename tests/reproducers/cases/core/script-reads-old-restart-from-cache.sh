# Rank 0 leaves the script's node, and then replaces `restart` on a file server. The script and its next run read the old one, with status 0.
# MUST MOVE: the script sees what it sees without a move, where it shares rank 0's cache. Here FUSE caches for 60 s, as NFS does by default.
# Cause: only a moved rank revalidates paths (image/guest/fresh_path.cpp). Nothing does so on the first node when the job ends.
# script-reads-old-restart-from-nfs shows the same on the kernel's NFS.
need bindfs
build segment.c
mkdir server served
echo 100 >server/restart
mount_client() { bindfs -o kernel_cache,attr_timeout=60,entry_timeout=60,negative_timeout=60 server served; }
mount_client
export -f mount_client
set_up_node() { [[ $1 == 0 ]] || { umount served && mount_client; }; }
start_own_nodes
NODES[-1]=2
segment() { env -C served "$FERRY" run --bind-to none "${ACCEPT_FUSE[@]}" "${NODES[@]}" -n 1 "$PWD/program" "$PWD/stop" >>"$OUT" 2>>"$ERR"; }

segment &
JOB=$!
await 30 grep -q from "$OUT" || fail "set-up: the job did not start: $(complaint)"
drain 0 --stay-on
finish
echo "the script reads day $(<served/restart)" >>"$OUT"
segment || JOB_STATUS=$?
must_move "from day 100" "the script reads day 200" "from day 200"
