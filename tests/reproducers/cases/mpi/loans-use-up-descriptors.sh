# NO DRAIN: 16 ranks of one node all talk, have an allocated window, and may open 54 files each.
# Rule: links take a third of that limit, as the manual says, so the program can open the rest.
# It is a race, so one pass proves less than one failure.
build
for _ in 1 2 3 4 5; do
  launch 1 -n 16 prlimit --nofile=54 ./program
  check_job "every file was opened"
done
ok
