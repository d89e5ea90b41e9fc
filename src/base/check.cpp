#include "base/check.h"

#include <cstdlib>

#include "base/log.h"

namespace ferry {

void check_failed(const char* condition, const char* file, int line) {
  say_and_log(LogLevel::critical,
              fmt::format("internal error at {}:{}: expected {}", file, line, condition));
  std::abort();
}

}  // namespace ferry
