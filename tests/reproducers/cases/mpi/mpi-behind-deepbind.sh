# NO DRAIN: a host loads a module with MPICH by RTLD_DEEPBIND, and the module starts MPI.
# Rule: the job runs as under mpiexec, or stops with 125 and an error that names the cause.
. "$CASES/other_mpis.bash"
MPI=${FERRY_MPIS:-$(dirname "$FERRY")/../mpis}/mpich
[[ -f $MPI/include/mpi.h ]] || skip "needs build/mpis/mpich, which tests/system/test_other_mpis.py installs, or FERRY_MPIS"
cc -D_GNU_SOURCE -shared -fPIC -I"$MPI/include" -o model.so "$CASES/$NAME.c" -L"$MPI/lib" -Wl,-rpath,"$MPI/lib" -lmpi &&
  cc -o host -xc - <<<'#include <dlfcn.h>
  int main(void) { return ((int (*)(void))dlsym(dlopen("./model.so", RTLD_NOW | RTLD_DEEPBIND), "run"))(); }' ||
  fail "set-up: the programs do not build"
if control; then under_its_mpiexec -n 2 ./host; else launch 2 -n 2 ./host; fi
((JOB_STATUS == 125)) && grep -q RTLD_DEEPBIND "$ERR" && ok
must_be_right "2 ranks" "2 ranks"
