// Has a CPUID with no room for a jump around it, and runs until the file "stop" appears.
#include <mpi.h>
#include <unistd.h>

__asm__(".pushsection .text; .cfi_startproc; cpuid; ret; .cfi_endproc; .popsection");

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  while (access("stop", F_OK) != 0) usleep(10000);
  return MPI_Finalize();
}
