// Private mappings of files that are gone keep their contents: through being discarded, and while
// they are inaccessible, even if they reach past the end of the file. And they stay private.
#include "state.h"

enum { bytes = 8 * page };

static char* map_lost_file(size_t size, int seed) {
  char contents[bytes];
  fill(contents, bytes, seed);
  const int descriptor = create_file("lost", "");
  CHECK(write(descriptor, contents, bytes) == bytes);
  char* memory = map(size, MAP_PRIVATE, descriptor);
  CHECK(close(descriptor) == 0 && unlink("lost") == 0);
  return memory;
}

int main(void) {
  begin();
  char* discarded = map_lost_file(bytes, 1);
  char* hidden = map_lost_file(3 * bytes, 2);
  CHECK(mprotect(hidden, 3 * bytes, PROT_NONE) == 0);
  be_moved();

  CHECK(mprotect(hidden, bytes, PROT_READ) == 0 && is_filled(hidden, bytes, 2));
  CHECK(mprotect(hidden + bytes, page, PROT_READ) == 0);
  CHECK(access(hidden + bytes, F_OK) != 0 && errno == EFAULT);
  memset(discarded, 0, page);
  CHECK(madvise(discarded, bytes, MADV_DONTNEED) == 0 && is_filled(discarded, bytes, 1));
  return pass();
}
