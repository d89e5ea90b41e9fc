# MUST MOVE: another program makes a small file on the spare, which is taken for a stop file. The moved rank empties its directory.
# Rule: the spare keeps that file. If it is written again, it reaches the rank again.
. "$CASES/steps.bash"
rank 'mkdir run; cd run'
move_on
control && must_come_home
for text in first second; do
  on_node 2 "${AS[@]}" bash -c "mkdir -p run; echo $text >run/note"
  echo $text >disk/run/note
  rank 'for _ in {1..200}; do [[ -e note ]] || sleep 0.1; done; cat note; rm -f *'
  on_node 2 "${AS[@]}" touch run/$text
  touch disk/run/$text
  rank "until [[ -e $text ]]; do sleep 0.1; done; ls; rm -f $text"
  [[ $(on_node 2 cat run/note) == "$text" ]] || fail "the spare has lost its file"
done
must_come_home
