// Maps the file, reads it through /proc while its server hangs, and asks for a mapping meanwhile.
// From then on, nobody can read this process's mappings.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static void* map_for_ever(void* unused) {
  for (;; usleep(10000))
    munmap(mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4096);
  return unused;
}

int main(int argc, char** argv) {
  char* page = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, open(argv[1], O_RDONLY), 0);
  const int memory = open("/proc/self/mem", O_RDONLY);
  pthread_t thread;
  pthread_create(&thread, NULL, map_for_ever, NULL);
  close(creat("mapped", 0644));
  while (access("hung", F_OK) != 0) usleep(10000);
  char byte;
  if (pread(memory, &byte, 1, (off_t)page) != 1) return 1;
  pause();
}
