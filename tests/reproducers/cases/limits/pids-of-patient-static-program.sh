# NO DRAIN: as pids-of-static-program, but the programs start children no faster than their keepers look.
# Rule: the job does what it does under mpirun.
export PATIENT=1
. "$CASES/pids-of-static-program.sh"
