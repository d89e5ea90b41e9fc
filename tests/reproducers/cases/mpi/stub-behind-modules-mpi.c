// Four objects. The program loads the module privately. That needs the true MPI and then the
// solver, which needs the stub. So the loader finds the true MPI first, for the solver too.
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

#if defined STUB

int MPI_Allreduce(const void* in, void* out, int, MPI_Datatype, MPI_Op, MPI_Comm) {
  *(int*)out = *(const int*)in;
  return MPI_SUCCESS;
}

#elif defined SOLVER

int combine(int own, MPI_Datatype type, MPI_Op operation, MPI_Comm communicator) {
  int all = 0;
  MPI_Allreduce(&own, &all, 1, type, operation, communicator);
  return all;
}

#elif defined MODULE

int combine(int own, MPI_Datatype type, MPI_Op operation, MPI_Comm communicator);

int run(void) {
  MPI_Init(NULL, NULL);
  printf("the sum is %d\n", combine(1, MPI_INT, MPI_SUM, MPI_COMM_WORLD));
  return MPI_Finalize();
}

#else

int main(void) {
  int (*run)(void) = dlsym(dlopen("./module.so", RTLD_NOW | RTLD_LOCAL), "run");
  return run();
}

#endif
