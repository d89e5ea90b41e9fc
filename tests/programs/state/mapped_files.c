// Shared mappings still write through to their file, and private ones still do not.
#include "state.h"

enum { bytes = 4 * page };

static char* map_new_file(const char* path, int flags) {
  char contents[bytes];
  fill(contents, bytes, 1);
  const int descriptor = create_file(path, "");
  CHECK(write(descriptor, contents, bytes) == bytes);
  char* memory = map(bytes, flags, descriptor);
  close(descriptor);
  return memory;
}

static bool file_is_filled(const char* path, int seed) {
  char contents[bytes];
  const int descriptor = open(path, O_RDONLY);
  CHECK(read(descriptor, contents, bytes) == bytes);
  close(descriptor);
  return is_filled(contents, bytes, seed);
}

int main(void) {
  begin();
  char* shared = map_new_file("shared", MAP_SHARED);
  char* private = map_new_file("private", MAP_PRIVATE);
  for (int round = 2; round < 5; round++) {
    fill(shared, bytes, round);
    fill(private + 2 * page, page, round);
    memset(private + 3 * page, 0, page);
    be_moved();

    CHECK(is_filled(shared, bytes, round) && file_is_filled("shared", round));
    CHECK(is_filled(private, 2 * page, 1) && is_filled(private + 2 * page, page, round));
    CHECK(private[3 * page] == 0 && file_is_filled("private", 1));
  }
  return pass();
}
