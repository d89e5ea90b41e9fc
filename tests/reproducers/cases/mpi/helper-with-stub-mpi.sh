# NO DRAIN: a rank runs a serial tool that is linked to a stub of MPI, as those with sequential MUMPS (libmpiseq.so) are.
# Rule: the tool runs, as under mpirun. STUB=/path/libmpiseq.so takes the real one.
build
cc -shared -fPIC -o libmpiseq.so -xc - <<<'int MPI_Init(int* c, char*** v) { return 0; } int MPI_Finalize(void) { return 0; }'
cc -w -o tool -xc - -xnone "${STUB:-$PWD/libmpiseq.so}" -Wl,--allow-shlib-undefined,-rpath,"$(dirname "${STUB:-.}")" <<<'
  int MPI_Init(int*, char***), MPI_Finalize(void), puts(const char*);
  int main(int c, char** v) { MPI_Init(&c, &v); puts("solved"); return MPI_Finalize(); }'
if [[ -n ${BEFORE:-} ]]; then launch 2 -n 2 sh -c './tool >/dev/null; ./program'; else launch 2 -n 2 ./program; fi
must_be_right solved solved
