# NO DRAIN: a rank waits for a second, which waits for a third. A fourth floods the first.
# Rule: the first grows by under 128 MiB while the third computes. If that waits for the fourth instead, the job ends.
. "$CASES/other_mpis.bash"
build
launch 1 -n 4 ./program $(control && echo prompt)
check_job "under 128 MiB more" "all received"
control && ok
for name in mpich intel; do
  build_with $name
  launch 1 -n 4 ./program
  check_job "under 128 MiB more" "all received"
done
ok
