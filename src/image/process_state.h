// What a host knows about a process beyond what the kernel can tell it.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "base/loss.h"
#include "image/cpu/needs.h"
#include "image/files/file.h"
#include "image/files/lock_gate.h"
#include "image/files/mounts.h"
#include "image/files/write_errors.h"
#include "image/gate/gate.h"
#include "image/gpu/use.h"
#include "image/group_memory/group_memory.h"
#include "image/host_survey.h"
#include "image/kept.h"
#include "image/memory/ranges.h"
#include "image/process_tree.h"
#include "image/properties/keyrings.h"
#include "image/software/copies.h"
#include "image/threads/signals.h"

namespace ferry::image {

// What a replay has mapped in a rank's main process. A range that is not mapped is empty.
struct ReplayBuffers {
  int pid = 0;
  std::uint64_t control = 0;  // the address of the library's replay::Control
  Range log;                  // with the twin's pointer table

  bool is_empty() const { return log.size == 0; }
};

struct Process::State {
  std::unique_ptr<Kept> kept;
  Result<keeper::Identity> identity;       // or why the process cannot move
  std::atomic<std::int32_t> main_pid = 0;  // as the rank sees it; 0 until it is known
  std::atomic<int> main_host_pid = 0;
  std::vector<ExternalFdMark> external_fds;
  std::vector<int> cpus;
  CpuNeeds cpu;
  Mounts first_mounts;            // those that the host has given it
  DeclaredDirectories read_only;  // by the launch, and by each drain so far
  Keys first_keys = inherited_keys();
  std::shared_ptr<local::Store> store;
  std::optional<local::LeftHost> left_host;
  std::shared_ptr<LocalCopy> parted_copy;
  Duration first_arrived{};  // zero unless it has come back to a copy; see IdTable
  CarriedSoftware software;
  const std::shared_ptr<GroupMemoryHoldings> group_memory = std::make_shared<GroupMemoryHoldings>();
  const std::shared_ptr<gpu::Use> gpu = std::make_shared<gpu::Use>();
  std::set<Inode> replacements;  // files with which other machines have replaced files that it uses
  WriteErrors write_errors;
  LockGate lock_gate;
  ReplayBuffers replay_buffers;  // outlast their move if the rank could not be stopped at its end
  std::atomic<bool> has_lock_waiter = false;  // until the next freeze
  AcceptedLosses accepted;                    // by the move that is under way
  std::weak_ptr<HostSurvey> shared_survey;    // likewise, for its present step
  FreeMemory free_memory;                     // likewise, at its source
  std::set<std::string> warnings;  // of its arrival, about changes that cannot affect results
  // By the pid that the rank sees. The source passes on these too, as late signals.
  std::map<std::int32_t, PendingSignals> signals_before_arrival;
  std::uint64_t keepers_signals_at_arrival = 0;  // see pending_signal_set()

  const std::shared_ptr<Gate> gate = std::make_shared<Gate>();

  // Plans `read_only` for a keeper on this host, and adds the result to `first_mounts`.
  Result<keeper::ReadOnlyMounts> plan_read_only();

  // A rank that moves outside a transfer makes its own.
  std::shared_ptr<HostSurvey> host_survey() const {
    const auto shared = shared_survey.lock();
    return shared ? shared : std::make_shared<HostSurvey>();
  }

  // Its neighbours may be moving too.
  std::uint64_t share_of_free_memory() const {
    const std::size_t ranks = std::max<std::size_t>(host_survey()->rank_count(), 1);
    return free_memory ? free_memory() / ranks : UINT64_MAX;
  }

  // It must have an identity.
  Result<TreeMembers> list_tree() const {
    return image::list_tree(kept->keeper_pid(), identity->pid, main_pid, kept->status_of_exit());
  }
};

}  // namespace ferry::image
