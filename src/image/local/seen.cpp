#include "image/local/seen.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "image/local/paths.h"

namespace ferry::image::local {

FileStates read_seen(const StoredRoot& root) {
  return read_states(root.file("seen")).value_or(FileStates());
}

void note_seen(const StoredRoot& root, const Tree& tree) {
  std::vector<StateChange> changes;
  for (const Directory& directory : tree) {
    for (const Entry& entry : directory.entries) {
      const Status& status = entry.status;
      if (status.times.changed < root.record.activated) continue;
      changes.push_back(
          {joined(directory.path, entry.name),
           FileState{.mode = status.mode, .size = status.size, .modified = status.times.modified}});
    }
  }
  note_seen(root, std::move(changes), {});
}

// The lock is for two departures at once.
void note_seen(const StoredRoot& root, std::vector<StateChange> changes, const FileStates& known) {
  std::erase_if(changes, [&](const StateChange& change) {
    const auto old = known.find(change.path);
    return !change.state || S_ISDIR(change.state->mode) ||
           (old != known.end() && old->second.modified == change.state->modified);
  });
  if (changes.empty()) return;
  const Result<Fd> file = open_file(root.file("seen"), O_WRONLY | O_APPEND);
  if (file && flock(file->get(), LOCK_EX) == 0) std::ignore = append_states(file->get(), changes);
}

}  // namespace ferry::image::local
