#include "agent/home/traces.h"

#include <fcntl.h>

#include "image/local/changes.h"
#include "image/local/paths.h"
#include "image/local/status.h"

namespace ferry::agent::home {
namespace {

namespace local = image::local;
using protocol::home::Traces;

bool is_output(const image::home::SurveyedRoot& root, const std::string& path,
               const local::FileState& file) {
  const auto before = root.versions.before.find(path);
  return before == root.versions.before.end() || file.modified >= root.stored.record.started ||
         !local::have_equal_contents(before->second, file);
}

bool is_same(const local::Status& here, const Traces::Original& original) {
  return here.id.inode == original.inode && here.times.born == original.born;
}

// The directories that are the very ones that left, and whether each has changed since.
std::map<std::string, bool> find_lasting_directories(const Traces& traces) {
  std::map<std::string, bool> found;
  for (const Traces::Original& directory : traces.directories) {
    const auto here = local::status_at(AT_FDCWD, directory.path);
    if (here && is_same(*here, directory))
      found[directory.path] = here->times.changed > directory.changed;
  }
  return found;
}

bool was_taken_away(std::string path, const std::map<std::string, bool>& directories) {
  while (path != local::directory_of(path)) {
    path = local::directory_of(path);
    if (directories.contains(path)) return directories.at(path);
  }
  return false;
}

}  // namespace

Traces traces_of(const image::home::Parcel& parcel) {
  Traces traces;
  for (const image::home::SurveyedRoot& root : parcel) {
    const std::string& top = root.stored.record.root;
    for (const auto& [path, state] : root.versions.before) {
      const Traces::Original original{path == "." ? top : local::joined(top, path), state.inode,
                                      state.born, state.changed, state.modified};
      if (S_ISDIR(state.mode)) traces.directories.push_back(original);
      if (!root.versions.after.contains(path)) traces.removed.push_back(original);
    }
    for (const auto& [path, state] : root.versions.after) {
      if (S_ISREG(state.mode) && is_output(root, path, state))
        traces.files.push_back({local::joined(top, path), state.modified, state.size});
    }
  }
  return traces;
}

protocol::home::Summary look_for(const Traces& traces) {
  protocol::home::Summary found;
  const std::map<std::string, bool> directories = find_lasting_directories(traces);
  found.has_lost_files = std::ranges::any_of(traces.files, [&](const Traces::File& file) {
    const auto here = local::status_at(AT_FDCWD, file.path);
    if (!here) return !was_taken_away(file.path, directories);
    return std::pair(here->times.modified, here->size) < std::pair(file.modified, file.size);
  });
  for (const Traces::Original& file : traces.removed) {
    const auto here = local::status_at(AT_FDCWD, file.path);
    if (!here || here->times.changed <= file.changed) continue;
    if (!is_same(*here, file) || (!S_ISDIR(here->mode) && here->times.modified > file.modified))
      found.written_again.push_back(file.path);
  }
  return found;
}

image::home::Parcel sparing(image::home::Parcel parcel, const std::vector<std::string>& paths) {
  const std::set spared(paths.begin(), paths.end());
  for (image::home::SurveyedRoot& root : parcel) {
    std::erase_if(root.versions.before, [&](const auto& file) {
      return spared.contains(local::joined(root.stored.record.root, file.first));
    });
  }
  return parcel;
}

}  // namespace ferry::agent::home
