# Three nodes, each with a /var/mail of its own, which stands for the system's directories. With
# OVERLAY=1 it is an overlay, as in a container, where the kernel does not name what has changed.
build quiet.c
mkdir layers
set_up_node() {
  if [[ -n ${OVERLAY:-} ]]; then
    mount -t tmpfs layers layers
    mkdir layers/{lower,upper,work}
    mount -t overlay -o lowerdir=layers/lower,upperdir=layers/upper,workdir=layers/work overlay /var/mail
    umount layers
  else
    mount -t tmpfs -o mode=755 system /var/mail
  fi
  mount --make-shared /var/mail
  mkdir /var/mail/{app,log,others,python}
  chown 4321 /var/mail/others
  touch /var/mail/app/{written,removed,input,mode,late} /var/mail/log/daemon
  printf %s "${INPUT:-}" >/var/mail/app/input
  [[ -z ${LOGINS:-} ]] || mount -t tmpfs -o mode=755 --make-shared logins /run/user
  if [[ -n ${BOUND:-} ]]; then
    mount -t tmpfs own /mnt
    cp -r /var/mail/app /mnt
    mount --bind ${READ_ONLY:+-r} "/mnt/app${BOUND_FILE:-}" "/var/mail/app${BOUND_FILE:-}"
  fi
}
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds OVERLAY INPUT BOUND BOUND_FILE READ_ONLY LOGINS
start_own_nodes
start -n 1 sh -c '(until [ -e stop ]; do [ ! -e order ] || { sh order; rm order; }; sleep 0.05; done) & ./program; wait; cat /var/mail/app/written'

in_rank() {
  echo "$1" >next && mv next order
  await 30 test ! -e order || fail "set-up: the rank did not run $1"
}

# was_refused STATUS PATH: the last drain has named that path, which later drains leave out.
DECLARED=()
was_refused() {
  control || { (($1 == 1)) && grep -q "$2 on its node's own disk has changed.*--accept local-files" "$DRAINS"; } || fail "the drain exited with $1 after a change of $2"
  DECLARED+=(--same-everywhere "$2")
  DRAIN_STATUS=0
}

refuses_after() {
  in_rank "$1 $2"
  drain 0 "${DECLARED[@]}"
  was_refused $? "$2"
}

refuses_a_late_change() {
  touch holds/source.flush
  drain 0 "${DECLARED[@]}" &
  local order=$!
  control || await 30 test -e holds/source.flush.held || fail "the first pass did not end: $(drain_complaint)"
  in_rank 'echo new >/var/mail/app/late'
  rm -f holds/source.flush.held
  wait $order
  was_refused $? /var/mail/app/late
}
