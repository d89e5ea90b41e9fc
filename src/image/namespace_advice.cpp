#include "image/namespace_advice.h"

#include <array>
#include <cstring>
#include <filesystem>

#include "base/fd.h"
#include "base/installation.h"

namespace ferry::image {
namespace {

struct Obstacle {
  std::string_view setting, value, fix_value;
  bool is_for_user_namespaces = false;
};

constexpr std::array<Obstacle, 5> obstacles{{{"user/max_user_namespaces", "0", "10000", true},
                                             {"user/max_pid_namespaces", "0", "10000"},
                                             {"user/max_mnt_namespaces", "0", "10000"},
                                             {"user/max_time_namespaces", "0", "10000"},
                                             {"kernel/unprivileged_userns_clone", "0", "1", true}}};

constexpr std::string_view other_remedy =
    "root can also leave user namespaces off, and install ferry-privileged-keeper as "
    "docs/reference/privileged-keeper.md says";

std::string apparmor_advice() {
  const std::filesystem::path keeper = installed_file("ferry-keeper");
  const auto profile = keeper.parent_path() / "../../share/ferry/ferry-keeper.apparmor";
  return fmt::format(
      "AppArmor restricts user namespaces: ask root to load the profile {}, which must name {}",
      profile.lexically_normal().native(), keeper.native());
}

}  // namespace

std::string namespace_advice(const Error& denial, std::string_view settings_root) {
  const auto value_of = [&](std::string_view name) {
    const std::string text = read_file(fmt::format("{}/{}", settings_root, name)).value_or("");
    return text.substr(0, text.find('\n'));
  };
  const std::string release = value_of("kernel/osrelease");
  if (!release.empty() && strverscmp(release.c_str(), "5.13") < 0)
    return fmt::format("moves need Linux 5.13 or later, and this node runs {}", release);
  if (denial.error_number == ENOSYS)
    return "moves need the system call clone3: allow it in the container's seccomp profile";
  for (const auto& [setting, value, fix_value, is_for_user_namespaces] : obstacles) {
    if (value_of(setting) == value)
      return fmt::format("ask root to run: sysctl {}={}{}", setting, fix_value,
                         is_for_user_namespaces ? fmt::format("; {}", other_remedy) : "");
  }
  if (value_of("kernel/apparmor_restrict_unprivileged_userns") == "1") return apparmor_advice();
  return fmt::format("in a container, allow namespaces and leave /proc unmasked; {}", other_remedy);
}

}  // namespace ferry::image
