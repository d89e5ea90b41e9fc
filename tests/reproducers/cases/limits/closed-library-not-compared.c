#include <dlfcn.h>

#include "disks.h"

static int ask(void) {
  void* library = dlopen("libphysics.so", RTLD_NOW);
  if (!library) return -1;
  const int year = ((int (*)(void))dlsym(library, "year"))();
  dlclose(library);
  return year;
}

int main(void) {
  begin();
  const int before = ask();
  wait_for_the_drain();
  printf("rank %d got %d and %d\n", rank, before, ask());
  return MPI_Finalize();
}
