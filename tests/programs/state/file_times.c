// A file that travels keeps its times of change and birth, until the program changes it.
#include "state.h"

static struct statx status_of(const char* path) {
  struct statx status;
  CHECK(statx(AT_FDCWD, path, 0, STATX_CTIME | STATX_BTIME, &status) == 0);
  return status;
}

static bool is_same(struct statx_timestamp first, struct statx_timestamp second) {
  return first.tv_sec == second.tv_sec && first.tv_nsec == second.tv_nsec;
}

int main(void) {
  begin();
  char scratch[4096];
  snprintf(scratch, sizeof scratch, "%s/times", getenv("TMPDIR"));
  const char* paths[] = {"times", scratch};
  struct statx first[2];
  for (int i = 0; i < 2; i++) {
    const int file = creat(paths[i], 0600);
    CHECK(write(file, "old", 3) == 3 && close(file) == 0);
    first[i] = status_of(paths[i]);
  }
  usleep(20000);
  for (int move = 0; move < 2; move++) {
    be_moved();
    for (int i = 0; i < 2; i++) {
      const struct statx now = status_of(paths[i]);
      CHECK(is_same(now.stx_ctime, first[i].stx_ctime));
      CHECK(!(now.stx_mask & first[i].stx_mask & STATX_BTIME) ||
            is_same(now.stx_btime, first[i].stx_btime));
    }
  }
  for (int i = 0; i < 2; i++) {
    CHECK(truncate(paths[i], 1) == 0 &&
          !is_same(status_of(paths[i]).stx_ctime, first[i].stx_ctime));
    CHECK(unlink(paths[i]) == 0);
  }
  return pass();
}
