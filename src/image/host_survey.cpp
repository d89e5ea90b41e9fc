#include "image/host_survey.h"

#include <filesystem>

#include "base/catching.h"
#include "image/files/notes.h"
#include "image/files/others_maps.h"
#include "image/files/sharers.h"
#include "image/numa/slices.h"
#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

// This process and its ranks'. It may have inherited other children, in its own pid namespace.
std::set<int> hosted_processes() {
  const std::string own = pid_namespace_of(getpid());
  std::set<int> hosted{getpid()};
  for (const int pid : with_descendants(getpid())) {
    if (pid_namespace_of(pid) != own) hosted.insert(pid);
  }
  return hosted;
}

}  // namespace

std::vector<OutsiderWrite> list_outsider_writes() {
  std::vector<OutsiderWrite> found;
  const std::set<int> hosted = hosted_processes();
  for (const int pid : list_proc(getpid(), "..").value_or(std::vector<int>())) {
    if (hosted.contains(pid)) continue;
    for (const auto& [path, link] : open_for_writing(pid)) found.push_back({pid, path, link});
  }
  return found;
}

std::string pid_namespace_of(int pid) {
  return read_link(proc_path(pid, "ns/pid")).value_or("");
}

const NeighbourRank* HostSurvey::rank_in(const std::string& pid_namespace) {
  const auto& ranks = by_namespace_.get([this] {
    std::map<std::string, NeighbourRank> found;
    for (const NeighbourRank& each : ranks_) found[pid_namespace_of(each.pid)] = each;
    found.erase("");
    return found;
  });
  const auto found = ranks.find(pid_namespace);
  return found != ranks.end() ? &found->second : nullptr;
}

std::optional<std::uint32_t> HostSurvey::mate_left_by(int pid) {
  const NeighbourRank* const own = rank_in(pid_namespace_of(pid));
  for (const NeighbourRank& other : ranks_) {
    if (own != nullptr && other.stays && other.first_node == own->first_node) return other.rank;
  }
  return std::nullopt;
}

const std::vector<NeighbourRank>& HostSurvey::ranks_with_ipc_notes() {
  return with_ipc_notes_.get([this] {
    std::vector<NeighbourRank> found = ranks_;
    std::erase_if(found, [](const NeighbourRank& each) {
      std::error_code error;
      return std::filesystem::is_empty(seen_by(each.pid, ipc_notes_directory), error) || error;
    });
    return found;
  });
}

Result<HostSurvey::Uses> HostSurvey::scan_uses(bool on_every_cpu) {
  const int self = getpid();
  const std::vector<int> pids = FERRY_TRY(list_proc(self, ".."));
  std::vector<Result<Uses>> found(pids.size());
  const auto scan = [&](std::size_t i) {
    if (pids[i] != 0 && pids[i] != self)
      found[i] = catching([&]() -> Result<Uses> { return uses_of(pids[i]); });
  };
  if (on_every_cpu) on_all_cpus(pids.size(), scan);
  for (std::size_t i = 0; !on_every_cpu && i < pids.size(); ++i) scan(i);
  Uses uses;
  for (Result<Uses>& each : found) {
    if (!each) return tl::unexpected(each.error());
    uses.by_path.merge(each->by_path);
    uses.by_inode.merge(each->by_inode);
    uses.stuck.merge(each->stuck);
  }
  return uses;
}

HostSurvey::Uses HostSurvey::uses_of(int pid) {
  Uses uses;
  if (is_missing(read_link(proc_path(pid, "exe"))))
    return uses;  // one of the kernel's many threads
  const std::optional<std::string> maps = read_maps_unless_stuck(pid);
  if (!maps) uses.stuck.insert(pid);
  for (const SmapsEntry& entry : parse_smaps(maps ? std::string_view(*maps) : "")) {
    if (!entry.shared()) continue;
    uses.by_path.emplace(entry.name, pid);
    uses.by_inode.emplace(entry.inode, pid);
  }
  for (const auto& [path, link] : open_for_writing(pid)) uses.by_path.emplace(path, pid);
  return uses;
}

Result<std::set<int>> HostSurvey::possible_sharers(const std::string& path, std::uint64_t inode,
                                                   bool is_stopped) {
  const Result<Uses>& uses = uses_.get([&] { return scan_uses(is_stopped); });
  if (!uses) return tl::unexpected(uses.error());
  std::set<int> pids = uses->stuck;
  for (auto [use, end] = uses->by_path.equal_range(path); use != end; ++use)
    pids.insert(use->second);
  for (auto [use, end] = uses->by_inode.equal_range(inode); use != end; ++use)
    pids.insert(use->second);
  return pids;
}

std::set<int> HostSurvey::possible_holders(const std::string& path) {
  const auto& holders = holders_.get([] {
    std::map<std::string, std::set<int>> found;
    for (const int pid : list_proc(getpid(), "..").value_or(std::vector<int>())) {
      for (const auto& link : list_directory(proc_path(pid, "fd")).value_or(FilePaths()))
        found[read_link(link).value_or("")].insert(pid);
    }
    return found;
  });
  const auto found = holders.find(path);
  return found != holders.end() ? found->second : std::set<int>();
}

}  // namespace ferry::image
