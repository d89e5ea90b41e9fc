#include "image/local/parted.h"

#include <fcntl.h>

#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

// With the directories above it, as `now` has them.
Result<Directory*> provide_directory(Tree& tree, const std::string& path, const Tree& now,
                                     const std::set<FileId>& fixed);

// It takes the place of any other file of that name, which the source has lost too.
Result<> put_entry(Tree& tree, const std::string& directory, const Entry& entry, const Tree& now,
                   const std::set<FileId>& fixed) {
  std::vector<Entry>& entries = FERRY_TRY(provide_directory(tree, directory, now, fixed))->entries;
  const auto other = std::ranges::find(entries, entry.name, &Entry::name);
  if (other == entries.end()) return entries.push_back(entry), Result<>();
  if (S_ISDIR(other->status.mode) || fixed.contains(other->status.id))
    return fail_transient("{} was replaced during the move", joined(directory, entry.name));
  *other = entry;
  return {};
}

Result<Directory*> provide_directory(Tree& tree, const std::string& path, const Tree& now,
                                     const std::set<FileId>& fixed) {
  if (const auto known = std::ranges::find(tree, path, &Directory::path); known != tree.end())
    return &*known;
  const Directory& made = *std::ranges::find(now, path, &Directory::path);
  if (made.is_shared) return fail_transient("a file has gone to {} during the move", path);
  const Entry entry{std::string(last_name_of(path)), made.status};
  FERRY_TRY(put_entry(tree, directory_of(path), entry, now, fixed));
  return &tree.emplace_back(Directory{path, made.status});
}

}  // namespace

// The link of a descriptor has the rights with which its file was opened.
OpenFiles find_open_files(int ancestor) {
  OpenFiles files;
  for (const int pid : with_descendants(ancestor)) {
    for (const int number : list_proc(pid, "fd").value_or(std::vector<int>())) {
      const std::string link = proc_path(pid, fmt::format("fd/{}", number));
      const bool writes = (status_at(AT_FDCWD, link).value_or(Status()).mode & S_IWUSR) != 0;
      struct statx status{};
      if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) == 0 &&
          S_ISREG(status.stx_mode))
        (writes ? files.written : files.read).push_back(id_of(status));
    }
  }
  return files;
}

Result<> follow_names(Tree& tree, const Tree& now, const WaveFiles& files) {
  const auto is_of_wave = [&](const Entry& entry) {
    return S_ISREG(entry.status.mode) && files.is_open(entry.status.id);
  };
  std::set<FileId> sent;
  for (Directory& directory : tree) {
    const auto present = std::ranges::find(now, directory.path, &Directory::path);
    std::erase_if(directory.entries, [&](const Entry& entry) {
      if (!is_of_wave(entry)) return false;
      sent.insert(entry.status.id);
      return present == now.end() || std::ranges::none_of(present->entries, [&](const Entry& it) {
               return it.name == entry.name && it.status.id == entry.status.id;
             });
    });
  }
  for (const Directory& directory : now) {
    for (const Entry& entry : directory.entries) {
      if (is_of_wave(entry) && sent.contains(entry.status.id))
        FERRY_TRY(put_entry(tree, directory.path, entry, now, files.of_other_ranks));
    }
  }
  return {};
}

}  // namespace ferry::image::local
