# A site of two nodes, and a second ordinary user on the first of them.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir -m 755 run'
colleague() { inside $N0 setpriv --reuid 65533 --regid 65533 --clear-groups sh -c "cd '$DISK/run'; $1"; }

# In a control run the rank stays.
start_and_leave() {
  start_job -n 1 --spares 1
  rank 0 true
  control || must_drain $N0
}
