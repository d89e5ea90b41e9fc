# NO DRAIN: a program without MPI loads the module that has it by dlmopen, into its own namespace.
# Rule: the ranks are one job, as under mpirun.
mpicc.openmpi -shared -fPIC -Dmain=run -o module.so "$CASES/serial-tool-joins-the-job.c"
cc -D_GNU_SOURCE -o program -xc - <<<'#include <dlfcn.h>
  int main(void) { return ((int (*)(int, char**))dlsym(dlmopen(LM_ID_BASE, "./module.so", RTLD_NOW), "run"))(0, 0); }'
launch 2 -n 2 ./program
must_be_right 5050 5050
