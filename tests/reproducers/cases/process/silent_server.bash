# A file server at ./shared. `drain_while_silent FILE` drains rank 1 while that does not answer, and fails
# if the node may then lose power although the server lacks "history" in that file.
need bindfs
mkdir server shared
bindfs -f server shared &
SERVER=$!
await 30 mountpoint -q shared || skip "needs FUSE"

drain_while_silent() {
  control && return
  kill -STOP $SERVER
  drain 1
  local stored=$(<"server/$1")
  kill -CONT $SERVER
  ((DRAIN_STATUS != 0)) || [[ $stored == history ]] || fail "\"$(tail -1 "$DRAINS")\", but the file server lacks the data"
}
