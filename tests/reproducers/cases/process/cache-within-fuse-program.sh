# MUST NOT HARM: a rank rewrites a file on a file server, and moves to a node whose FUSE program has the old contents in a cache of its own.
# Rule: the job ends with 0, and reads what it wrote. The drain may succeed or exit 1.
# A second mount beneath the rank's stands for that cache. NO_CACHE=1 leaves it out.
need bindfs
build quiet.c
mkdir server cache served
echo old >server/record
set_up_node() {
  if [[ -n ${NO_CACHE:-} ]]; then mount --bind server cache; else bindfs -o kernel_cache,attr_timeout=600,entry_timeout=600 server cache; fi
  bindfs cache served
  cat served/record >/dev/null
}
start_own_nodes
ACCEPT_FUSE=()
start -n 1 bash -c 'echo new >served/record; ./program; cat served/record'
drain 0 --to 127.0.0.12
finish
must_not_harm new
