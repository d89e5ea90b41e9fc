#include "image/local/credentials.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>

#include "base/codec.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/status.h"

namespace ferry::image::local {
namespace {

// Below the home directory.
constexpr std::array credentials{".ssh",
                                 ".gnupg",
                                 ".aws",
                                 ".azure",
                                 ".config/gcloud",
                                 ".config/gh",
                                 ".config/rclone",
                                 ".oci",
                                 ".kube",
                                 ".docker",
                                 ".netrc",
                                 ".git-credentials",
                                 ".pgpass",
                                 ".my.cnf",
                                 ".s3cfg",
                                 ".boto",
                                 ".pypirc",
                                 ".npmrc",
                                 ".vault-token",
                                 ".globus",
                                 ".Xauthority",
                                 ".password-store",
                                 ".local/share/keyrings",
                                 ".cache/huggingface/token",
                                 ".ferry"};

// What comes before the path of one file.
constexpr std::array<std::string_view, 9> settings{
    "KRB5CCNAME=",      "KRB5CCNAME=FILE:", "KRB5CCNAME=DIR::",
    "X509_USER_PROXY=", "X509_USER_KEY=",   "XAUTHORITY=",
    "NETRC=",           "PGPASSFILE=",      "AWS_SHARED_CREDENTIALS_FILE="};

constexpr std::string_view ticket_directory_setting = "KRB5CCNAME=DIR:";

// A directory of tickets may be one that the job uses for its own files too.
bool holds_work(const std::string& path, const Scope& scope) {
  const std::array<std::string_view, 6> used{scope.working_directory,
                                             scope.temporary_directory,
                                             scope.home_directory,
                                             "/tmp",
                                             "/var/tmp",
                                             "/dev/shm"};
  const auto is_held = [&](std::string_view each) { return is_within(each, path); };
  return std::ranges::any_of(used, is_held) ||
         std::ranges::any_of(scope.other_directories, is_held);
}

}  // namespace

std::vector<std::string> credentials_of(const Scope& scope) {
  std::vector<std::string> paths = scope.named_credentials;
  std::erase_if(paths, [&](const std::string& path) { return holds_work(path, scope); });
  paths.push_back(fmt::format("/tmp/krb5cc_{}", geteuid()));
  paths.push_back(fmt::format("/tmp/x509up_u{}", geteuid()));
  for (const char* name : credentials) {
    if (!scope.home_directory.empty()) paths.push_back(joined(scope.home_directory, name));
    for (const std::string& home : scope.other_homes) paths.push_back(joined(home, name));
  }
  return paths;
}

std::vector<std::string> credentials_named_in(const std::vector<std::string>& environment,
                                              const std::string& working_directory) {
  std::vector<std::string> paths;
  const auto add = [&](const std::string& entry, std::string_view setting) {
    const std::string plain = entry.substr(0, entry.find_last_not_of('/') + 1);
    if (!plain.starts_with(setting) || plain.size() == setting.size()) return;
    const std::string value = plain.substr(setting.size());
    if (value.starts_with('/')) return paths.push_back(value);
    // A colon follows the type of a cache, as in KEYRING:persistent:1000.
    if (working_directory.empty() ||
        (setting.starts_with("KRB5CCNAME") && value.find(':') != std::string::npos))
      return;
    const auto path = std::filesystem::path(working_directory) / value / "";
    paths.push_back(path.lexically_normal().parent_path());
  };
  for (const std::string& entry : environment) {
    add(entry, ticket_directory_setting);
    for (const std::string_view setting : settings) add(entry, setting);
  }
  return paths;
}

bool is_ticket_name(std::string_view name) {
  if (!name.starts_with("krb5cc_") && !name.starts_with("x509up_u")) return false;
  const std::string cache = fmt::format("krb5cc_{}", geteuid());
  return name == cache || name.starts_with(cache + '_') ||
         name == fmt::format("x509up_u{}", geteuid());
}

std::vector<std::string> read_first_credentials(const StoredRoot& root) {
  using Paths = std::vector<std::string>;
  return decode<Paths>(as_bytes(read_guarded(root.file("secrets")).value_or(""))).value_or(Paths());
}

// It needs no sync: without it, both versions are kept at home.
Result<> write_first_credentials(const StoredRoot& root, const std::vector<std::string>& paths) {
  if (paths.empty()) return {};
  const Fd file = FERRY_TRY(open_guarded(root.file("secrets"), O_WRONLY | O_CREAT | O_EXCL));
  return write_all(file.get(), encode(paths));
}

void leave_credentials(const StoredRoot& root) {
  if (root.record.root.empty()) return;  // it was never finished
  for (const std::string& path : read_first_credentials(root)) {
    const Fd top = open_guarded(root.tree(), O_PATH | O_DIRECTORY).value_or(Fd());
    const Fd directory = open_below(top.get(), directory_of(relative_to(path, root.record.root)),
                                    O_PATH | O_DIRECTORY);
    if (!status_at(directory.get(), last_name_of(path))) continue;
    const std::string name = last_name_of(path);
    if (const Result<GuardedDirectory> home = reach_guarded(directory_of(path), S_IRWXU))
      renameat2(directory.get(), name.c_str(), home->place.get(), name.c_str(), RENAME_NOREPLACE);
  }
}

}  // namespace ferry::image::local
