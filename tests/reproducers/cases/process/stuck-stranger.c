// Replaces a written mapping of the file while its server hangs. The kernel waits for the server
// with the process's mappings locked, so nobody can read them.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char** argv) {
  char* page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
  *page = 'x';
  if (getenv("ALSO_MAPPED")) {
    int file = open(getenv("ALSO_MAPPED"), O_RDWR);
    volatile char* other = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (*other == 0 || close(file) != 0) return 1;
  }
  dprintf(creat("mapped", 0644), "%d\n", getpid());
  while (access("hung", F_OK) != 0) usleep(10000);
  return mmap(page, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != page;
}
