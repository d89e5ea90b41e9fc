#include "image/namespace_advice.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace ferry::image {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST(NamespaceAdvice, NamesTheProfileWhereAppArmorRestricts) {
  const std::string root = fmt::format("{}settings-{}", testing::TempDir(), getpid());
  std::filesystem::create_directories(root + "/kernel");
  std::ofstream(root + "/kernel/apparmor_restrict_unprivileged_userns") << "1\n";
  const std::string advice = namespace_advice({"denied", EPERM}, root);
  std::filesystem::remove_all(root);
  EXPECT_THAT(advice, HasSubstr("share/ferry/ferry-keeper.apparmor"));
  EXPECT_THAT(advice, Not(HasSubstr("sysctl")));
  EXPECT_THAT(namespace_advice({"denied", EPERM}, root), Not(HasSubstr("AppArmor")));
}

TEST(NamespaceAdvice, NamesAKernelThatIsTooOldAndNothingElse) {
  const std::string root = fmt::format("{}kernel-{}", testing::TempDir(), getpid());
  std::filesystem::create_directories(root + "/kernel");
  const auto advice_on = [&](const char* release) {
    std::ofstream(root + "/kernel/osrelease") << release << "\n";
    return namespace_advice({"denied", ENOSYS}, root);
  };
  for (const char* release : {"4.18.0-553.el8_10.x86_64", "5.4.0", "5.10.0-32-amd64"})
    EXPECT_THAT(advice_on(release), AllOf(HasSubstr(release), Not(HasSubstr("clone3"))));
  for (const char* release : {"5.13.0", "5.14.0-427.el9.x86_64", "6.1.0", "10.0"})
    EXPECT_THAT(advice_on(release), HasSubstr("clone3"));
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace ferry::image
