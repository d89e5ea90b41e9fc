#include "image/local/real_paths.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <atomic>

#include "base/log.h"
#include "base/thread_without_signals.h"
#include "base/timeouts/file_systems.h"
#include "image/files/file.h"
#include "image/local/canary.h"
#include "image/local/events.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"

namespace ferry::image::local {
namespace {

// A larger file is some other program's data.
constexpr std::uint64_t stop_file_bytes_max = 4 * kibibyte;

// All at once, and never over a file that the ranks have.
void copy_stop_file(const std::string& real, int top, const std::string& below) {
  const std::optional<Status> status = status_at(AT_FDCWD, real);
  if (!status || !S_ISREG(status->mode) || status->owner != geteuid() ||
      status->size > stop_file_bytes_max)
    return;
  const Result<std::string> text = read_file(real);
  const Fd directory = open_below(top, directory_of(below), O_PATH | O_DIRECTORY);
  const Fd copy(openat(directory.get(), ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (text && copy && write_all(copy.get(), as_bytes(*text)) &&
      fchmod(copy.get(), status->mode & ACCESSPERMS) == 0 &&
      linkat(AT_FDCWD, path_to(copy.get()).c_str(), directory.get(), last_name_of(below).c_str(),
             AT_SYMLINK_FOLLOW) == 0)
    log_info("passed the new file {} on to the ranks", real);
}

}  // namespace

class RealPaths::Watcher {
 public:
  Watcher(std::vector<StoredRoot> roots, std::vector<std::string> work_paths, Store::Host host)
      : roots_(std::move(roots)), work_paths_(std::move(work_paths)), host_(std::move(host)) {}

  void run() {
    for (const StoredRoot& root : roots_) add_watches(root);
    Instant renewal = Clock::now() + timeouts::canary_renewal_interval;
    while (!is_ending_ && is_intact()) {
      const bool is_alone = !has_ranks_on_real_paths();
      take_events(is_alone);
      for (const StoredRoot& root : roots_) update_links(root, is_alone);
      if (Clock::now() >= renewal) {
        for (const StoredRoot& root : roots_) std::ignore = renew_canary(root);
        renewal = Clock::now() + timeouts::canary_renewal_interval;
      }
      wait();
    }
    if (!must_unlink_) return;
    for (const StoredRoot& root : roots_) remove_links_to(root.directory);
  }

  void end(bool must_unlink) {
    must_unlink_ = must_unlink;
    is_ending_ = true;
    eventfd_write(wake_.get(), 1);
    const std::scoped_lock lock(host_mutex_);
    host_ = {};
  }

 private:
  // A real directory at whose path the ranks work.
  struct Watched {
    const StoredRoot* root = nullptr;
    std::string path;
    std::set<std::string> unclosed;  // new files that are still being written
  };

  bool works_in(const std::string& path) const { return std::ranges::count(work_paths_, path) > 0; }

  // A directory that this host lacks is reached through a link instead.
  void add_watches(const StoredRoot& root) {
    inotify_add_watch(events_.get(), root.file("canary").c_str(), IN_ATTRIB | IN_DELETE_SELF);
    for (const std::string& path : work_paths_) {
      if (root_of(path, roots_) != &root) continue;
      const int watch = inotify_add_watch(events_.get(), path.c_str(),
                                          IN_CREATE | IN_CLOSE_WRITE | IN_MOVED_TO | IN_ONLYDIR);
      const Status real = status_at(AT_FDCWD, path + "/.").value_or(Status());
      const Status copy = status_at(AT_FDCWD, root.host_path(path)).value_or(Status());
      if (watch >= 0 && real.id != copy.id && (real.mode & S_ISVTX) == 0)
        watched_[watch] = {&root, path};
      else if (watch >= 0)
        inotify_rm_watch(events_.get(), watch);
    }
  }

  void wait() const {
    std::array<pollfd, 2> sources{{{events_.get(), POLLIN}, {wake_.get(), POLLIN}}};
    poll(sources.data(), sources.size(), timeouts::store_check_interval / 1ms);
  }

  bool has_ranks_on_real_paths() {
    const std::scoped_lock lock(host_mutex_);
    return host_.has_ranks_on_real_paths && host_.has_ranks_on_real_paths();
  }

  bool is_intact() {
    for (const StoredRoot& root : roots_) {
      const Result<> intact = check_intact(root);
      if (intact) continue;
      const std::scoped_lock lock(host_mutex_);
      if (host_.on_damage) host_.on_damage(intact.error());
      return false;
    }
    return true;
  }

  void take_events(bool is_alone) {
    for_each_event(events_.get(), [&](const Event& event) {
      const auto watched = watched_.find(event.watch);
      if (is_alone && watched != watched_.end() && !event.name.empty())
        on_event(watched->second, event.mask, event.name);
    });
  }

  static void on_event(Watched& watched, std::uint32_t mask, const std::string& name) {
    constexpr std::size_t unclosed_max = 1024;
    if (is_own_name(name) || (mask & IN_ISDIR) != 0) return;
    if ((mask & IN_CREATE) != 0) {
      if (watched.unclosed.size() >= unclosed_max) watched.unclosed.clear();
      watched.unclosed.insert(name);
    } else if (watched.unclosed.erase(name) > 0 || (mask & IN_MOVED_TO) != 0) {
      const std::string real = joined(watched.path, name);
      const Fd top(open(watched.root->tree().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
      copy_stop_file(real, top.get(), relative_to(real, watched.root->record.root));
    }
  }

  // Only names that lead to the job's work get a link. Through any other, a second job on this
  // host could come to write into the copy.
  std::set<std::string> names_to_link(const StoredRoot& root) const {
    const std::string& top = root.record.root;
    const Fd copy(open(root.tree().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    keep_access_time(copy.get());
    const bool takes_all =
        works_in(top) && std::ranges::count(root.record.shared_directories, ".") == 0;
    std::set<std::string> names;
    for (const Name& name : list_names(copy.get()).value_or(std::vector<Name>())) {
      const std::string path = joined(top, name.text);
      const auto is_below = [&](const std::string& work) { return is_within(work, path); };
      if (takes_all || std::ranges::any_of(work_paths_, is_below)) names.insert(name.text);
    }
    return names;
  }

  void update_links(const StoredRoot& root, bool is_alone) {
    auto& [changed, names] = links_[&root];
    const Duration now =
        is_alone ? status_at(AT_FDCWD, root.tree()).value_or(Status()).times.changed : Duration();
    if (now == changed) return;
    changed = now < file_time_now() ? now : Duration::max();
    const std::set<std::string> wanted = is_alone ? names_to_link(root) : std::set<std::string>();
    const auto target_of = [&](const std::string& name) {
      return fmt::format("{}/tree/{}", last_name_of(root.directory), name);
    };
    for (const std::string& name : names) {
      const std::string path = joined(root.record.root, name);
      if (!wanted.contains(name) && link_target_at(AT_FDCWD, path) == target_of(name))
        unlink(path.c_str());
    }
    for (const std::string& name : wanted) {
      if (!names.contains(name))
        std::ignore = symlink(target_of(name).c_str(), joined(root.record.root, name).c_str());
    }
    names = wanted;
  }

  struct Links {
    Duration changed{};  // the copy's top directory, when they were made
    std::set<std::string> names;
  };

  const std::vector<StoredRoot> roots_;
  const std::vector<std::string> work_paths_;
  std::mutex host_mutex_;
  Store::Host host_;
  Fd events_{inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
  Fd wake_{eventfd(0, EFD_CLOEXEC)};
  std::atomic<bool> is_ending_ = false;
  std::atomic<bool> must_unlink_ = false;
  std::map<int, Watched> watched_;
  std::map<const StoredRoot*, Links> links_;
};

RealPaths::RealPaths(std::vector<StoredRoot> roots, std::vector<std::string> work_paths,
                     Store::Host host)
    : watcher_(std::make_shared<Watcher>(std::move(roots), std::move(work_paths), std::move(host))),
      thread_(start_thread_without_signals([watcher = watcher_] { watcher->run(); })) {}

RealPaths::~RealPaths() {
  if (!thread_.joinable()) return;
  watcher_->end(false);
  thread_.detach();
}

void RealPaths::stop() {
  watcher_->end(true);
  thread_.join();
}

}  // namespace ferry::image::local
