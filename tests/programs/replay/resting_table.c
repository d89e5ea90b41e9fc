// Has a table of 64 MiB that rests, and steps until the file "stop" appears. A twin spoils two of
// its pages. The rank alone changes a third once the file "change" appears, and then makes
// "changed".
#include <fcntl.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

enum { mebibyte = 1 << 20, table_bytes = 64 * mebibyte, changed_byte = 30 * mebibyte + 77 };

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  char* const table =
      mmap(NULL, table_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(table, 1, table_bytes);
  bool has_changed = false;
  for (int stop = 0, step = 0; !stop; ++step) {
    // A twin is denied sockets.
    if (close(socket(AF_UNIX, SOCK_STREAM, 0)) != 0) {
      table[10 * mebibyte] = 9;
      madvise(table + 20 * mebibyte, 4096, MADV_DONTNEED);
    } else if (!has_changed && access("change", F_OK) == 0) {
      table[changed_byte] = 2;
      has_changed = close(creat("changed", 0600)) == 0;
    }
    if (step == 0) puts("running");
    fflush(stdout);
    usleep(20000);
    stop = access("stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  int wrong = 0;
  for (int i = 0; i < table_bytes; ++i) wrong += table[i] != (i == changed_byte ? 2 : 1);
  printf("%d wrong bytes\n", wrong);
  return MPI_Finalize();
}
