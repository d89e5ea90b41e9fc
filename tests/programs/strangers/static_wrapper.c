// Like `env -i`, but linked statically, so that nothing can be preloaded into it.
#include <unistd.h>

int main(int argc, char** argv) {
  char* const nothing[] = {NULL};
  return argc > 1 ? execve(argv[1], argv + 1, nothing) : 2;
}
