# MUST MOVE: a script knows a process by its start time, which it cuts out of /proc/PID/stat with sed or cut.
start -n 2 bash -c 'started() { echo $(sed -E "s/^([^ ]+ ){21}([0-9]+).*/\2/" /proc/$$/stat) $(cut -d" " -f22 /proc/$$/stat); }
  before=$(started); touch ready; until [ -e stop ]; do sleep 0.1; done
  [ "$before" = "$(started)" ] && echo same || echo "$before became $(started)"'
sleep 0.5
drain 1
finish
must_move same same
