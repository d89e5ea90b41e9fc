#include "image/local/loans.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>

#include "image/local/status.h"
#include "image/local/store.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

// Each file has a number in this directory of the store, and a symbolic link to its real path.
constexpr const char* loans_directory = "lent";
constexpr const char* loan_ending = ".path";
// Files of another mount are in an annex there, which is a store with only `loans_directory`.
constexpr const char* annex_ending = ".annex";

// The places in the store, by their real paths. So a directory comes before its entries.
Result<std::map<std::string, std::string>> read_links(const StoredRoot& root, const char* ending) {
  std::map<std::string, std::string> places;
  const std::string directory = root.file(loans_directory);
  if (!status_at(AT_FDCWD, directory) && (has_vanished(errno) || errno == EACCES)) return places;
  for (std::filesystem::path link : FERRY_TRY(list_directory(directory))) {
    if (link.extension() != ending) continue;
    const std::string real = FERRY_TRY(read_link(link));
    places[real] = link.replace_extension();
  }
  return places;
}

// The rename of a directory needs the right to write it.
int rename_lent(const char* from, const char* to) {
  const auto rename = [&] { return renameat2(AT_FDCWD, from, AT_FDCWD, to, RENAME_NOREPLACE); };
  struct stat status{};
  if (lstat(from, &status) != 0 || !S_ISDIR(status.st_mode) || (status.st_mode & S_IWUSR) != 0 ||
      chmod(from, status.st_mode | S_IWUSR) != 0)
    return rename();
  const int result = rename();
  const int error = errno;
  chmod(result == 0 ? to : from, status.st_mode);
  errno = error;
  return result;
}

// A newer file keeps the name, and a directory that somebody else has removed stays removed.
Result<> give_name_back(const std::string& place, const std::string& real) {
  const std::string receipt = place + ".back";
  if (status_at(AT_FDCWD, receipt)) return {};
  if (link(place.c_str(), real.c_str()) != 0 && rename_lent(place.c_str(), real.c_str()) != 0 &&
      errno != EEXIST && !has_vanished(errno))
    return fail_errno("cannot give {} its name {} back", place, real);
  mknod(receipt.c_str(), S_IFREG, 0);
  return {};
}

}  // namespace

Result<> give_back(const StoredRoot& root) {
  for (const auto& [real, place] : FERRY_TRY(read_links(root, loan_ending)))
    FERRY_TRY(give_name_back(place, real));
  for (const auto& [annex, place] : FERRY_TRY(read_links(root, annex_ending))) {
    const std::optional<Status> status = status_at(AT_FDCWD, annex);
    if (status && status->owner == geteuid()) FERRY_TRY(remove_stored_root({annex}));
  }
  return {};
}

}  // namespace ferry::image::local
