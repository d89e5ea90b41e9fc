// take MIB NAPS: takes that much memory, sleeps so many times for 1 ms, and is killed.
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char** words) {
  const size_t bytes = atol(words[1]) << 20;
  mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  for (int nap = atoi(words[2]); nap > 0; nap--) usleep(1000);
  return raise(SIGKILL);
}
