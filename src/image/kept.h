// The host's handle on a keeper and on the process that it keeps. Destroying it ends both.
#pragma once

#include <memory>

#include "image/keeper/orders.h"
#include "image/local/system_changes.h"
#include "image/process.h"

namespace ferry::image {

// Identifies an external descriptor, to distinguish it from a descriptor that the program has
// redirected.
struct ExternalFdMark {
  int number = 0;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  int access_mode = 0;
  bool is_terminal = false;
};
Result<std::vector<ExternalFdMark>> marks_of(const std::vector<ExternalFd>& external_fds);

class Kept {
 public:
  const std::string& scratch_path() const { return scratch_path_; }

  // Fills in the orders' scratch directory, CPUs and external descriptors from `host_resources`.
  static Result<std::unique_ptr<Kept>> start(keeper::Orders orders,
                                             const HostResources& host_resources,
                                             std::optional<keeper::ExecSettings> settings = {});
  ~Kept();

  // Of the first process. Once that has ended, of the keeper, which sees the same files.
  int pid() const { return wait_status() ? keeper_pid_ : pid_; }
  int keeper_pid() const { return keeper_pid_; }
  int pidfd() const { return pidfd_.get(); }  // only in namespaces
  const keeper::Started& started() const { return started_; }
  int socket() const { return socket_.get(); }
  std::optional<int> wait_status() const;
  std::optional<int> status_of_exit() const;  // the same, unless the first process was killed
  Result<> await_end() const;                 // of a first process that is known to be ending
  void ask(const keeper::Request& request) const;
  void guard(const keeper::GuardStore& store);  // until this is destroyed

  // The counter of the process's pid namespace. The kernel shows it only to processes inside.
  Result<keeper::PidCounter> pid_counter() const { return access_pid_counter({}); }
  Result<> set_last_pid(std::int32_t pid) const;

  // Of all its processes, once those in `restored` have been set.
  Result<std::vector<keeper::StartTime>> start_times(
      std::vector<keeper::StartTime> restored = {}) const;

  // The points of the FUSE mounts that the rank, which must be stopped, has not used on this host.
  Result<std::vector<std::string>> unused_fuse_mounts() const;

 private:
  Result<std::string> ask_and_wait(const keeper::Request& request) const;
  Result<> spawn(std::optional<keeper::ExecSettings> settings);
  Result<keeper::PidCounter> access_pid_counter(const keeper::AccessPidCounter& request) const;
  Result<> send_orders(const keeper::Orders& orders, const HostResources& host_resources) const;
  Result<> await_start();

  std::shared_ptr<const local::SystemChanges::Watch> watch_;  // for a job of root's
  Fd socket_;
  Fd pidfd_;
  int keeper_pid_ = 0;
  int pid_ = 0;
  keeper::Started started_;
  std::string scratch_path_;       // as the process sees it
  std::string scratch_directory_;  // to remove if the keeper is killed
  bool guards_stores_ = false;
};

}  // namespace ferry::image
