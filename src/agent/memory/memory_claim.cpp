#include "agent/memory/memory_claim.h"

#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <set>

#include "agent/memory/memory.h"
#include "base/text.h"
#include "base/timeouts/memory.h"
#include "image/proc.h"
#include "net/unix_socket_owner.h"

namespace ferry::agent {
namespace {

constexpr std::string_view prefix = "@ferry-claim-";
constexpr std::size_t measured_claims_max = 64;  // the others count with the growth that they state

struct Claim {
  std::uint64_t job, group, pid_namespace, pid, peak_mebibytes, growth_mebibytes,
      arriving_mebibytes;
  std::vector<std::uint64_t> outer_groups;
};

// A name has little room. Two groups that are taken for one only make a booking more careful.
std::uint64_t short_id(const OuterLimit& limit) {
  return limit.group & 0xffffff;
}

std::string name_outer_groups() {
  std::string text;
  for (const OuterLimit& limit : outer_limits()) text += fmt::format("-{:x}", short_id(limit));
  return text;
}

std::optional<Claim> parse_claim(std::string_view line) {
  const std::size_t at = line.find(prefix);
  if (at == line.npos) return std::nullopt;
  std::vector<std::uint64_t> numbers;
  for (const std::string_view word : split(line.substr(at + prefix.size()), "-"))
    numbers.push_back(parse_number<std::uint64_t>(word, 16).value_or(0));
  if (numbers.size() < 7) return std::nullopt;
  return Claim{numbers[0], numbers[1], numbers[2], numbers[3],
               numbers[4], numbers[5], numbers[6], {numbers.begin() + 7, numbers.end()}};
}

// The growth that a claim states may be a second old.
std::uint64_t measure_growth(const Claim& claim) {
  const auto agent = static_cast<int>(claim.pid);
  std::uint64_t bytes = claim.peak_mebibytes * mebibyte;
  for (const int pid : image::with_descendants(agent)) {
    if (pid != agent) bytes -= std::min(bytes, private_memory_bytes(pid));
  }
  return bytes;
}

std::uint64_t own_pid_namespace() {
  struct stat status{};
  stat("/proc/self/ns/pid", &status);
  return status.st_ino;
}

// Each network namespace has a list of sockets, which any of its processes shows to every user.
std::vector<std::string> find_socket_lists() {
  std::vector<std::string> lists;
  std::set<ino_t> seen;
  const auto add = [&](const std::string& path) {
    if (struct stat list{}; stat(path.c_str(), &list) == 0 && seen.insert(list.st_ino).second)
      lists.push_back(path);
  };
  add("/proc/net/unix");
  for (const auto& entry : image::list_directory("/proc").value_or(image::FilePaths())) {
    if (parse_number<int>(entry.filename().native())) add(entry / "net/unix");
  }
  return lists;
}

std::string read_sockets_of_host() {
  static std::mutex mutex;
  static std::vector<std::string> lists;
  static Instant expires_at;
  const std::scoped_lock lock(mutex);
  if (Clock::now() >= expires_at) {
    lists = find_socket_lists();
    expires_at = Clock::now() + timeouts::memory_report_interval_min;
  }
  std::string sockets;
  for (const std::string& list : lists) sockets += read_file(list).value_or("");
  return sockets;
}

}  // namespace

MemoryClaim::MemoryClaim(JobId job)
    : job_(job), group_(limited_group()), pid_namespace_(own_pid_namespace()) {
  publish(0, 0, 0);
}

void MemoryClaim::publish(std::uint64_t peak_bytes, std::uint64_t growth_bytes,
                          std::uint64_t arriving_bytes) {
  static const std::string outer_groups = name_outer_groups();
  std::string name = fmt::format("{}{:x}-{:x}-{:x}-{:x}-{:x}-{:x}-{:x}{}", prefix, job_, group_,
                                 pid_namespace_, getpid(), peak_bytes / mebibyte,
                                 growth_bytes / mebibyte, arriving_bytes / mebibyte, outer_groups);
  if (name == name_) return;
  Fd socket = net::bind_abstract_name(std::string_view(name).substr(1));
  if (!socket) return;
  socket_ = std::move(socket);
  name_ = std::move(name);
}

MemoryClaim::Growth MemoryClaim::of_other_jobs(Until until) const {
  Growth growth;
  std::size_t measured = 0;
  const std::uint64_t own_group = limited_group();  // a limit may have come since the start
  std::map<std::uint64_t, std::uint64_t> by_outer_group;
  const std::string sockets = read_sockets_of_host();
  for (const std::string_view line : split(sockets, "\n")) {
    const std::optional<Claim> claim = parse_claim(line);
    if (!claim || claim->job == job_) continue;
    // /proc may hide the processes of other users.
    const bool can_measure = claim->pid_namespace == pid_namespace_ &&
                             ++measured <= measured_claims_max &&
                             private_memory_bytes(static_cast<int>(claim->pid)) > 0;
    std::uint64_t bytes = can_measure ? measure_growth(*claim) : claim->growth_mebibytes * mebibyte;
    if (until == Until::arrived) bytes = std::min(bytes, claim->arriving_mebibytes * mebibyte);
    growth.on_machine_bytes += bytes;
    if (claim->group == own_group) growth.in_group_bytes += bytes;
    for (const std::uint64_t group : claim->outer_groups) by_outer_group[group] += bytes;
  }
  // Growth under an outer limit takes from this group only once the rest of that limit is used up.
  for (const OuterLimit& outer : outer_limits()) {
    const std::uint64_t bytes = by_outer_group[short_id(outer)];
    if (bytes == 0) continue;
    const std::uint64_t rest =
        outer.available_bytes - std::min(outer.available_bytes, available_memory_bytes());
    growth.in_group_bytes = std::max(growth.in_group_bytes, bytes - std::min(bytes, rest));
  }
  return growth;
}

}  // namespace ferry::agent
