#include "agent/memory/memory_claim.h"

#include <sys/stat.h>
#include <unistd.h>

#include <map>

#include "agent/memory/memory.h"
#include "base/text.h"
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

// Anybody can bind a claim's name. So another user's counts only as far as that user's own limits
// would let it come true, and only under the limits that it really has.
class ClaimCheck {
 public:
  ClaimCheck(int own_socket, std::string_view own_name, std::uint64_t pid_namespace)
      : own_socket_(own_socket), own_name_(own_name), pid_namespace_(pid_namespace) {}

  // `line` is the claim's in /proc/net/unix. Corrects the claim's groups.
  std::uint64_t possible_part(std::uint64_t bytes, Claim& claim, std::string_view line) {
    const std::optional<uid_t> user = owner_of(line);
    if (user ? user == 0U || user == geteuid() : !kernel_names_owners()) return bytes;
    const std::vector<OuterLimit> limits = limits_of_process(std::to_string(claim.pid));
    if (!user || !names_process_of(*user, claim)) return 0;
    claim.group = limits.empty() ? 0 : limits.back().group;
    claim.outer_groups.clear();
    for (const OuterLimit& limit : limits) {
      bytes = std::min(bytes, less(limit.available_bytes, claimed_bytes_[limit.group]));
      claim.outer_groups.push_back(short_id(limit));
    }
    for (const OuterLimit& limit : limits) claimed_bytes_[limit.group] += bytes;
    return bytes;
  }

 private:
  // A name can hold a line break, and so forge a line with the inode of somebody else's socket.
  static std::optional<uid_t> owner_of(std::string_view line) {
    constexpr std::size_t inode_column = 6;
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() <= inode_column) return std::nullopt;
    return net::find_unix_socket_owner(image::leading_number(words[inode_column]),
                                       line.substr(line.find(prefix) + 1));
  }

  bool kernel_names_owners() const {
    struct stat status{};
    return fstat(own_socket_, &status) == 0 &&
           net::find_unix_socket_owner(status.st_ino, own_name_.substr(1));
  }

  bool names_process_of(uid_t user, const Claim& claim) const {
    if (claim.pid_namespace != pid_namespace_) return false;
    const auto status = read_file(fmt::format("/proc/{}/status", claim.pid));
    return status && image::leading_number(image::value_after(*status, "Uid")) == user &&
           !image::value_after(*status, "VmRSS").empty();  // a zombie has left its groups
  }

  int own_socket_;
  std::string_view own_name_;
  std::uint64_t pid_namespace_;
  std::map<std::uint64_t, std::uint64_t> claimed_bytes_;  // so far, by group
};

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
  ClaimCheck check(socket_.get(), name_, pid_namespace_);
  std::map<std::uint64_t, std::uint64_t> by_outer_group;
  const std::string sockets = read_file("/proc/net/unix").value_or("");
  for (const std::string_view line : split(sockets, "\n")) {
    std::optional<Claim> claim = parse_claim(line);
    if (!claim || claim->job == job_) continue;
    // /proc may hide the processes of other users.
    const bool can_measure = claim->pid_namespace == pid_namespace_ &&
                             ++measured <= measured_claims_max &&
                             private_memory_bytes(static_cast<int>(claim->pid)) > 0;
    std::uint64_t bytes = can_measure ? measure_growth(*claim) : claim->growth_mebibytes * mebibyte;
    if (until == Until::arrived) bytes = std::min(bytes, claim->arriving_mebibytes * mebibyte);
    // Where jobs have no limits, another user could as well take the memory itself.
    if (group_ != 0 && bytes > 0) bytes = check.possible_part(bytes, *claim, line);
    growth.on_machine_bytes += bytes;
    if (claim->group == group_) growth.in_group_bytes += bytes;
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
