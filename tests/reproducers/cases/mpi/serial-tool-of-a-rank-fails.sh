# NO DRAIN: each rank of an mpi4py program runs a tool that is linked with MPI. As is usual, it takes the launcher's variables from the tool's environment, so that the tool runs alone.
# Rule: the tool runs, as under mpirun.
need_mpi4py
build serial-tool-joins-the-job.c
cat >farm.py <<'END'
import os, subprocess
from mpi4py import MPI
case = 1 + MPI.COMM_WORLD.rank
alone = {name: value for name, value in os.environ.items() if not name.startswith(("OMPI_", "PMI_", "PMIX_"))}
print(f"case {case}: {int(subprocess.check_output(['./program', str(case)], env=alone))}\n", end="")
END
launch 2 -n 2 /usr/bin/python3 farm.py
must_be_right "case 1: 5050" "case 2: 10100"
