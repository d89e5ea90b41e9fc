# NO DRAIN: a Python task farm runs a tool that is linked with Open MPI. It takes the variables of the rank, of PMIx and of the run-time from the tool's environment, so that the tool runs alone.
# Rule: each case has its own result, as under mpirun, or the job stops with an error.
build serial-tool-joins-the-job.c
cat >farm.py <<'END'
import os, subprocess
case = 1 + int(os.environ["OMPI_COMM_WORLD_RANK"])
alone = {name: value for name, value in os.environ.items() if not name.startswith(("OMPI_COMM_", "PMI", "OMPI_MCA_ess", "OMPI_MCA_orte", "OMPI_MCA_pmix"))}
print(f"case {case}: {int(subprocess.check_output(['./program', str(case)], env=alone))}\n", end="")
END
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
launch 2 -n 2 python3 farm.py
((JOB_STATUS != 125)) || control || ok
must_be_right "case 1: 5050" "case 2: 10100"
