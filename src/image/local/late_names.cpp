#include "image/local/late_names.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/local/events.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/store_sites.h"

namespace ferry::image::local {
namespace {

// Each takes a mount in each rank.
constexpr std::size_t late_names_max = 1024;

// A name that an ordinary user may write stays free for the job's own file. On this host's, the
// write would fail.
bool must_show_late(const std::string& path, const Status& real) {
  return real.owner != geteuid() &&
         (geteuid() == 0 || !(S_ISREG(real.mode) || S_ISDIR(real.mode)) ||
          faccessat(AT_FDCWD, path.c_str(), W_OK, AT_EACCESS) != 0);
}

bool make_late_placeholder(int directory, const std::string& name, bool is_directory) {
  const std::array times{to_timespec(late_placeholder_time), to_timespec(late_placeholder_time)};
  const int made = is_directory ? mkdirat(directory, name.c_str(), S_IRWXU)
                                : mknodat(directory, name.c_str(), S_IFREG, 0);
  return made == 0 && utimensat(directory, name.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) == 0;
}

// The kernel takes the mounts on it out of the ranks' namespaces.
bool remove_placeholder(int directory, const std::string& name) {
  return unlinkat(directory, name.c_str(), 0) == 0 ||
         unlinkat(directory, name.c_str(), AT_REMOVEDIR) == 0;
}

}  // namespace

LateNames::LateNames(const std::vector<StoredRoot>& roots) : roots_(roots) {
  for (const StoredRoot& root : roots_) {
    if (root.is_hidden || root.is_file) continue;
    for (const std::string& path : root.record.shared_directories) {
      if (!events_) events_.reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
      const int watch = inotify_add_watch(events_.get(), joined(root.record.root, path).c_str(),
                                          IN_CREATE | IN_DELETE | IN_MOVE | IN_ONLYDIR);
      if (watch >= 0) directories_[watch] = {&root, path};
    }
  }
}

std::set<std::pair<int, std::string>> LateNames::take_changed_names() {
  std::set<std::pair<int, std::string>> names;
  for_each_event(events_.get(), [&](const Event& event) {
    if (directories_.contains(event.watch) && !event.name.empty() && !is_own_name(event.name))
      names.emplace(event.watch, event.name);
  });
  return names;
}

std::vector<Bind> LateNames::prepare(std::vector<Bind>& replaced) {
  std::vector<Bind> added;
  for (const auto& [watch, name] : take_changed_names())
    follow(directories_.at(watch), name, added, replaced);
  return added;
}

// The copy's own entry wins, as at the arrival.
void LateNames::follow(const SharedDirectory& shared, const std::string& name,
                       std::vector<Bind>& added, std::vector<Bind>& replaced) {
  const Record& record = shared.root->record;
  const std::string parent = joined(record.root, shared.path);
  const std::string path = joined(parent, name);
  const Fd top = open_guarded(shared.root->tree(), O_PATH | O_DIRECTORY).value_or(Fd());
  Fd directory = open_below(top.get(), shared.path, O_PATH | O_DIRECTORY);
  if (!directory || std::ranges::count(record.left_out, path) > 0) return;
  const std::optional<Status> real = status_at(AT_FDCWD, path);
  if (!real && errno != ENOENT) return;
  if (const std::optional<Status> copy = status_at(directory.get(), name)) {
    const bool is_late = copy->times.modified == late_placeholder_time;
    if (!is_late && !shared.root->shown_paths.contains({copy->id.inode, copy->times.born})) return;
    if (real && S_ISDIR(real->mode) == S_ISDIR(copy->mode)) {
      if (is_late || S_ISDIR(real->mode)) replaced.push_back({path, path});
      return;
    }
    if (!remove_placeholder(directory.get(), name)) return;
    shown_ -= is_late && shown_ > 0 ? 1 : 0;
  }
  if (!real || !must_show_late(path, *real) || shown_ + pending_.size() >= late_names_max) return;
  const std::string hidden = trial_store_in(parent);
  NewName next{std::move(directory), std::string(last_name_of(hidden)), name};
  if (!make_late_placeholder(next.directory.get(), next.hidden, S_ISDIR(real->mode))) return;
  added.push_back({.from = path, .to = hidden, .is_read_only = geteuid() != 0});
  pending_.push_back(std::move(next));
}

void LateNames::finish(bool are_mounted) {
  for (const auto& [directory, hidden, name] : std::exchange(pending_, {})) {
    if (are_mounted && renameat2(directory.get(), hidden.c_str(), directory.get(), name.c_str(),
                                 RENAME_NOREPLACE) == 0) {
      ++shown_;
    } else {
      remove_placeholder(directory.get(), hidden);
    }
  }
}

}  // namespace ferry::image::local
