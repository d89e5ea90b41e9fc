// mapped-scratch KIND MIB: the rank maps a file of that size, closes it and removes it.
//   slice     it reads only the last 8 MiB, by a private mapping
//   reserved  it reserves the file's blocks, and uses them only after the drain
//   locked    it fills the mapping and locks it
#include <sys/mman.h>

#include "../job.h"

int main(int argc, char** argv) {
  const char* kind = argv[1];
  const size_t size = atol(argv[2]) << 20;
  const size_t mapped = strcmp(kind, "slice") == 0 ? 8 << 20 : size;
  const int flags = mapped == size ? MAP_SHARED : MAP_PRIVATE;
  begin();
  char name[] = "disk/array.XXXXXX";
  const int file = mkstemp(name);
  if (ftruncate(file, size) != 0 || pwrite(file, "\7", 1, size - mapped) != 1) exit(3);
  if (strcmp(kind, "reserved") == 0 && posix_fallocate(file, 0, size) != 0) exit(3);
  char* array = mmap(NULL, mapped, PROT_READ | PROT_WRITE, flags, file, size - mapped);
  if (array == MAP_FAILED || close(file) != 0 || unlink(name) != 0) exit(3);
  if (strcmp(kind, "locked") == 0 && mlock(memset(array, 7, mapped), mapped) != 0) exit(3);
  ready();
  idle();
  if (strcmp(kind, "reserved") == 0) memset(array + 1, 1, mapped - 1);
  printf("the array begins with %d\n", array[0]);
  return MPI_Finalize();
}
