#include "image/files/staged_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "base/log.h"
#include "base/random.h"
#include "image/files/shared_registry.h"
#include "image/files/sync.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr std::string_view staging_prefix = ".ferry-arriving-";

SharedRegistry<StagedFile> complete_files;

std::string prefix_of_this_boot() {
  return fmt::format("{}{:.8}-", staging_prefix, boot_id());
}

// A host in another pid namespace may be mistaken for dead. That only aborts its move.
bool is_orphaned(std::string_view name) {
  if (!name.starts_with(staging_prefix)) return false;
  const std::string prefix = prefix_of_this_boot();
  if (!name.starts_with(prefix)) return true;
  const auto host = static_cast<int>(leading_number(name.substr(prefix.size())));
  return host > 0 && kill(host, 0) != 0 && errno == ESRCH;
}

// Another arrival may have given the directory its final mode, and may do so again at any time.
// Only whoever has found the directory read-only makes it so again.
Result<> put_in_place(int directory, const std::string& hidden_name, const std::string& path) {
  constexpr int attempts_max = 100;
  int error_number = EACCES;
  for (int attempt = 0; attempt < attempts_max && error_number == EACCES; ++attempt) {
    struct stat status{};
    const bool is_opened = attempt > 0 && fstat(directory, &status) == 0 &&
                           (status.st_mode & S_IWUSR) == 0 &&
                           chmod(path_to(directory).c_str(), status.st_mode | S_IRWXU) == 0;
    error_number =
        rename_without_replacing(directory, hidden_name, base_name(path)) == 0 ? 0 : errno;
    if (is_opened && chmod(path_to(directory).c_str(), status.st_mode) != 0)
      log_warning("cannot make {} read-only again", parent_of(path));
  }
  if (error_number == 0) return {};
  errno = error_number;
  return fail_errno("cannot put {} in place", path);
}

}  // namespace

std::string staging_name() {
  return fmt::format("{}{}-{:016x}", prefix_of_this_boot(), getpid(), random_number());
}

void remove_orphaned_staged_files(const Directory& directory) {
  if (is_networked(directory.get())) return;  // other machines may be using theirs
  std::error_code error;
  std::filesystem::directory_iterator entry(path_to(directory.get()), error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (is_orphaned(name)) unlinkat(directory.get(), name.c_str(), 0);
  }
}

// NFS does not support RENAME_NOREPLACE.
int rename_without_replacing(int directory, const std::string& from, const std::string& to) {
  if (renameat2(directory, from.c_str(), directory, to.c_str(), RENAME_NOREPLACE) == 0) return 0;
  if (errno != EINVAL) return -1;
  if (struct stat status{}; fstatat(directory, to.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0)
    return errno == ENOENT ? renameat(directory, from.c_str(), directory, to.c_str()) : -1;
  errno = EEXIST;
  return -1;
}

StagedFile::StagedFile(DirectoryPtr directory, std::string hidden_name, File source,
                       std::string boot_id)
    : directory_(std::move(directory)),
      hidden_name_(std::move(hidden_name)),
      source_(std::move(source)),
      boot_id_(std::move(boot_id)) {}

StagedFile::~StagedFile() {
  if (kept_) return;
  const std::string name = present_name();
  struct stat status{};
  const bool replaced =
      published_ && fstatat(directory_->get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
      inode_of(status) != inode_;
  if (!replaced) unlinkat(directory_->get(), name.c_str(), 0);
}

std::string StagedFile::present_name() const {
  return published_ ? base_name(source_.path) : hidden_name_;
}

bool StagedFile::is_copy_of(const File& file, const std::string& boot_id) const {
  if (boot_id == boot_id_ && file.device == source_.device && file.stamp == source_.stamp)
    return true;
  return is_equal_copy(file, source_);
}

std::shared_ptr<StagedFile> StagedFile::find(const Directory& directory, const File& source,
                                             const std::string& boot_id) {
  auto found = complete_files.find({inode_of(directory.status), base_name(source.path)});
  return found && found->is_copy_of(source, boot_id) ? found : nullptr;
}

Result<std::shared_ptr<StagedFile>> StagedFile::reserve(const std::shared_ptr<StagedFile>& own,
                                                        const struct stat& status) {
  own->inode_ = inode_of(status);
  const std::string& path = own->source_.path;
  auto first =
      complete_files.find_or_add({inode_of(own->directory_->status), base_name(path)}, own);
  if (first->is_copy_of(own->source_, own->boot_id_)) return first;
  return fail("another process is bringing its own {} to the destination", path);
}

Result<DirectoryEntry> StagedFile::open(const Directory& directory) {
  const std::lock_guard lock(mutex_);
  DirectoryEntry entry = FERRY_TRY(open_entry(directory, present_name()));
  if (inode_of(entry.status) == inode_) return entry;
  return fail_transient("{} was replaced at the destination during the move", source_.path);
}

Result<> StagedFile::sync() {
  const std::lock_guard lock(mutex_);
  if (!synced_ && !source_.link)
    synced_ = sync_file(path_to(directory_->get()) + "/" + present_name(), source_.path);
  return synced_.value_or(Result<>());
}

void StagedFile::replaces(std::shared_ptr<StaleCopy> copy) {
  const std::lock_guard lock(mutex_);
  replaced_.push_back(std::move(copy));
}

Result<> StagedFile::publish() {
  const std::lock_guard lock(mutex_);
  if (published_) return {};
  FERRY_TRY(put_in_place(directory_->get(), hidden_name_, source_.path));
  published_ = true;
  return {};
}

void StagedFile::keep() {
  const std::lock_guard lock(mutex_);
  kept_ = published_;
}

}  // namespace ferry::image
