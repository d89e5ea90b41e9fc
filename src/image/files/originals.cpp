#include "image/files/originals.h"

#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "image/files/closed.h"
#include "image/files/local_sharing.h"
#include "image/files/notes.h"
#include "image/files/sharers.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

std::optional<Original> read_original(const std::filesystem::path& note) {
  std::istringstream target(read_link(note).value_or(""));
  Original found;
  target >> found.size >> found.digest >> std::ws;
  if (!std::getline(target, found.path, '\0')) return std::nullopt;
  return found;
}

std::optional<Original> find_original(int pid, const std::string& path) {
  for (const std::string_view suffix : {original_note_suffix, removed_note_suffix}) {
    const std::string note = fmt::format("{}/{:x}{}", notes_directory, note_hash(path), suffix);
    if (auto found = read_original(seen_by(pid, note))) return found;
  }
  return std::nullopt;
}

Original with_directory(int pid, Original original) {
  if (struct stat directory{};
      stat(parent_of(seen_by(pid, original.path)).c_str(), &directory) == 0)
    std::tie(original.directory_device, original.directory_inode) = inode_of(directory);
  return original;
}

// As the process's own move decides it: see FileTable::add_unchanged().
bool is_written_by(int pid, const File& file) {
  return read_notes_of(pid, {file.path}).written.contains(file.path) ||
         (file.stamp.size == 0 && open_for_writing(pid).contains(file.path));
}

bool is_absent(const std::string& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) != 0 && errno == ENOENT;
}

bool matches(const Original& original, const DirectoryEntry& here) {
  return S_ISREG(here.status.st_mode) && here.status.st_uid == geteuid() &&
         stamp_of(here.status).size == original.size &&
         (original.size == 0 || file_digest(path_to(here.descriptor.get())) == original.digest);
}

// Finds nothing in a directory that other hosts see.
std::optional<Stamp> find_copy(const Original& original, const FileList& list,
                               DirectoryTree& tree) {
  const DirectoryPtr directory = tree.open(parent_of(original.path)).value_or(nullptr);
  if (!directory || !directory->trusted || is_networked(directory->get())) return std::nullopt;
  if (list.boot_id == boot_id() &&
      inode_of(directory->status) == Inode{original.directory_device, original.directory_inode})
    return std::nullopt;
  const Result<DirectoryEntry> here = open_entry(*directory, base_name(original.path));
  if (!here || !matches(original, *here)) return std::nullopt;
  return stamp_of(here->status);
}

}  // namespace

Result<std::vector<Original>> list_originals(int pid, const std::vector<File>& files,
                                             NotesExtent extent) {
  std::set<std::string_view> written;
  for (const File& file : files) {
    if (file.kind == FileKind::named && file.written) written.insert(file.path);
  }
  std::vector<Original> originals;
  for (const std::filesystem::path& note : FERRY_TRY(list_notes(pid, extent))) {
    if (!is_original_note(note.native()) || originals.size() == written_paths_max) continue;
    std::optional<Original> original = read_original(note);
    if (!original) continue;
    const std::string source = seen_by(pid, original->path);
    const bool removed = note.native().ends_with(removed_note_suffix) && is_absent(source);
    if (!removed && !written.contains(original->path)) continue;
    originals.push_back(with_directory(pid, std::move(*original)));
  }
  return originals;
}

void add_changes_by(int neighbour_pid, FileList& list) {
  for (File& file : list.files) {
    if (file.kind != FileKind::named || file.networked || file.executed) continue;
    const std::optional<Original> original = find_original(neighbour_pid, file.path);
    if (!original || !(file.written || is_written_by(neighbour_pid, file))) continue;
    file.written = true;
    const auto is_same = [&](const Original& each) {
      return each.digest == original->digest && each.path == original->path;
    };
    if (std::ranges::none_of(list.originals, is_same))
      list.originals.push_back(with_directory(neighbour_pid, *original));
  }
}

bool is_digest_child(int pid) {
  constexpr std::size_t exit_signal_field = 38;
  if (read_proc(pid, "comm") != fmt::format("{}\n", digest_child_name)) return false;
  const auto fields = read_stat(pid);
  return !fields || fields->at(exit_signal_field) == 0;
}

void add_copies_of_originals(FileList& list, DirectoryTree& tree, Inode own_scratch) {
  std::vector<LeftCopy> copies;
  std::set<std::string> paths;
  for (const Original& original : list.originals) {
    const std::optional<Stamp> stamp = find_copy(original, list, tree);
    if (!stamp || std::ranges::count(list.left_copies, LeftCopy{original.path, *stamp}) > 0)
      continue;
    if (paths.insert(original.path).second) copies.push_back({original.path, *stamp, true});
  }
  if (copies.empty()) return;
  const std::set<std::string> unused =
      without_paths_in_use(std::move(paths), own_scratch, arrivals_from(list.local.origin));
  std::ranges::copy_if(copies, std::back_inserter(list.left_copies),
                       [&](const LeftCopy& copy) { return unused.contains(copy.path); });
}

}  // namespace ferry::image
