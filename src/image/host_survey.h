// What the ranks that leave a host together need to know about its other processes. Each scan is
// made once, when the first rank needs it, and only narrows down whom each rank must look at. So a
// host makes a new survey for each step of a move. Any thread may use it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "image/shared_scan.h"

namespace ferry::image {

struct NeighbourRank {
  int pid = 0;  // of its keeper
  std::uint32_t rank = 0;
  std::uint64_t copy = 0;  // equal for ranks that move with one copy of their local files; else 0
  std::uint32_t first_node = 0;
  bool stays = false;  // while others leave
};

std::string pid_namespace_of(int pid);  // empty if it cannot be read

// A file that a process has open for writing, if that is no part of this process's ranks.
struct OutsiderWrite {
  int pid = 0;
  std::string path;
  std::string link;  // in /proc
};
std::vector<OutsiderWrite> list_outsider_writes();

class HostSurvey {
 public:
  // All the ranks of the job on this host, those that leave among them.
  explicit HostSurvey(std::vector<NeighbourRank> ranks = {}, bool has_script = false)
      : ranks_(std::move(ranks)), has_script_(has_script) {}

  bool has_script() const { return has_script_; }  // the job's script or launcher runs on this host
  // A rank that stays, and that began on one node with the rank of that process.
  std::optional<std::uint32_t> mate_left_by(int pid);

  std::size_t rank_count() const { return ranks_.size(); }
  const NeighbourRank* rank_in(const std::string& pid_namespace);  // null if it is no rank's

  // Those that have made or looked up a System V object or a message queue.
  const std::vector<NeighbourRank>& ranks_with_ipc_notes();

  // The processes that may have a file open for writing, or share its pages. For a rank that
  // is stopped, the scan takes all CPUs.
  Result<std::set<int>> possible_sharers(const std::string& path, std::uint64_t inode,
                                         bool is_stopped);

  // Those that have something open by that path, in any way.
  std::set<int> possible_holders(const std::string& path);

 private:
  struct Uses {
    std::multimap<std::string, int> by_path;
    std::multimap<std::uint64_t, int> by_inode;
    std::set<int> stuck;  // in the kernel, so that their mappings cannot be read
  };

  static Uses uses_of(int pid);
  static Result<Uses> scan_uses(bool on_every_cpu);

  const std::vector<NeighbourRank> ranks_;
  const bool has_script_;
  SharedScan<std::map<std::string, NeighbourRank>> by_namespace_;
  SharedScan<std::vector<NeighbourRank>> with_ipc_notes_;
  SharedScan<Result<Uses>> uses_;
  SharedScan<std::map<std::string, std::set<int>>> holders_;
};

}  // namespace ferry::image
