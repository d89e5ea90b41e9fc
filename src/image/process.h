// A process that can be moved, as the agent that hosts it sees it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/resource_limit.h"
#include "image/keeper/pid_range.h"
#include "image/local/parted.h"
#include "image/local/store.h"

namespace ferry::image {

class GroupMemoryHoldings;
class LocalCopy;

// A descriptor that leads to the host. It is not part of the image: each host supplies its own.
struct ExternalFd {
  int number = 0;  // in the process
  Fd descriptor;
};

// In bytes. It is called on the thread that sends or receives a process.
using FreeMemory = std::function<std::uint64_t()>;

// What a host gives a process, at its start and again after each move.
struct HostResources {
  std::vector<ExternalFd> external_fds;              // standard input, output and error among them
  std::vector<int> cpus;                             // empty: wherever the host may run
  std::string scratch_directory;                     // a new name, for a process without namespaces
  FreeMemory free_memory;                            // if the host can tell
  local::Scope local_scope;                          // for an arrival
  std::shared_ptr<const local::LeftView> left_view;  // for a rank of a parted group that comes back
  std::string cpu_warning;  // for an arrival, why it cannot be bound as the user has asked
  // What its keeper watches, if the job has other hosts.
  std::shared_ptr<local::SystemChanges> system_changes;  // for a job of root's
  bool watches_fuse = false;
};

struct Launch {
  std::vector<std::string> arguments;  // the first is looked up in the environment's PATH
  std::vector<std::string> environment;
  std::string working_directory;
  bool falls_back_to_tmp = false;
  std::optional<std::uint32_t> umask;  // by default this process's
  std::vector<ResourceLimit> limits;
  std::uint64_t job = 0;  // with `index`, chooses a pid that no other process of the job has
  std::uint32_t index = 0;
  std::uint32_t count = 1;  // of the job's processes, which divide the other pids among them
  std::optional<keeper::Seat> seat;  // chooses its share of them; by default `index` does
  bool movable = true;               // false: a plain child process, in no namespace
  DeclaredDirectories read_only;     // see read_only_input.h
};

// Kills the process and its descendants when it is destroyed, and when the host dies.
class Process {
 public:
  // Where the kernel denies namespaces the process still runs, and Checkpointer refuses it. A
  // program that cannot be executed gives an error with execve's error number.
  static Result<std::unique_ptr<Process>> start(const Launch& launch, HostResources host_resources);
  ~Process();

  int pid() const;          // of the main process, as the host's shell sees it
  int keeper_pid() const;   // the ancestor of all its processes
  int exit_notice() const;  // a descriptor that turns readable when the first process has ended
  std::optional<int> wait_status();  // of the first process; the others may run on
  bool has_processes() const;
  const std::string& scratch_path() const;  // as its keeper sees it
  std::vector<std::string> process_names() const;
  bool is_ending() const;  // or has ended, with all its processes
  void send_signal(int number);
  void let_run_on();  // from now on, neither this object's end nor the host's kills its processes
  Result<> deliver(ByteView late_signals);  // from Checkpointer::late_signals() on the last host
  Result<> deliver_to_all(int number);      // likewise, for one of Slurm's that it has missed

  void set_main_pid(int own_pid);  // the one that uses MPI, by the id that it sees
  void forget_main_pid();
  Result<Fd> main_exit_notice() const;  // empty if it has ended already
  Result<> check_start() const;         // an error says why it can never move

  // These three may be called while another thread moves the process.

  // See LockGate::block(). It holds for the process's children too.
  Result<> block_lock_calls(const std::set<std::uint64_t>& inodes);

  // A process on another host waits for one of its locks, so the next freeze should wait for the
  // end of its critical section.
  void note_lock_waiter();

  // Finds, on any thread, the paths that the process has open for writing, or has written on a
  // network file system. A file server is asked only for the name of a file that seems deleted.
  std::function<std::set<std::string>()> finder_of_written_paths() const;

  // The copy of its local files that it has come with. Null if it sees this host's real paths.
  std::shared_ptr<local::Store> store() const;
  const std::optional<local::LeftHost>& left_host() const;  // also if it has come with no files

  // If it has come in a wave of a parted group. The later waves need that copy, so keep it until
  // then.
  std::shared_ptr<LocalCopy> take_parted_copy();

  std::shared_ptr<GroupMemoryHoldings> group_memory() const;  // never null

  struct State;
  explicit Process(std::unique_ptr<State> state);
  State& state() { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

}  // namespace ferry::image
