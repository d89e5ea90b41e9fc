// Preloaded behind libferry.so, this counts the collectives that ferry leaves to the MPI library.
// With -DAS_TOOL it is a profiling tool instead, which counts the program's calls and prints that.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>

long collectives_counted;

#define PARAMETERS long a, long b, long c, long d, long e, long f, long g, long h, long i
#define FORWARD(name, scope, next_name)               \
  int name(PARAMETERS) {                              \
    static int (*next)(PARAMETERS);                   \
    if (next == NULL) next = dlsym(scope, next_name); \
    collectives_counted++;                            \
    return next(a, b, c, d, e, f, g, h, i);           \
  }

#ifdef AS_TOOL
#define COUNT(name) FORWARD(MPI_##name, RTLD_DEFAULT, "PMPI_" #name)
__attribute__((destructor)) static void report(void) {
  if (collectives_counted > 0) printf("%ld calls\n", collectives_counted);
}
#else
#define COUNT(name)                              \
  FORWARD(PMPI_##name, RTLD_NEXT, "PMPI_" #name) \
  FORWARD(MPI_##name, RTLD_NEXT, "PMPI_" #name)
#endif

COUNT(Barrier)
COUNT(Bcast)
COUNT(Gather)
COUNT(Scatter)
COUNT(Allgather)
COUNT(Allgatherv)
COUNT(Alltoall)
COUNT(Alltoallv)
COUNT(Allreduce)
COUNT(Reduce)
COUNT(Reduce_scatter_block)
COUNT(Reduce_scatter)
