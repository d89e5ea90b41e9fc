#include "image/home/interim_names.h"

#include <fcntl.h>

#include "base/log.h"
#include "image/home/early_offer.h"
#include "image/home/history_file.h"
#include "image/home/planning.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

// A History has the room for it: the group's files are `named`, and the holder's own `restored`.
std::string interim_list_of(const local::StoredRoot& store) {
  return local::held_path(store.file("interim"));
}

bool is_still_there(const RealFiles& real, const std::string& path, const FileState& known) {
  const std::optional<FileState> here = real.stat(path).value_or(std::nullopt);
  return here && looks_like(*here, known);
}

bool rename_to_free_name(const RealFiles& real, const std::string& from, const std::string& to) {
  const local::TimedDirectory directory(
      local::open_below(real.top(), local::directory_of(from), O_RDONLY | O_DIRECTORY));
  return renameat2(directory.top(), last_name_of(from).c_str(), directory.top(),
                   last_name_of(to).c_str(), RENAME_NOREPLACE) == 0 &&
         directory.finish_change();
}

}  // namespace

void note_interim_names(const local::StoredRoot& store, const Versions& versions,
                        const Plan& plan) {
  const Result<RealFiles> real = RealFiles::open(store.record.root);
  if (!real || store.is_file) return;
  History list = load_history(interim_list_of(store));
  const auto note = [&](FileStates& files, const std::string& path) {
    const std::optional<FileState> here = real->stat(path).value_or(std::nullopt);
    if (here) files[path] = *here;
    return here.has_value();
  };
  for (const Step& step : plan.steps) {
    if (step.kind != Step::Kind::put || step.path != step.source) continue;
    const FileState& after = versions.after.at(step.path);
    if (note(list.restored, step.path + ".before-" + tag_of(store.record.job)) ||
        !is_version(after, find(versions.before, step.path)) ||
        after.modified >= store.record.started)
      note(list.named, step.path);
  }
  if (!list.named.empty()) save_history(interim_list_of(store), list);
}

FileStates read_interim_names(const local::StoredRoot& store) {
  return load_history(interim_list_of(store)).named;
}

// A call that was cut short has left some names free, or with the holder's files.
std::vector<std::string> give_interim_names_back(const local::StoredRoot& store) {
  const History list = load_history(interim_list_of(store));
  const Result<RealFiles> real = RealFiles::open(store.record.root);
  const std::string beside = '.' + tag_of(store.record.job);
  const std::string before = ".before-" + tag_of(store.record.job);
  if (!real || !std::ranges::all_of(list.named, [&](const auto& file) {
        return is_still_there(*real, file.first + beside, file.second) ||
               (is_still_there(*real, file.first, file.second) &&
                !real->is_open(file.first, local::OpenFor::anything));
      }))
    return {};
  std::vector<std::string> paths;
  for (const auto& [path, own] : list.named) {
    if (is_still_there(*real, path, own) && !rename_to_free_name(*real, path, path + beside)) {
      log_warning("files: cannot rename {}: {}", path, std::strerror(errno));
      continue;
    }
    const auto displaced = list.restored.find(path + before);
    if (displaced != list.restored.end() &&
        is_still_there(*real, displaced->first, displaced->second) &&
        !rename_to_free_name(*real, displaced->first, path))
      log_warning("files: cannot rename {}: {}", displaced->first, std::strerror(errno));
    paths.push_back(local::joined(store.record.root, path));
  }
  return paths;
}

}  // namespace ferry::image::home
