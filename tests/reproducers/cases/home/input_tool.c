// `remove FILE` unlinks it with no descriptor to spare. `count DIRECTORY` counts the files in it.
#include <ftw.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>

static int files;

static int count(const char*, const struct stat*, int kind, struct FTW*) {
  files += kind == FTW_F;
  return 0;
}

int main(int, char** words) {
  if (words[1][0] == 'c') {
    nftw(words[2], count, 9, FTW_PHYS);
    printf("%d files\n", files);
    return 0;
  }
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0});
  if (unlink(words[2]) != 0) perror(words[2]);
}
