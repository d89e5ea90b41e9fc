# MUST MOVE: a rank has mapped a file on overlayfs, as any file in a container is. It has no lock.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
need_mpi4py
mkdir lower upper work disk
mount -t overlay root -o lowerdir=lower,upperdir=upper,workdir=work disk || skip "needs overlayfs"
start -n 2 /usr/bin/python3 "$CASES/$NAME.py"
drain 1
finish
must_move "rank "{0,1}" has 7"
