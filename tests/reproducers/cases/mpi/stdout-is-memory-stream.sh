# NO DRAIN: a program captures a chatty library's output around MPI_Init: stdout = open_memstream(). BANNER=0 prints nothing before MPI_Init.
mpicc.openmpi -O2 -DBANNER=${BANNER:-1} -o program -xc - <<<'#include <mpi.h>
#include <stdio.h>
  int main(void) { char* text; size_t size; FILE* real = stdout;
    stdout = open_memstream(&text, &size);
    if (BANNER) printf("banner %d\n", 1);
    MPI_Init(0, 0);
    printf("result %d\n", 42);
    fclose(stdout); stdout = real; fwrite(text, 1, size, stdout);
    return MPI_Finalize(); }' || fail "set-up: the program does not build"
launch 2 -n 1 ./program
[[ ${BANNER:-1} == 0 ]] && must_be_right "result 42"
must_be_right "banner 1" "result 42"
