#include "base/random.h"

#include <sys/random.h>
#include <unistd.h>

#include <cerrno>

#include "base/check.h"

namespace ferry {

void fill_random(MutableByteView bytes) {
  const ssize_t count = TEMP_FAILURE_RETRY(getrandom(bytes.data(), bytes.size(), 0));
  FERRY_CHECK(count == static_cast<ssize_t>(bytes.size()));
}

std::uint64_t random_number() {
  std::uint64_t number = 0;
  fill_random(std::as_writable_bytes(std::span(&number, 1)));
  return number;
}

}  // namespace ferry
