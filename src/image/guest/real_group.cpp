#include "image/guest/real_group.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <cstdlib>
#include <string_view>

#include "image/guest/descriptors_of_file.h"
#include "image/keeper/call_filter.h"

namespace ferry::image {
namespace {

const char* find_keeper() {
  Dl_info library{};
  if (dladdr(reinterpret_cast<void*>(&find_keeper), &library) == 0) return nullptr;
  static std::array<char, PATH_MAX> path{};
  const std::string_view own = library.dli_fname;
  fmt::format_to_n(path.data(), path.size() - 1, "{}ferry-keeper",
                   own.substr(0, own.rfind('/') + 1));
  return path.data();
}
const char* const keeper_path = find_keeper();

[[gnu::constructor]] void restore_real_group() {
  const char* const group = std::getenv(keeper::real_group_variable);
  if (group == nullptr) return;
  if (setresgid(std::strtoul(group, nullptr, 10), -1, -1) != 0) std::abort();
  unsetenv(keeper::real_group_variable);
}

}  // namespace

bool needs_keeper_first(const char* path, const struct stat& status) {
  bool needs = keeper::changes_roots_group(path, status);
  with_descriptor_of(path, id_of(status),
                     [&](int file) { needs |= keeper::call_filter_for(file).has_value(); });
  return needs;
}

const char* keeper_beside_library() {
  return keeper_path != nullptr && syscall(SYS_access, keeper_path, X_OK) == 0 ? keeper_path
                                                                               : nullptr;
}

}  // namespace ferry::image
