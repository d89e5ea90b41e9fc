// Makes a directory of input, and lists it before and after the wait. With an argument, in $TMPDIR.
#include <dirent.h>

#include "../job.h"

enum { files = 300 };

static int list(char names[][64]) {
  int count = 0;
  DIR* directory = opendir("input");
  for (struct dirent* entry; (entry = readdir(directory));) strcpy(names[count++], entry->d_name);
  closedir(directory);
  return count;
}

int main(int count_of_words, char**) {
  static char before[files + 2][64], after[files + 2][64];
  char name[64];
  begin();
  const char* top = count_of_words > 1 ? getenv("TMPDIR") : "disk";
  int start = open(".", O_PATH);
  if (chdir(top) != 0) return 1;
  mkdir("input", 0755);
  for (int i = 0; i < files; i++) {
    snprintf(name, sizeof name, "input/%s.%d.nc", i % 3 ? "sst" : "sea_surface_height", i);
    close(creat("input/partial", 0644));
    rename("input/partial", name);
  }
  int count = list(before), others = 0;
  if (fchdir(start) != 0) return 1;
  ready();
  idle();
  if (chdir(top) != 0) return 1;
  list(after);
  for (int i = 0; i < count; i++) others += strcmp(before[i], after[i]) != 0;
  printf("rank %d has %d names in another place\n", rank, others);
  return MPI_Finalize();
}
