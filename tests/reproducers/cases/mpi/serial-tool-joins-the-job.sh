# NO DRAIN: a Python task farm runs a tool that is linked with MPI, one case for each rank. As is usual, it takes the launcher's variables from the tool's environment, so that the tool runs alone.
# Rule: each case has its own result, as under the MPI's own launcher. WITH=intel or WITH=openmpi5 takes another MPI.
. "$CASES/other_mpis.bash"
build_with "${WITH:-mpich}"
cat >farm.py <<'END'
import os, subprocess
case = 1 + int(os.environ.get("OMPI_COMM_WORLD_RANK") or os.environ["PMI_RANK"])
alone = {name: value for name, value in os.environ.items() if not name.startswith(("OMPI_", "PMI_", "PMIX_"))}
print(f"case {case}: {int(subprocess.check_output(['./program', str(case)], env=alone))}\n", end="")
END
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe
if control; then under_its_mpiexec -n 2 python3 farm.py; else launch 2 -n 2 python3 farm.py; fi
must_be_right "case 1: 5050" "case 2: 10100"
