// Libraries can be loaded, used and unloaded between moves.
#include <dlfcn.h>

#include "state.h"

static void* load(const char* library, const char* symbol) {
  void* handle = dlopen(library, RTLD_LAZY);
  CHECK(handle && dlsym(handle, symbol));
  return handle;
}

int main(void) {
  begin();
  void* early = load("libresolv.so.2", "ns_get16");
  be_moved();

  unsigned (*get16)(const char*) = dlsym(early, "ns_get16");
  CHECK(get16("\1\2") == 0x102 && dlclose(early) == 0);
  void* late = load("libgomp.so.1", "omp_get_max_threads");
  ((void (*)(int))dlsym(late, "omp_set_num_threads"))(7);
  be_moved();

  CHECK(((int (*)(void))dlsym(late, "omp_get_max_threads"))() == 7);
  return pass();
}
