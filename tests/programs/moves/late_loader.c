// late_loader [STOP_FILE]: once the file appears, loads parts of the C library in each way that
// there is, and prints their build ids. Then a forked child and a new program do the same.
#include <dlfcn.h>
#include <iconv.h>
#include <link.h>
#include <mpi.h>
#include <nss.h>
#include <pthread.h>
#include <pwd.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static void require(int holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "%s has failed\n", what);
  exit(1);
}

static int print_notes(struct dl_phdr_info* file, size_t size, void* who) {
  (void)size;
  printf("%s %s ", (const char*)who, basename(file->dlpi_name));
  for (int i = 0; i < file->dlpi_phnum; i++) {
    const Elf64_Phdr* segment = &file->dlpi_phdr[i];
    const unsigned char* bytes = (const unsigned char*)(file->dlpi_addr + segment->p_vaddr);
    for (size_t at = 0; segment->p_type == PT_NOTE && at < segment->p_filesz; at++)
      printf("%02x", bytes[at]);
  }
  printf("\n");
  return 0;
}

static void* end_thread(void* result) {
  pthread_exit(result);
}

static void load(char* who) {
  require(iconv_open("UTF-16", "EUC-JP") != (iconv_t)-1, "iconv_open");
  __nss_configure_lookup("passwd", "compat");
  require(getpwuid(0) != NULL, "getpwuid");
  require(dlopen("libmvec.so.1", RTLD_NOW) != NULL, "dlopen by name");
  require(dlopen("/usr/lib/x86_64-linux-gnu/libnss_hesiod.so.2", RTLD_NOW) != NULL,
          "dlopen by path");
  pthread_t thread;
  require(pthread_create(&thread, NULL, end_thread, NULL) == 0 && pthread_join(thread, NULL) == 0,
          "pthread_exit");
  dl_iterate_phdr(print_notes, who);
  fflush(stdout);
}

int main(int argc, char** argv) {
  if (argc == 1) return load("executed"), 0;
  MPI_Init(&argc, &argv);
  for (int stops = 0, has_loaded = 0; !stops; usleep(10000)) {
    if (!has_loaded && access("load", F_OK) == 0) {
      has_loaded = iconv_open("UTF-8", "KOI8-R") != (iconv_t)-1;
      printf("rank has loaded %d\n", has_loaded);
      fflush(stdout);
    }
    stops = access(argv[1], F_OK) == 0;
    MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  if (fork() == 0) load("forked"), _exit(0);
  int status = 0;
  require(wait(&status) > 0 && status == 0, "the child");
  load("rank");
  require(system(argv[0]) == 0, "the new program");
  return MPI_Finalize();
}
