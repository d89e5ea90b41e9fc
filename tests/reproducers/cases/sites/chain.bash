# A script that runs a model twice. Each node's ranks leave a restart file on its disk, and read it in the second run.
. "$CASES/slurm.bash"
MODEL="--wdir $PWD/disk $PWD/program $PWD/orders"
NEXT='rm orders/*; touch next'
submit() { salloc --quiet "$@" sh -e script >"$OUT" 2>"$ERR" & JOB=$!; }
write_restarts() { for r; do rank "$r" "echo part $r >restart"; done; }
take_back() {
  control && return
  set_state "$1" DRAIN
  await 40 grep -q "handed $1 back" "$ERR" || fail "set-up: $1 was not handed back"
}
next_run() {
  touch orders/stop
  await 40 test -e next || fail "set-up: the run has not ended well: $(tail -1 "$ERR")"
  rm next
}
read_restarts() {
  local wanted=()
  for r; do
    rank "$r" "echo rank $r reads \$(cat restart)"
    wanted+=("rank $r reads part $r")
  done
  touch orders/stop
  finish
  must_be_right "${wanted[@]}"
}

# refused_for WORDS: the script's last line has ended with 125, and named those.
refused_for() {
  await 40 test -s refused || fail "the launch was not refused: $(tail -1 "$OUT")"
  [[ $(<refused) == 125 ]] && grep -q "$1" "$ERR" || fail "the launch ended with $(<refused): $(tail -1 "$ERR")"
}
READER="sh -c 'echo early rank \$PMI_RANK reads \$(cat $PWD/disk/restart)'"
