#include "image/local/stop_files.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/log.h"
#include "image/files/file.h"
#include "image/local/changes.h"
#include "image/local/early_list.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/walk.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

// A larger file, or more of them, are some other program's data.
constexpr std::uint64_t stop_file_bytes_max = 4 * kibibyte;
constexpr std::size_t stop_files_max = 256;

// The file `name` of a directory, whose descriptor may be missing.
struct StopFilePlace {
  Fd directory;
  std::string name;

  std::optional<Status> status() const {
    return directory ? status_at(directory.get(), name) : std::nullopt;
  }
  bool is_open() const {
    return local::is_open(open_below(directory.get(), name, O_PATH).get(), OpenFor::anything);
  }
  void remove() const { unlinkat(directory.get(), name.c_str(), 0); }

  bool rename_from(const std::string& draft) const {
    return call_guarded(draft, [this](int store, const char* from) {
      return renameat2(store, from, directory.get(), name.c_str(), RENAME_NOREPLACE);
    });
  }

  // The link gives IN_CREATE, and the open IN_CLOSE_WRITE. The file is whole before either.
  bool create_from(const std::string& draft) const {
    const auto link = [this](int store, const char* from) {
      return linkat(store, from, directory.get(), name.c_str(), 0);
    };
    if (!call_guarded(draft, link)) return false;
    unlink_guarded(draft);
    const Fd closed(
        openat(directory.get(), name.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    return true;
  }
};

StopFilePlace place_below(const std::string& top, const std::string& path) {
  const Fd opened = open_guarded(top, O_PATH | O_DIRECTORY).value_or(Fd());
  return {opened ? open_below(opened.get(), directory_of(path), O_PATH | O_DIRECTORY) : Fd(),
          last_name_of(path)};
}

bool is_same_stop_file(const Status& one, const Status& other) {
  return one.id == other.id && one.size == other.size && one.times == other.times;
}

// A rank shares its keeper's mounts. The owner service has the keeper's name too, but no child.
bool is_keeper_that_sees(int pid, const std::string& path, const FileId& directory) {
  if (read_proc(pid, "comm").value_or("") != "ferry-keeper\n" || children_of(pid).empty())
    return false;
  const std::optional<Status> keeper = status_at(AT_FDCWD, proc_path(pid, "."));
  if (!keeper || keeper->owner != geteuid()) return false;
  const std::optional<Status> seen = status_at(AT_FDCWD, seen_by(pid, path));
  return seen && seen->id == directory;
}

}  // namespace

// At the paths that have been left out, the ranks see the real directory themselves.
StopFiles::StopFiles(const StoredRoot& root, const std::vector<std::string>& directories,
                     int events)
    : root_(root), events_(events), passed_(read_passed(root).value_or(FileStates())) {
  std::vector<std::string> real = root.record.left_out;
  std::erase(real, root.record.root);
  for (const std::string& path : directories) {
    if (!is_within_any(path, real) && !is_within_any(path, root.record.bound_directories))
      watched_.try_emplace(relative_to(path, root.record.root));
  }
}

void StopFiles::note(const Event& event) {
  for (auto& [directory, watched] : watched_) {
    if ((event.mask & IN_Q_OVERFLOW) != 0) watched.unclosed.clear();
    if (event.watch != watched.watch || event.name.empty() || (event.mask & IN_ISDIR) != 0)
      continue;
    if ((event.mask & IN_CREATE) != 0) {
      if (watched.unclosed.size() >= stop_files_max) watched.unclosed.clear();
      watched.unclosed.insert(event.name);
    } else if (watched.unclosed.erase(event.name) > 0 || (event.mask & IN_MOVED_TO) != 0) {
      new_files_[joined(directory, event.name)] =
          (event.mask & IN_MOVED_TO) != 0 ? Naming::renamed : Naming::created;
    }
  }
}

void StopFiles::update() {
  for (auto& [directory, watched] : watched_) renew_watch(directory, watched);
  review_passed();
  std::map<std::string, bool> is_seen;
  for (const auto& [path, naming] : std::exchange(new_files_, {})) {
    if (passed_.contains(path) || is_own_name(last_name_of(path))) continue;
    const auto [seen, is_first] = is_seen.try_emplace(directory_of(path));
    if (is_first) seen->second = is_seen_by_ranks(seen->first);
    if (!seen->second && passed_.size() < stop_files_max) pass_on(path, naming);
  }
}

// It follows no symbolic link, which might lead into a store.
Fd StopFiles::open_real(const std::string& directory, int flags) const {
  const Fd top = open_guarded(root_.record.root, O_PATH | O_DIRECTORY).value_or(Fd());
  return open_below(top.get(), directory, flags | O_DIRECTORY);
}

// A directory that this host lacks is waited for. In a sticky one, many programs make small files.
void StopFiles::renew_watch(const std::string& directory, Watched& watched) {
  constexpr std::uint32_t mask =
      IN_CREATE | IN_CLOSE_WRITE | IN_MOVED_TO | IN_MOVED_FROM | IN_DELETE;
  const Fd real = open_real(directory, O_RDONLY);
  const std::optional<Status> status = real ? status_at(real.get(), "") : std::nullopt;
  const int watch = status && (status->mode & S_ISVTX) == 0
                        ? inotify_add_watch(events_, path_to(real.get()).c_str(), mask)
                        : -1;
  if (watch == watched.watch) return;
  if (watched.watch >= 0) inotify_rm_watch(events_, watched.watch);
  watched = {watch};
  if (watch < 0) return;
  for (const Name& name : list_names(real.get()).value_or(std::vector<Name>())) {
    if (status_at(real.get(), name.text).value_or(Status()).times.born >= root_.record.activated)
      new_files_.emplace(joined(directory, name.text), Naming::created);
  }
}

// The kernel does not say who has made a file, but it says whose ranks could have.
bool StopFiles::is_seen_by_ranks(const std::string& directory) {
  const std::string path = joined(root_.record.root, directory);
  const FileId id = status_at(open_real(directory, O_PATH).get(), "").value_or(Status()).id;
  if (last_keeper_ != 0 && is_keeper_that_sees(last_keeper_, path, id)) return true;
  const Fd processes(open("/proc", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  for (const Name& name : list_names(processes.get()).value_or(std::vector<Name>())) {
    const auto pid = static_cast<int>(leading_number(name.text));
    if (pid == 0 || !is_keeper_that_sees(pid, path, id)) continue;
    log_info("new files in {} are not passed on while ranks that have no store see it", path);
    last_keeper_ = pid;
    return true;
  }
  return false;
}

void StopFiles::review_passed() {
  bool has_shrunk = false;
  for (const auto& [path, state] : FileStates(passed_)) {
    if (review(path, state)) continue;
    passed_.erase(path);
    originals_.erase(path);
    has_shrunk = true;
  }
  if (has_shrunk) std::ignore = write_passed(root_, passed_);
}

// Whether the copy is still there, and still not the group's.
bool StopFiles::review(const std::string& path, const FileState& passed) {
  const StopFilePlace copy = place_below(root_.tree(), path);
  const std::optional<Status> now = copy.status();
  if (!now && !has_vanished(errno)) return true;
  if (now && (now->size != passed.size || now->times.modified != passed.modified)) return false;
  if (!originals_.contains(path)) return now.has_value();
  const StopFilePlace real = place_below(root_.record.root, path);
  const std::optional<Status> original = real.status();
  if (original && is_same_stop_file(*original, originals_.at(path))) {
    // On any other node it may hold another program's data. It is passed on again at its next
    // write.
    if (!now && (root_.is_on_first_node || (original->size == 0 && !real.is_open()))) real.remove();
    if (!now) watched_.at(directory_of(path)).unclosed.insert(real.name);
    return now.has_value();
  }
  if (now && has_writer(joined(root_.tree(), path))) return false;
  if (now) copy.remove();
  if (original) new_files_.emplace(path, Naming::created);
  return false;
}

// Never over a file that the ranks have.
void StopFiles::pass_on(const std::string& path, Naming naming) {
  const std::string shown = joined(root_.record.root, path);
  const Fd original = open_below(open_real(".", O_PATH).get(), path, O_PATH);
  const std::optional<Status> status = original ? status_at(original.get(), "") : std::nullopt;
  if (!status || !S_ISREG(status->mode) || status->owner != geteuid() ||
      status->size > stop_file_bytes_max || is_early_copy(root_.record.root, status->id.inode))
    return;
  if (place_below(root_.tree(), path).status())
    return log_info("{} is not passed on; the ranks have {}", shown, root_.host_path(shown));
  if (const Result<> put = put_copy(path, original.get(), *status, naming); !put) {
    passed_.erase(path);
    return log_warning("{} is not passed on: {}", shown, put.error().message);
  }
  originals_[path] = *status;
  log_info("passed the new file {} on to the ranks", shown);
}

// All at once, and only when the store has noted that the file is not the group's.
Result<> StopFiles::put_copy(const std::string& path, int original, const Status& status,
                             Naming naming) {
  const std::string text = FERRY_TRY(read_file(path_to(original)));
  const std::string draft = root_.file("passing");
  unlink_guarded(draft);
  const Fd file = FERRY_TRY(open_guarded(draft, O_WRONLY | O_CREAT | O_EXCL));
  FERRY_TRY(write_all(file.get(), as_bytes(text)));
  const std::array times{to_timespec(status.accessed), to_timespec(status.times.modified)};
  if (fchmod(file.get(), status.mode & ACCESSPERMS) != 0 || futimens(file.get(), times.data()) != 0)
    return fail_errno("cannot make {}", draft);
  passed_[path] = FERRY_TRY(read_state(draft)).value_or(FileState());
  FERRY_TRY(write_passed(root_, passed_));
  const StopFilePlace copy = place_below(root_.tree(), path);
  if (naming == Naming::renamed ? copy.rename_from(draft) : copy.create_from(draft)) return {};
  return fail_errno("cannot put it in {}", root_.tree());
}

}  // namespace ferry::image::local
