// As stuck-stranger.c, but it also maps the rank's file, closes it, and stores there only at its
// end.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char** argv) {
  char* page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
  *page = 'x';
  int file = open("disk/result.1", O_RDWR);
  char* result = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  dprintf(creat("mapped", 0644), "%d\n", getpid());
  while (access("hung", F_OK) != 0) usleep(10000);
  mmap(page, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  *result = 'R';
  return close(creat("stored", 0644));
}
