// Asks for the inode number of a staged file before the drain and after it. The argument says how.
#include <dirent.h>
#include <ftw.h>
#include <sys/syscall.h>

#include "disks.h"

// Of all entries together, from the listing alone.
static ino_t listed(const char* path) {
  ino_t sum = 0;
  DIR* directory = opendir(path);
  for (struct dirent* entry; (entry = readdir(directory)) != NULL;)
    if (entry->d_name[0] != '.') sum += entry->d_ino;
  closedir(directory);
  return sum;
}

static ino_t walked;

static int visit(const char* path, const struct stat* status, int kind) {
  if (kind == FTW_F) walked += status->st_ino;
  return 0;
}

static ino_t from_helper(void) {
  unsigned long inode = 0;
  FILE* helper = popen("stat -c %i disk/grid", "r");
  if (fscanf(helper, "%lu", &inode) != 1 || pclose(helper) != 0) abort();
  return inode;
}

static ino_t ask(const char* how) {
  struct stat status = {0};
  if (strcmp(how, "listing") == 0) return listed("disk");
  if (strcmp(how, "helper") == 0) return from_helper();
  if (strcmp(how, "walk") == 0) {
    walked = 0;
    ftw("disk", visit, 4);
    status.st_ino = walked;
  }
  if (strcmp(how, "raw") == 0) syscall(SYS_stat, "disk/grid", &status);
  if (how[0] == 'd') stat(how, &status);
  if (strcmp(how, "many") == 0) {
    for (int i = 1; i <= 100; i++) {
      char name[32];
      snprintf(name, sizeof name, "disk/%d", i);
      status.st_ino += listed(name);
    }
  }
  if (status.st_ino == 0) abort();
  return status.st_ino;
}

int main(int count, char** arguments) {
  begin();
  const ino_t before = ask(arguments[1]);
  wait_for_the_drain();
  puts(ask(arguments[1]) == before ? "the same" : "different");
  return MPI_Finalize();
}
