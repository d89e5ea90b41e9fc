# NO DRAIN: with --common-cpu, a jump table that only relocations fill in leads to a CPUID.
# Rule: the job does what it does under mpirun.
. "$CASES/cpuid-behind-jump-table.sh"
