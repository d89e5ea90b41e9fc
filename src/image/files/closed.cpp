#include "image/files/closed.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <functional>
#include <map>

#include "image/files/cache_notes.h"
#include "image/files/conditional_notes.h"
#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t sample_paths_max = 2 * written_paths_max;
constexpr std::size_t sample_names_max = 8 * written_paths_max;

fs::path note_of(int pid, std::string_view path, std::string_view suffix = "") {
  return seen_by(pid, fmt::format("{}/{:x}{}", notes_directory, note_hash(path), suffix));
}

// Ends early when `visit` returns false.
Result<> visit_notes(const std::string& notes, const std::function<bool(const fs::path&)>& visit) {
  std::error_code error;
  fs::directory_iterator note(notes, error);
  while (!error && note != decltype(note)() && visit(note->path())) note.increment(error);
  if (!error || error == std::errc::no_such_file_or_directory) return {};
  return fail("cannot list the files that it has written: {}", error.message());
}

class NotesReader {
 public:
  // With `near`, it looks only at the paths at, below or above one of those.
  NotesReader(int pid, NotesExtent extent, const std::set<std::string>* near = nullptr)
      : pid_(pid), extent_(extent), near_(near) {}

  Result<> read(const std::string& notes) {
    return visit_notes(notes, [this](const fs::path& note) {
      add_note(note);
      return !is_full();
    });
  }

  bool is_full() const {
    return extent_ == NotesExtent::sample &&
           paths_.written.size() + paths_.unchanged.size() + passed_over_ >= sample_paths_max;
  }

  // A path has a note of its own, or is in a tree that has one.
  void look_up(const std::string& path) {
    add_note(note_of(pid_, path, conditional_note_suffix));
    for (std::string above = path; above.size() > 1; above = fs::path(above).parent_path()) {
      const std::string noted = read_link(note_of(pid_, above)).value_or("");
      if (noted == path || noted == above + "/") return add_path(path, paths_.written);
    }
  }

  NotedPaths take() {
    const auto is_written = [&](const auto& path) { return paths_.written.contains(path); };
    std::erase_if(paths_.unchanged, is_written);
    std::erase_if(paths_.cached, is_written);
    return std::move(paths_);
  }

 private:
  bool is_near(const std::string& path) const {
    const auto below = near_->lower_bound(path + "/");
    if (below != near_->end() && is_at_or_below(*below, path)) return true;
    fs::path above = path;
    while (!near_->contains(above) && above.has_relative_path()) above = above.parent_path();
    return near_->contains(above);
  }

  bool passes_over(const std::string& path) {
    if (near_ == nullptr || is_near(path)) return false;
    ++passed_over_;
    return true;
  }

  void add_path(const std::string& path, std::set<std::string>& kind) {
    if (is_bytecode_cache(path) || passes_over(path)) return;
    if (struct stat status{}; lstat(seen_by(pid_, path).c_str(), &status) == 0) {
      kind.insert(path);
      if (S_ISDIR(status.st_mode)) paths_.directories.insert(path);
    } else if (!means_removed(errno)) {
      add_unreadable(path, errno);
    }
  }

  void add_unreadable(const std::string& path, int error_number) {
    paths_.written.insert(path);
    paths_.all_readable =
        error_number == EACCES
            ? fail("it has written {}, where a directory's mode bars the way; chmod u+rx that",
                   path)
            : fail("it has written {}, which cannot be read: {}", path,
                   std::strerror(error_number));
  }

  void add_tree(const std::string& directory) {
    if (passes_over(directory)) return;
    add_path(directory, paths_.written);
    const std::string source = seen_by(pid_, directory);
    std::error_code error;
    fs::recursive_directory_iterator entry(source, error);
    for (; !error && entry != decltype(entry)() && !is_full(); entry.increment(error))
      add_path(directory + entry->path().native().substr(source.size()), paths_.written);
    if (error && !means_removed(error.value())) add_unreadable(directory, error.value());
  }

  void add_note(const fs::path& note) {
    if (const auto conditional = read_conditional_note(note)) {
      if (passes_over(conditional->path)) return;
      struct stat status{};
      if (lstat(seen_by(pid_, conditional->path).c_str(), &status) != 0 && means_removed(errno))
        return;
      const bool unchanged = stamp_of(status) == conditional->stamp;
      return add_path(conditional->path, unchanged ? paths_.unchanged : paths_.written);
    }
    if (note.extension() == cached_note_suffix) {
      if (const auto cached = read_link(note)) paths_.cached.insert(*cached);
      return;
    }
    const std::string path = note.has_extension() ? "" : read_link(note).value_or("");
    if (!path.starts_with('/')) return;
    if (path.ends_with('/')) {
      add_tree(path.substr(0, path.size() - 1));
    } else {
      add_path(path, paths_.written);
    }
  }

  int pid_;
  NotesExtent extent_;
  const std::set<std::string>* near_;
  std::size_t passed_over_ = 0;
  NotedPaths paths_;
};

Result<NotedPaths> read_notes_in(const std::string& notes, int pid, NotesExtent extent) {
  struct stat directory{};
  stat(notes.c_str(), &directory);
  if ((directory.st_mode & notes_lost_mode) != 0) {
    return fail(
        "ferry's notes of its files have overflowed ({} notes, or {} MiB of long paths), so ferry "
        "cannot tell which must travel; keep so many files on a shared file system",
        note_count_max, note_pages_bytes_max / mebibyte);
  }
  NotesReader reader(pid, extent);
  FERRY_TRY(reader.read(notes));
  return reader.take();
}

}  // namespace

Result<std::vector<fs::path>> list_notes(int pid, NotesExtent extent) {
  std::vector<fs::path> notes;
  FERRY_TRY(visit_notes(seen_by(pid, notes_directory), [&](const fs::path& note) {
    notes.push_back(note);
    return extent == NotesExtent::all || notes.size() < sample_names_max;
  }));
  return notes;
}

bool has_written_locally(int pid) {
  std::error_code error;
  fs::directory_iterator note(seen_by(pid, notes_directory), error);
  for (; !error && note != decltype(note)(); note.increment(error)) {
    if (!note->path().has_extension() && note->is_symlink(error)) return true;
  }
  return false;
}

Result<NotedPaths> read_notes(int pid, NotesExtent extent) {
  return read_notes_in(seen_by(pid, notes_directory), pid, extent);
}

Result<NotedPaths> read_held_notes(const std::string& notes) {
  return read_notes_in(notes, getpid(), NotesExtent::all);
}

NotedPaths read_notes_of(int pid, const std::set<std::string>& wanted) {
  NotesReader reader(pid, NotesExtent::sample, &wanted);
  if (reader.read(seen_by(pid, notes_directory)) && reader.is_full()) {
    for (const std::string& path : wanted) reader.look_up(path);
  }
  return reader.take();
}

std::vector<std::string> take_crowded_directories(std::set<std::string>& paths) {
  if (paths.size() <= written_paths_max) return {};
  std::map<std::string, std::vector<std::string>> by_directory;
  for (const std::string& path : paths) by_directory[fs::path(path).parent_path()].push_back(path);
  std::vector<std::string> directories;
  directories.reserve(by_directory.size());
  for (const auto& [directory, inside] : by_directory) directories.push_back(directory);
  std::ranges::sort(directories, std::greater(),
                    [&](const std::string& directory) { return by_directory[directory].size(); });
  std::size_t taken = 0;
  for (; paths.size() > written_paths_max; ++taken) {
    for (const std::string& path : by_directory[directories[taken]]) paths.erase(path);
  }
  directories.resize(taken);
  return directories;
}

}  // namespace ferry::image
