// Finds NFS, BeeGFS or FUSE files that several processes on one host write. On one host they share
// one cache. Two hosts would each write back whole pages, and each append at the end that it knows,
// so they would overwrite each other's records. So would they under locks that stay within a host.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/loss.h"
#include "base/time.h"
#include "image/host_survey.h"

namespace ferry::image {

// With `cached`, no file is flushed, and the latest writes are missed. The file server is then
// asked only about a closed file that two processes have written.
enum class NfsAttributes : bool { cached, current };

// The network files that the process or its children have written. Some may be gone.
std::set<std::string> noted_network_paths(int pid);

// The processes from which a move would separate a process.
struct Neighbours {
  std::vector<int> pids;  // of the ranks' keepers; may include the process's own
  bool job_has_other_nodes = false;
  bool includes_outsiders = false;  // the host's processes that are no part of a rank
};

struct SharedWrite {
  std::string path;
  int outsider = 0;  // the other writer's pid, unless that is a rank
};

// Finds the shared files. It lists the neighbours' written paths only once, when they are first
// needed. Any thread may use it.
class NfsWriters {
 public:
  NfsWriters(Neighbours neighbours, NfsAttributes attributes)
      : neighbours_(std::move(neighbours)), attributes_(attributes) {}

  // The files that the process and a neighbour both have open for writing or have written, neither
  // through MPI-IO nor with locks on both sides. Fortran opens its input for writing too, so an
  // open file that can be read counts only if it has changed since `started`, a Unix time. `pid`
  // stands for its descendants too. Of an outsider, only its open files are known.
  std::vector<SharedWrite> unlocked_shared_files(int pid, Duration started);

  // Whether the process and a neighbour have both updated files, and the notes of either have
  // overflowed.
  bool may_have_forgotten(int pid);

 private:
  const std::multimap<std::string, int>& pids_by_path();
  const std::multimap<std::uint64_t, int>& pids_by_open_inode();
  const std::vector<OutsiderWrite>& outsider_writes();

  Neighbours neighbours_;
  NfsAttributes attributes_;
  SharedScan<std::multimap<std::string, int>> pids_by_path_;
  SharedScan<std::multimap<std::uint64_t, int>> pids_by_open_inode_;
  SharedScan<std::vector<OutsiderWrite>> outsiders_;
  SharedScan<std::vector<int>> overflowed_;
};

// Call this for such a file if no other node writes it.
Result<> check_separation(const SharedWrite& write, const AcceptedLosses& accepted);

}  // namespace ferry::image
