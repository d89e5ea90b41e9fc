# NO DRAIN: a script runs a serial tool that has a stub of MPI inside, and loads a plugin that was linked with the same stub. BIND=RTLD_NOW binds at once.
# Rule: as under mpirun, the plugin's calls reach the tool's copy, which the loader finds first.
cat >stubs.c <<'C'
static int is_up, count = 1, sizes[9] = {1};
int MPI_Init(int* c, char*** v) { is_up = 1; return 0; }
int MPI_Initialized(int* flag) { *flag = is_up; return 0; }
int MPI_Finalize(void) { return 0; }
int MPI_Comm_dup(int comm, int* copy) { sizes[*copy = count++] = 1; return 0; }
int MPI_Comm_size(int comm, int* size) { *size = sizes[comm]; return 0; }
C
cc -w -O2 -shared -fPIC -o plugin.so stubs.c -xc - <<<'int solve(int comm) { int is_up, size;
  MPI_Initialized(&is_up); if (!is_up) MPI_Init(0, 0);
  MPI_Comm_size(comm, &size); return 42 * size; }' || fail "set-up: the plugin does not build"
cc -w -rdynamic -DBIND="${BIND:-RTLD_LAZY}" -o tool stubs.c -xc - <<<'#include <dlfcn.h>
#include <stdio.h>
  int main(void) { int comm; MPI_Init(0, 0); MPI_Comm_dup(0, &comm);
    int (*solve)(int) = dlsym(dlopen("./plugin.so", BIND), "solve");
    printf("result %d\n", solve(comm)); return MPI_Finalize(); }' || fail "set-up: the tool does not build"
launch 1 -n 1 sh -c './tool; true'
must_be_right "result 42"
