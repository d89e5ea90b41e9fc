#include "image/local/loans.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>

#include "image/files/file.h"
#include "image/local/guarded.h"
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
Result<std::map<std::string, std::string>> read_links(const Fd& loans, const char* ending) {
  std::map<std::string, std::string> places;
  for (std::filesystem::path link : FERRY_TRY(list_directory(path_to(loans.get())))) {
    if (link.extension() != ending) continue;
    const std::string real = FERRY_TRY(read_link(link));
    places[real] = link.replace_extension();
  }
  return places;
}

// The rename of a directory needs the right to write it.
int rename_lent(const char* from, int directory, const char* to) {
  const auto rename = [&] { return renameat2(AT_FDCWD, from, directory, to, RENAME_NOREPLACE); };
  const Fd lent(open(from, O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  if (fstat(lent.get(), &status) != 0 || !S_ISDIR(status.st_mode) ||
      (status.st_mode & S_IWUSR) != 0 || chmod(from, status.st_mode | S_IWUSR) != 0)
    return rename();
  const int result = rename();
  const int error = errno;
  chmod(path_to(lent.get()).c_str(), status.st_mode);
  errno = error;
  return result;
}

// A newer file keeps the name, and a directory that somebody else has removed stays removed.
Result<> give_name_back(const std::string& place, const std::string& real) {
  const std::string receipt = place + ".back";
  if (status_at(AT_FDCWD, receipt)) return {};
  const auto give = [&](int directory, const char* name) {
    if (linkat(AT_FDCWD, place.c_str(), directory, name, 0) == 0) return 0;
    return rename_lent(place.c_str(), directory, name);
  };
  if (!call_guarded(real, give) && errno != EEXIST && errno != ENOENT && errno != ENOTDIR)
    return fail_errno("cannot give {} its name back", real);
  mknod(receipt.c_str(), S_IFREG, 0);
  return {};
}

}  // namespace

Result<> give_back(const StoredRoot& root) {
  const Result<Fd> loans = open_guarded(root.file(loans_directory), O_PATH | O_DIRECTORY);
  if (!loans && (has_vanished(errno) || errno == EACCES)) return {};
  if (!loans) return tl::unexpected(loans.error());
  for (const auto& [real, place] : FERRY_TRY(read_links(*loans, loan_ending)))
    FERRY_TRY(give_name_back(place, real));
  for (const auto& [annex, place] : FERRY_TRY(read_links(*loans, annex_ending))) {
    const std::optional<Status> status = status_at(AT_FDCWD, annex);
    if (status && status->owner == geteuid()) FERRY_TRY(remove_stored_root({annex}));
  }
  return {};
}

}  // namespace ferry::image::local
