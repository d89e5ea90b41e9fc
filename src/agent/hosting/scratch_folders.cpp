#include "agent/hosting/scratch_folders.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>

#include "agent/contact.h"
#include "base/fd.h"
#include "base/random.h"
#include "image/files/file.h"

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view name_prefix = "ferry-rank-";

std::string temporary_folder() {
  const char* chosen = std::getenv("TMPDIR");
  return chosen != nullptr && *chosen == '/' && access(chosen, W_OK) == 0 ? chosen : "/tmp";
}

void remove_if_orphaned(const fs::path& path) {
  const Result<Fd> folder = open_file(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  struct stat status{};
  if (!folder || fstat(folder->get(), &status) != 0 || status.st_uid != geteuid()) return;
  if (std::error_code ignored; flock(folder->get(), LOCK_EX | LOCK_NB) == 0)
    fs::remove_all(path, ignored);
}

}  // namespace

// The random part tells a rank's visits to one machine apart.
std::string name_scratch_folder(JobId job, Rank rank) {
  return fmt::format("{}/{}{}-{}-{:08x}", temporary_folder(), name_prefix, format_job_id(job), rank,
                     random_number() >> 32);
}

void remove_orphaned_scratch_folders() {
  const std::string parent = temporary_folder();
  if (image::is_networked(parent)) return;  // other machines' locks may not show
  std::error_code error;
  fs::directory_iterator entry(parent, error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    if (entry->path().filename().native().starts_with(name_prefix)) remove_if_orphaned(*entry);
  }
}

}  // namespace ferry::agent
