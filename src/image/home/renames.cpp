#include "image/home/renames.h"

#include <sys/stat.h>

#include <set>
#include <tuple>

#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

using local::directory_of;
using local::FileState;
using local::FileStates;
using local::last_name_of;

auto identity_of(const FileState& state) {
  return std::tuple(state.mode, state.size, state.contents_digest, state.modified);
}
using Identity = decltype(identity_of({}));

// The highest pair of directories whose rename explains the file's, or the file's own.
Rename widen(Rename rename, const FileStates& before, const FileStates& after) {
  while (last_name_of(rename.from) == last_name_of(rename.to)) {
    Rename above{directory_of(rename.from), directory_of(rename.to)};
    if (above.from == "." || above.to == "." || after.contains(above.from) ||
        before.contains(above.to))
      break;
    rename = std::move(above);
  }
  return rename;
}

// Among files that are alike, such as empty ones of one instant, the last name decides.
const std::string* source_of(const std::string& path, const std::vector<std::string>& alike) {
  if (alike.size() == 1) return &alike.front();
  const std::string name = last_name_of(path);
  if (std::ranges::count(alike, name, last_name_of) != 1) return nullptr;
  return &*std::ranges::find(alike, name, last_name_of);
}

}  // namespace

std::vector<Rename> find_renames(const FileStates& before, const FileStates& after) {
  std::map<Identity, std::vector<std::string>> gone;
  for (const auto& [path, state] : before) {
    const auto now = after.find(path);
    const bool stays = now != after.end() && identity_of(now->second) == identity_of(state);
    if (!stays && !S_ISDIR(state.mode)) gone[identity_of(state)].push_back(path);
  }
  std::vector<Rename> directories;
  std::vector<Rename> files;
  std::set<std::string> taken;
  for (const auto& [path, state] : after) {
    const auto alike = gone.find(identity_of(state));
    if (alike == gone.end() || before.contains(path)) continue;
    const std::string* source = source_of(path, alike->second);
    if (source == nullptr || !taken.insert(*source).second) continue;
    files.push_back({*source, path});
    const Rename wide = widen(files.back(), before, after);
    if (wide.to != path && taken.insert(wide.from).second) directories.push_back(wide);
  }
  directories.insert(directories.end(), files.begin(), files.end());
  return directories;
}

std::string renamed(const std::string& path, const Rename& rename) {
  return local::is_within(path, rename.from) ? rename.to + path.substr(rename.from.size()) : path;
}

}  // namespace ferry::image::home
