// Replaces a written mapping of the file while its server hangs. The kernel waits for the server
// with the process's mappings locked, so nobody can read them.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char** argv) {
  char* page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
  *page = 'x';
  dprintf(creat("mapped", 0644), "%d\n", getpid());
  while (access("hung", F_OK) != 0) usleep(10000);
  return mmap(page, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != page;
}
