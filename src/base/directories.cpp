#include "base/directories.h"

#include <sys/stat.h>
#include <unistd.h>

namespace ferry {

Result<> make_private_directories(const std::filesystem::path& path) {
  std::filesystem::path partial;
  for (const auto& part : path) {
    partial /= part;
    if (mkdir(partial.c_str(), S_IRWXU) == 0) continue;
    auto failure = fail_errno("cannot make the directory {}", partial.string());
    if (access(partial.c_str(), F_OK) != 0) return failure;
  }
  return {};
}

}  // namespace ferry
