#include "image/keeper/node_processes.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <sstream>
#include <thread>

#include "base/fd.h"
#include "base/timeouts/moves.h"
#include "image/files/notes.h"
#include "image/keeper/copy_marks.h"
#include "image/keeper/pid_behind.h"
#include "image/keeper/process_stat.h"
#include "image/keeper/start_times.h"

namespace ferry::image::keeper {
namespace {

std::string job_of(const Identity& identity) {
  return fmt::format("{:x}", identity.job);
}

// What every user may read of a process.
constexpr std::array public_files{"stat", "statm", "status", "cmdline", "comm"};

tl::unexpected<Error> with_errno(int number) {
  return tl::unexpected(Error{.error_number = number});
}

// Any user may give a process that name, and any root directory. Nothing if it cannot be read.
std::optional<bool> is_own_keeper(int pid) {
  const Result<std::string> name = read_file(fmt::format("/proc/{}/comm", pid));
  if (!name) return std::nullopt;
  return *name == "ferry-keeper\n" &&
         read_file(fmt::format("/proc/{}/status", pid))
                 .value_or("")
                 .find(fmt::format("\nUid:\t{}\t", getuid())) != std::string::npos;
}

// A namespace's init has the keeper's name from its birth, so no other process is looked at twice.
// A new process with an old pid has a new inode.
std::vector<int> list_own_keepers() {
  static std::set<std::pair<int, ino_t>> others;
  const auto known = std::exchange(others, {});
  std::vector<int> keepers;
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir("/proc"), closedir);
  while (const dirent* const entry = listing ? readdir(listing.get()) : nullptr) {
    const std::pair process(std::atoi(entry->d_name), entry->d_ino);
    if (process.first == 0) continue;
    const auto is_keeper = known.contains(process) ? false : is_own_keeper(process.first);
    if (is_keeper == true) keepers.push_back(process.first);
    if (is_keeper == false) others.insert(others.end(), process);
  }
  return keepers;
}

Result<> signal_through(const std::string& directory, int number) {
  const Result<Fd> process = open_file(directory, O_RDONLY | O_DIRECTORY);
  if (!process)
    return with_errno(process.error().error_number == ENOENT ? ESRCH
                                                             : process.error().error_number);
  if (syscall(SYS_pidfd_send_signal, process->get(), number, nullptr, 0) == 0) return {};
  // Under a watch of changes, the kernel lets no signal leave the watch's pid namespace.
  if (errno == EINVAL) return number == 0 ? Result<>() : with_errno(EPERM);
  return with_errno(errno);
}

bool has_link(const std::string& root, const char* path) {
  struct stat link{};
  return lstat((root + path).c_str(), &link) == 0;
}

bool is_released(const std::string& root) {
  return !has_link(root, unreleased_path);
}

// Nothing if that copy has been retired meanwhile.
std::optional<Result<>> signal_copy(const std::string& root, int pid, int number) {
  const Result<Fd> senders = open_file(root + guest_mount, O_RDONLY | O_DIRECTORY);
  if (senders) flock(senders->get(), LOCK_SH | LOCK_NB);
  if (!has_link(root, host_name_path)) return std::nullopt;
  return signal_through(fmt::format("{}/proc/{}", root, pid), number);
}

// With hidepid, /proc lacks other users' processes.
Result<> signal_hosts_own(int pid, int number) {
  if (own_pid_in("/proc") != getpid()) return signal_through(fmt::format("/proc/{}", pid), number);
  return kill(pid, number) == 0 ? Result<>() : with_errno(errno);
}

std::string stat_of(const std::string& root, int pid) {
  return read_file(fmt::format("{}/proc/{}/stat", root, pid)).value_or("");
}

// Empty for another user's process.
std::string pid_namespace_of(int pid) {
  std::error_code hidden;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/ns/pid", pid), hidden);
}

// A rank's processes count only under the pids that they know.
std::vector<int> list_pids_outside_ranks() {
  std::vector<int> pids = list_pids();
  std::set<std::string> ranks;
  for (const int pid : list_own_keepers()) {
    if (has_link(fmt::format("/proc/{}/root", pid), job_path)) ranks.insert(pid_namespace_of(pid));
  }
  ranks.erase("");
  std::erase_if(pids, [&](int pid) { return ranks.contains(pid_namespace_of(pid)); });
  return pids;
}

}  // namespace

std::vector<int> list_pids(const std::string& root) {
  std::vector<int> pids;
  std::error_code error;
  std::filesystem::directory_iterator entry(root + "/proc", error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    if (const int pid = std::atoi(entry->path().filename().c_str())) pids.push_back(pid);
  }
  return pids;
}

NodeProcesses::NodeProcesses(const Identity& identity)
    : host_name_(identity.host_name), job_(job_of(identity)) {}

Result<> publish_host_name(const Identity& identity) {
  if (symlink(job_of(identity).c_str(), job_path) == 0 && symlink(".", unreleased_path) == 0 &&
      symlink(('@' + identity.host_name).c_str(), host_name_path) == 0)
    return {};
  return fail_errno("cannot make {}", host_name_path);
}

// A rank that moves within this host is here twice. Its old copy gets the signal until the new one
// runs, and the move passes it on. A new copy that does not run yet takes a signal from outside for
// one that has gone to both.
Result<> NodeProcesses::send_signal(int pid, int number) const {
  if (pid <= 0 || number < 0 || number >= NSIG) return with_errno(EINVAL);
  const Instant limit = Clock::now() + timeouts::neighbours_signal;
  for (;; std::this_thread::sleep_for(timeouts::neighbours_signal_poll_interval)) {
    const std::vector<std::string> roots = roots_to_signal(pid, number);
    if (roots.empty()) return is_at_home() ? signal_hosts_own(pid, number) : with_errno(ESRCH);
    auto root = std::ranges::find_if(roots, is_released);
    if (root == roots.end() && (number == 0 || Clock::now() > limit)) root = roots.begin();
    if (root == roots.end()) continue;
    if (const auto outcome = signal_copy(*root, pid, number)) return *outcome;
  }
}

std::vector<std::string> NodeProcesses::roots_to_signal(int pid, int number) const {
  std::vector<std::string> roots = roots_of_ranks_with(fmt::format("/proc/{}", pid));
  std::erase_if(roots, [pid](const std::string& root) {
    const bool is_built = numbers_in_link(root, start_time_prefix, pid)[1] != 0;
    return !is_built && !is_released(root);
  });
  // Nobody books the small pids, so the caller may mean another process than another job's.
  const auto is_own = std::bind_front(&NodeProcesses::is_of_own_job, this);
  if ((number != 0 && pid < small_pid_max) || std::ranges::any_of(roots, is_own))
    std::erase_if(roots, std::not_fn(is_own));
  return roots;
}

Result<std::string> NodeProcesses::read(int pid, std::string_view name) const {
  while (const std::optional<std::string> root = root_of(pid)) {
    if (std::ranges::count(public_files, name) == 0) return with_errno(EACCES);
    auto text = read_file(fmt::format("{}/proc/{}/{}", *root, pid, name));
    if (text) return name == "stat" && !root->empty() ? translated_stat(*text, *root) : *text;
    if (root_of(pid) == root) return text;  // otherwise it has just moved within this host
  }
  return with_errno(ENOENT);
}

std::optional<std::string> NodeProcesses::root_of(int pid) const {
  if (const auto listed = places_.find(pid); listed != places_.end()) {
    const Place& place = listed->second;
    const std::optional<StatLine> line = parse_stat_line(stat_of(place.root, pid));
    if (line && line->start_ticks == place.start_ticks) return place.root;
  }
  const std::string path = fmt::format("/proc/{}", pid);
  if (const auto roots = roots_of_ranks_with(path); !roots.empty()) return roots.front();
  return is_at_home() && has_link("", path.c_str()) ? std::optional("") : std::nullopt;
}

std::vector<ListedProcess> NodeProcesses::list(int after) const {
  if (after == 0) find_places();
  std::vector<ListedProcess> listed;
  for (auto next = places_.upper_bound(after);
       next != places_.end() && listed.size() < listed_processes_max; ++next)
    listed.push_back({next->first, next->second.parent});
  return listed;
}

void NodeProcesses::find_places() const {
  places_.clear();
  if (is_at_home()) {
    for (const int pid : list_pids_outside_ranks()) add_place("", pid);
  }
  const std::vector<std::string> roots = roots_of_ranks_with("/proc");
  for (const std::string& root : std::views::reverse(roots)) {
    for (const int pid : list_pids(root)) add_place(root, pid);
  }
}

// The kernel's threads are children of the host's process 2, so a rank would take them for
// siblings.
void NodeProcesses::add_place(const std::string& root, int pid) const {
  constexpr unsigned kernel_thread_flag = 0x200000;
  const std::string text = stat_of(root, pid);
  const std::optional<StatLine> line = parse_stat_line(text);
  if (!line) return;
  Place place{.root = root, .start_ticks = line->start_ticks};
  std::istringstream fields(text.substr(line->parent_offset));
  std::int64_t skipped = 0;
  unsigned flags = 0;
  fields >> place.parent >> skipped >> skipped >> skipped >> skipped >> flags;
  if ((flags & kernel_thread_flag) == 0) places_[pid] = place;
}

// After a move within this host, the rank's old processes may still be there.
Result<> NodeProcesses::connect(int socket, const std::string& path) const {
  const std::vector<std::string> roots = roots_of_ranks_with(path);
  if (roots.empty()) return with_errno(ENOENT);
  sockaddr_un address{.sun_family = AF_UNIX};
  (roots.front() + path).copy(address.sun_path, sizeof address.sun_path - 1);
  if (::connect(socket, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0) return {};
  return with_errno(errno);
}

std::vector<std::string> NodeProcesses::roots_of_ranks_with(const std::string& path) const {
  std::multimap<std::pair<time_t, long>, std::string> by_age;
  for (const int keeper : list_own_keepers()) {
    const std::string root = fmt::format("/proc/{}/root", keeper);
    std::error_code gone;
    struct stat link{};
    if (std::filesystem::read_symlink(root + host_name_path, gone) == '@' + host_name_ &&
        std::filesystem::exists(root + path, gone) &&
        lstat((root + host_name_path).c_str(), &link) == 0)
      by_age.emplace(std::pair(-link.st_mtim.tv_sec, -link.st_mtim.tv_nsec), root);
  }
  const auto roots = std::views::values(by_age);
  return {roots.begin(), roots.end()};
}

bool NodeProcesses::is_of_own_job(const std::string& root) const {
  std::error_code gone;
  return std::filesystem::read_symlink(root + job_path, gone) == job_;
}

bool NodeProcesses::is_at_home() const {
  utsname names{};
  return uname(&names) == 0 && host_name_ == names.nodename;
}

}  // namespace ferry::image::keeper
