# Moves rank 1 twice, so that what the first move has rebuilt is captured too.
drain_twice() {
  control && return
  drain 1 && "$FERRY" undrain "$DRAINED" >>"$DRAINS" 2>&1 && drain 1
}
