# serve SERVER CLIENT: the server's /scratch, a plain directory on its system disk, is mounted at the client's /scratch. FUSE stands in for NFS.
need bindfs
serve() {
  inside $1 sh -ec "mkdir /var/export; bindfs -o attr_timeout=0,entry_timeout=0 /scratch /var/export"
  inside $1 /usr/bin/python3 -c '
import ctypes, os, sys
call = ctypes.CDLL(None).syscall
open_tree, move_mount, here = 428, 429, -100
client = os.open(f"/proc/{sys.argv[1]}/ns/mnt", os.O_RDONLY)
tree = call(open_tree, here, b"/var/export", 1)
assert ctypes.CDLL(None).setns(client, 0) == 0 and call(move_mount, tree, b"", here, b"/scratch", 4) == 0
' "$(<"$SCRATCH/node-$2")" || fail "set-up: cannot mount the server's directory"
  inside $1 umount /var/export
}
