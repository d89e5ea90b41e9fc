// The processes that a rank would see under mpirun, and that its pid namespace hides: those of the
// other ranks that have its host name, and the host's own while it runs on the host of that name.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::image::keeper {

std::vector<int> list_pids();  // in the caller's /proc

// Lets the other ranks of that name find this one. Call it once `guest_mount` is there.
Result<> publish_host_name(const std::string& host_name);

// For a process outside the rank's namespaces. Each error has the number for the rank's errno.
class NodeProcesses {
 public:
  explicit NodeProcesses(std::string host_name) : host_name_(std::move(host_name)) {}

  Result<> send_signal(int pid, int number) const;
  Result<std::string> read(int pid, std::string_view name) const;  // of a file in /proc/PID

 private:
  std::vector<std::string> roots_of_ranks_with(int pid) const;
  bool is_at_home() const;

  std::string host_name_;
};

}  // namespace ferry::image::keeper
