// Loads a library by its bare name, before and after the move: itself, or in a helper (argument
// `helper`).
#include <dlfcn.h>

#include "../job.h"

static int ask(int closes) {
  void* library = dlopen("libphysics.so", RTLD_NOW);
  if (!library) return -1;
  int value = ((int (*)(void))dlsym(library, "constant"))();
  if (closes) dlclose(library);
  return value;
}
static int constant(int in_helper) {
  return in_helper ? WEXITSTATUS(system("./program once")) : ask(1);
}

int main(int argc, char** argv) {
  if (argc > 1 && !strcmp(argv[1], "once")) return ask(0);
  begin();
  int before = constant(argc > 1);
  ready();
  idle();
  printf("rank %d: %d, then %d\n", rank, before, constant(argc > 1));
  MPI_Finalize();
}
