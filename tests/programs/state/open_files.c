// Descriptors keep their numbers, flags and offsets. Duplicates share an offset; others do not.
#include "state.h"

int main(void) {
  begin();
  const int writer = create_file("digits", "0123456789");
  const int reader = open("digits", O_RDONLY | O_CLOEXEC);
  const int duplicate = dup2(reader, 700);
  const int separate = open("digits", O_RDONLY | O_NONBLOCK);
  const int appender = open("digits", O_WRONLY | O_APPEND);
  const int handle = open("digits", O_PATH);
  const int first_free = dup(writer);
  CHECK(reads(reader, "01") && reads(separate, "01") && close(first_free) == 0);
  be_moved();

  CHECK(reads(duplicate, "23") && reads(reader, "45") && reads(separate, "23"));
  CHECK(writes(writer, "a") && writes(appender, "b"));
  be_moved();

  CHECK(reads(reader, "6789ab") && file_holds("digits", "0123456789ab"));
  CHECK(fcntl(reader, F_GETFD) == FD_CLOEXEC && fcntl(duplicate, F_GETFD) == 0);
  CHECK((fcntl(separate, F_GETFL) & O_NONBLOCK) && !(fcntl(reader, F_GETFL) & O_NONBLOCK));
  CHECK(!writes(reader, "x") && (fcntl(handle, F_GETFL) & O_PATH));
  return pass();
}
