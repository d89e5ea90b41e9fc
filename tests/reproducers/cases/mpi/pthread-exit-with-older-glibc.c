// Hides glibc's count of threads, as versions before 2.34 do. A thread outlasts main.
#include <dlfcn.h>
#include <pthread.h>

#include "job.h"

// The tail call keeps the meaning of RTLD_NEXT.
void* dlvsym(void* handle, const char* name, const char* version) {
  if (strcmp(name, "__nptl_nthreads") == 0) return NULL;
  return ((__typeof__(dlvsym)*)dlsym(RTLD_NEXT, "dlvsym"))(handle, name, version);
}

static void* outlast(void* main_thread) {
  pthread_join((pthread_t)main_thread, NULL);
  usleep(300000);
  printf("rank %d is done\n", rank);
  return NULL;
}

int main(void) {
  pthread_t thread;
  begin();
  MPI_Finalize();
  pthread_create(&thread, NULL, outlast, (void*)pthread_self());
  pthread_exit(NULL);
}
