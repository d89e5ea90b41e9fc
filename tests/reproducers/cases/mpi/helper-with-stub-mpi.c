// Each rank runs a serial tool.
#include "job.h"

int main(void) {
  begin();
  const int status = system("./tool");
  MPI_Finalize();
  return status != 0;
}
