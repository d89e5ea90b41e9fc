// The processes that a rank would see under mpirun, and that its pid namespace hides: those of the
// other ranks that have its host name, and the host's own while it runs on the host of that name.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "image/keeper/orders.h"
#include "image/keeper/owner_requests.h"

namespace ferry::image::keeper {

std::vector<int> list_pids(const std::string& root = "");  // in the /proc below that directory

// Lets the other ranks of that name find this one. Call it once `guest_mount` is there.
Result<> publish_host_name(const Identity& identity);

// For a process outside the rank's namespaces. Each error has the number for the rank's errno.
class NodeProcesses {
 public:
  explicit NodeProcesses(const Identity& identity);

  Result<> send_signal(int pid, int number) const;
  Result<std::string> read(int pid, std::string_view name) const;  // of a file in /proc/PID
  Result<> connect(int socket, const std::string& path) const;     // that only another rank sees

  // The next few in the order of their pids. A listing begins after 0.
  std::vector<ListedProcess> list(int after) const;

 private:
  struct Place {
    std::string root;  // of its rank; empty for one of the host's own
    std::int32_t parent = 0;
    std::uint64_t start_ticks = 0;
  };

  void find_places() const;
  void add_place(const std::string& root, int pid) const;
  std::optional<std::string> root_of(int pid) const;
  std::vector<std::string> roots_of_ranks_with(const std::string& path) const;  // newest first
  std::vector<std::string> roots_to_signal(int pid, int number) const;
  bool is_of_own_job(const std::string& root) const;
  bool is_at_home() const;

  std::string host_name_;
  std::string job_;
  // From the latest listing. ps goes on to read each process, and each would take a search of all.
  mutable std::map<int, Place> places_;
};

}  // namespace ferry::image::keeper
