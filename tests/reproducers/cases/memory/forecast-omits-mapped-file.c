// forecast-omits-mapped-file MIB: the rank has an array of noise in a removed file.
#include <sys/mman.h>

#include "../job.h"

int main(int argc, char** argv) {
  const size_t size = atol(argv[1]) << 20;
  begin();
  char name[] = "array.XXXXXX";
  const int file = mkstemp(name);
  if (ftruncate(file, size) != 0) exit(3);
  void* array = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (array == MAP_FAILED || close(file) != 0 || unlink(name) != 0) exit(3);
  for (size_t at = 0; at < size; at += 1 << 20) memcpy(array + at, rewrite(1), 1 << 20);
  ready();
  idle();
  puts("done");
  return MPI_Finalize();
}
