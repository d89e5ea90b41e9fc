# NO DRAIN: a correct program, built with -fsanitize=memory, works with files, a library and a child.
# Rule: it ends with 0, as under mpirun.
need clang-19
clang-19 -fsanitize=memory -o program -xc - <<<'#include <dirent.h>
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  struct stat status;
  int entries = 0;
  mkdir("results", 0777);
  FILE* file = fopen("results/new", "w");
  fputs("42\n", file);
  fclose(file);
  rename("results/new", "results/all");
  DIR* directory = opendir("results");
  for (struct dirent* entry; (entry = readdir(directory));) entries += entry->d_name[0] > 46;
  closedir(directory);
  if (stat("results/all", &status) || !dlopen("libz.so.1", RTLD_NOW) || system("true")) return 2;
  printf("%d file of %ld bytes\n", entries, status.st_size);
  fflush(stdout);
  unlink("results/all");
  execlp("true", "true", NULL);
  return 3;
}' || skip "needs the runtime of MemorySanitizer"
./program >/dev/null || skip "MemorySanitizer does not run on this kernel"
rmdir results
launch 1 -n 1 ./program
((JOB_STATUS == 0)) || fail "exit $JOB_STATUS: $(grep -m1 ninitiali "$ERR")"
must_be_right "1 file of 3 bytes"
