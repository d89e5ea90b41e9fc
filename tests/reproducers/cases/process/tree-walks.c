// Prints all that the C library's ways to list and walk tell about the trees at those paths.
#include <dirent.h>
#include <errno.h>
#include <fts.h>
#include <ftw.h>
#include <glob.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int action;

static int visit(const char* path, const struct stat* status, int kind, struct FTW* place) {
  char here[4096];
  printf("%s %d %d %d %o in %s\n", path, kind, place->base, place->level,
         kind == FTW_NS ? 0 : status->st_mode, getcwd(here, sizeof here));
  return strcmp(path + place->base, "7") == 0 ? action : 0;
}

static int visit_plainly(const char* path, const struct stat* status, int kind) {
  return printf("%s %d\n", path, kind) < 0;
}

static int is_short(const struct dirent* entry) {
  return strlen(entry->d_name) == 1 && entry->d_name[0] != '.';
}

static void tell(const char* call, int result) {
  char here[4096];
  const int error = result < 0 ? errno : 0;
  printf("%s gives %d, error %d, in %s\n", call, result, error, getcwd(here, sizeof here));
}

static void list(char* root) {
  for (int flags = 0; flags <= 2 * FTW_ACTIONRETVAL; flags++) {
    for (action = 0; action <= FTW_SKIP_SIBLINGS; action++)
      tell("nftw", nftw(root, visit, (flags & (FTW_PHYS | FTW_CHDIR)) == FTW_PHYS ? 2 : 20, flags));
  }
  tell("ftw", ftw(root, visit_plainly, 1));
  for (int sorts = 0; sorts < 2; sorts++) {
    struct dirent** entries;
    const int count = scandir(root, &entries, sorts ? NULL : is_short, sorts ? alphasort : NULL);
    tell("scandir", count);
    for (int i = 0; i < count; i++) puts(entries[i]->d_name);
  }
  char pattern[4096];
  glob_t found = {0};
  snprintf(pattern, sizeof pattern, "./%s/*/*", *root ? root : "none");
  tell("glob", glob(pattern, GLOB_NOSORT | GLOB_MARK, NULL, &found));
  for (size_t i = 0; i < found.gl_pathc; i++) puts(found.gl_pathv[i]);
}

int main(int count, char** roots) {
  if (seteuid(4321) != 0) return 1;  // root could read every directory
  for (int i = 1; i < count; i++) list(roots[i]);
  list("");
  FTS* walk = fts_open(roots + 1, FTS_PHYSICAL | FTS_NOCHDIR, NULL);
  for (FTSENT* entry; (entry = fts_read(walk));) printf("fts %s\n", entry->fts_path);
  return fts_close(walk);
}
