// All that is in FERRY_SCRATCH comes along, whether it is open or not, and what was removed stays
// away.
#include "state.h"

int main(void) {
  begin();
  struct stat before, after;
  CHECK(chdir(getenv("FERRY_SCRATCH")) == 0);
  CHECK(mkdir("deep", 0750) == 0 && mkdir("deep/empty", 0700) == 0);
  close(create_file("deep/closed", "closed"));
  close(create_file("doomed", ""));
  CHECK(symlink("deep/closed", "link") == 0 && link("deep/closed", "twin") == 0);
  CHECK(chmod("twin", 0440) == 0 && stat("twin", &before) == 0);
  CHECK(link("link", "second link") == 0);
  const int opened = create_file("opened", "one");
  be_moved();

  CHECK(writes(opened, " two") && unlink("doomed") == 0);
  be_moved();

  CHECK(file_holds("opened", "one two") && file_holds("link", "closed"));
  CHECK(access("doomed", F_OK) != 0 && rmdir("deep/empty") == 0);
  CHECK(stat("deep/closed", &after) == 0 && after.st_mode == before.st_mode);
  CHECK(after.st_mtim.tv_nsec == before.st_mtim.tv_nsec && after.st_nlink == 2);
  CHECK(lstat("second link", &after) == 0 && S_ISLNK(after.st_mode) && after.st_nlink == 2);
  CHECK(chdir("/") == 0 && chdir(getenv("FERRY_SCRATCH")) == 0 && file_holds("opened", "one two"));
  return pass();
}
