# NO DRAIN: under Open MPI 5, two ranks of one node count on their sends being buffered, as the job's settings allow.
# Rule: the job ends with 0, with TCP as its only transport and with a raised eager limit.
. "$HERE/cases/mpi/other_mpis.bash"
control && skip "eager-exchange-over-tcp-hangs has the control"
build_with openmpi5
for setting in "btl tcp,self" "btl_sm_eager_limit 65536"; do
  launch 1 --timeout 50 --mca $setting -n 2 ./program
  check_job "all received"
done
ok
