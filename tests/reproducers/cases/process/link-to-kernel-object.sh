# MUST MOVE: a rank keeps reading links in /proc, and never opens what they lead to.
# Rule: each drain succeeds, no freeze finds those open, and the job ends with 0 and the undisturbed output.
build
start -n 2 --no-spread ./program
for ((drains = 1; drains <= 12 && SECONDS < 30; drains++)); do
  control && break
  drain 1 || break
  "$FERRY" undrain "$DRAINED" >/dev/null
done
finish
complaint=$(grep -oE -m1 'freeze phase: it has (pid:|a foreign socket|a kernel object).*' "$DRAINS") && fail "$complaint"
must_move
