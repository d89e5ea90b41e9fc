# NO DRAIN: a task farm takes only the variables PMIX_* from a tool that is linked with Open MPI 5, before and after it has started MPI itself.
# Rule: the tool runs alone, as under that MPI's own launcher.
. "$CASES/other_mpis.bash"
NAME=serial-tool-joins-the-job build_with openmpi5
cat >farm.py <<'END'
import ctypes, os, subprocess, sys
case = 1 + int(os.environ["OMPI_COMM_WORLD_RANK"])
def run_tool():
    result = subprocess.check_output(["sh", "-c", 'unset $(env | grep -o "^PMIX_[^=]*"); ./program $0', str(case)])
    print(f"case {case}: {int(result)}\n", end="")
run_tool()
ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL)
ctypes.CDLL(None).MPI_Init(None, None)
run_tool()
ctypes.CDLL(None).MPI_Finalize()
END
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe
command=(-n 2 /usr/bin/python3 farm.py "$MPI/lib/libmpi.so.40")
if control; then under_its_mpiexec "${command[@]}"; else launch 2 "${command[@]}"; fi
must_be_right "case 1: 5050"{,} "case 2: 10100"{,}
