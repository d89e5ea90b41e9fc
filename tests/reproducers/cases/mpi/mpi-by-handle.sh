# NO DRAIN: a script calls MPI_Init through its library's handle, under each of MPIS.
# Rule: the job runs as under mpiexec, or stops with 125 and an error that names the cause.
. "$CASES/other_mpis.bash"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
cat >model.c <<'END'
#include <mpi.h>
int size(void) { int n; MPI_Comm_size(MPI_COMM_WORLD, &n); return n; }
END
cat >model.py <<'END'
import ctypes, os
model = ctypes.CDLL("./model.so")
model.MPI_Init(None, None)
os.write(1, b"%d ranks\n" % model.size())
model.MPI_Finalize()
END
for name in ${MPIS:-openmpi4 mpich intel}; do
  MPI=${FERRY_MPIS:-$(dirname "$FERRY")/../mpis}/$name
  if [[ $name == openmpi4 ]]; then mpicc.openmpi -shared -fPIC -o model.so model.c; else
    [[ -f $MPI/include/mpi.h ]] || skip "needs build/mpis/$name, which tests/system/test_other_mpis.py installs, or FERRY_MPIS"
    cc -shared -fPIC -I"$MPI/include" -o model.so model.c -L"$MPI/lib" -Wl,-rpath,"$MPI/lib" -lmpi
  fi || fail "set-up: the module does not build"
  command=(-n 2 /usr/bin/python3 model.py)
  if control && [[ $name != openmpi4 ]]; then under_its_mpiexec "${command[@]}"; else launch 2 "${command[@]}"; fi
  ((JOB_STATUS == 125)) && grep -q "MPI's handle" "$ERR" && continue
  ((JOB_STATUS == 0)) || fail "$name: the job ended with $JOB_STATUS: $(complaint)"
  check_job "2 ranks" "2 ranks"
done
ok
