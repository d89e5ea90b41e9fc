# drain_and_ask HOW: the case defines `stage_files`. Each node gives them other inode numbers.
. "$CASES/disks.bash"
drain_and_ask() {
  build forgotten-ids.c
  export -f stage_files
  stage() { for ((i = 0; i <= $1; i++)); do : >gap; rm gap; done; stage_files; }
  start_nodes_with_disks
  start -n 2 ./program "$1"
  drain 1
  finish
}
