#include "image/files/scratch.h"

#include <fcntl.h>
#include <unistd.h>

#include <map>
#include <ranges>

#include "image/files/contents.h"
#include "image/files/directory_tree.h"
#include "image/files/lock_gate_file.h"
#include "image/files/notes.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

bool is_mount_point(const std::string& path) {
  return parent_of(path) == scratch_mount || path == notes_directory;
}

Result<> add_items(int pid, const std::string& directory, std::vector<ScratchItem>& items) {
  std::map<ino_t, std::string> first_names;
  std::error_code error;
  for (struct stat status{}; const std::string& path : list_tree(pid, directory, error)) {
    const std::string source = seen_by(pid, path);
    if (lstat(source.c_str(), &status) != 0) return fail_errno("cannot read {}", path);
    ScratchItem item{file_from(path, status), status.st_mode & S_IFMT};
    FERRY_TRY(add_details(item.file, source, status));
    if (!S_ISDIR(item.type) && !first_names.emplace(status.st_ino, path).second)
      item.first_name = first_names[status.st_ino];
    items.push_back(std::move(item));
  }
  if (error) return fail("cannot list its scratch directory: {}", error.message());
  return {};
}

int make_item(int pid, const ScratchItem& item) {
  const std::string path = seen_by(pid, item.file.path);
  if (is_mount_point(item.file.path) || item.file.path == lock_gate_path) return 0;
  if (S_ISDIR(item.type)) return mkdir(path.c_str(), S_IRWXU);
  if (!item.first_name.empty()) return link(seen_by(pid, item.first_name).c_str(), path.c_str());
  if (item.file.link_target) return symlink(item.file.link_target->c_str(), path.c_str());
  return mknod(path.c_str(), item.type | S_IRUSR | S_IWUSR, 0);
}

}  // namespace

Usage measure_scratch(int pid, const std::string& scratch_path) {
  Usage usage;
  std::set<ino_t> counted;
  std::error_code ignored;
  for (struct stat status{}; const std::string& path : list_tree(pid, scratch_path, ignored)) {
    const std::string source = seen_by(pid, path);
    if (!is_mount_point(path) && lstat(source.c_str(), &status) == 0 &&
        counted.insert(status.st_ino).second)
      usage += usage_of(source, status);
  }
  return usage;
}

Result<> send_scratch(Stream& stream, int pid, const std::string& scratch_path,
                      const AcceptedLosses& accepted) {
  std::vector<ScratchItem> items;
  FERRY_TRY(add_items(pid, scratch_path, items));
  FERRY_TRY(add_items(pid, notes_directory, items));
  FERRY_TRY(send_message(stream, items));
  for (const ScratchItem& item : items) {
    if (!item.has_contents()) continue;
    const Fd file = FERRY_TRY(open_file(seen_by(pid, item.file.path), O_RDONLY));
    FERRY_TRY(send_contents(stream, file.get(), item.file, accepted));
  }
  return {};
}

Usage usage_of(const std::vector<ScratchItem>& items, const std::string& directory) {
  Usage usage;
  for (const ScratchItem& item : items) {
    if (item.first_name.empty() && item.file.path.starts_with(directory + '/'))
      usage += item.file.usage;
  }
  return usage;
}

Result<> receive_scratch(Stream& stream, const std::vector<ScratchItem>& items, int pid) {
  for (const ScratchItem& item : items) {
    if (make_item(pid, item) != 0) return fail_errno("cannot make {}", item.file.path);
    if (!item.has_contents()) continue;
    const Fd file = FERRY_TRY(open_file(seen_by(pid, item.file.path), O_WRONLY));
    FERRY_TRY(receive_contents(stream, file.get(), item.file));
  }
  return {};
}

// A directory's own permissions come last, because they may block access to its contents.
Result<> restrict_scratch(const std::vector<ScratchItem>& items, int pid,
                          const MetadataPolicy& policy) {
  for (const auto& [file, type, first_name] : std::views::reverse(items)) {
    const std::string path = seen_by(pid, file.path);
    if (!file.link_target)
      FERRY_TRY(apply_metadata({path, file.path, true}, file.metadata, policy));
    set_times(path, file.accessed, file.stamp.modified);
  }
  return {};
}

}  // namespace ferry::image
