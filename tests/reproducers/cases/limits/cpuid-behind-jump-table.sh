# NO DRAIN: with --common-cpu, a jump table leads to a CPUID.
# Rule: the job does what it does under mpirun.
build
if control; then under_mpirun -n 1 ./program; else launch 1 --common-cpu -n 1 ./program; fi
must_be_right "the same"
