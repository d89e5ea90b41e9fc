// What the kernel keeps for each thread.
#pragma once

#include "image/numa/policy.h"
#include "image/properties/property.h"
#include "image/threads/cpu_times.h"
#include "image/threads/scheduling.h"
#include "image/threads/signals.h"
#include "image/threads/vector_registers.h"

namespace ferry::image {

// Where the kernel tells a thread its CPU (restartable sequences).
struct RseqArea {
  Address address = 0;
  std::uint32_t size = 0;
  std::uint32_t signature = 0;
};

struct Thread {
  std::int32_t id = 0;  // as the process knows it
  std::string name;
  std::array<std::uint64_t, sizeof(Registers) / 8> registers{};
  VectorRegisters vector_registers;
  std::optional<Duration> call_deadline;
  std::uint64_t blocked_signals = 0;
  PendingSignals pending_signals;
  std::array<std::uint64_t, 3> signal_stack{};
  Address id_address = 0;  // cleared when it ends, for pthread_join
  Range robust_list;
  RseqArea rseq;
  std::vector<std::uint32_t> cpu_places;  // indexes into its host's list of CPUs; empty means all
  std::int32_t niceness = 0;
  std::optional<Scheduling> scheduling;
  NumaPolicy numa_policy;
  std::uint64_t timer_slack_nanoseconds = 0;
  Duration cpu_time{};  // on this host
  ResourceUsage usage;  // likewise
  Properties properties;
};

Result<int> own_thread_id(int thread);
Result<int> highest_thread_id(int pid);

// A thread that is stopped in a restartable sequence must go on at the sequence's abort handler.
Result<> abort_restartable_sequence(const RemoteMemory& memory, int thread, Registers& registers);

// Captures everything but the thread's deadline, pending signals and properties. `cpus` are those
// of the process's HostResources.
Result<Thread> capture_thread(Tracee& tracee, int host_id, const std::vector<int>& cpus);

// By the ids that the process knows.
using HostThreadIds = std::map<std::int32_t, int>;

// Creates those of these threads that `made` lacks, and adds them.
Result<> create_threads(Tracee& restore_target, std::vector<std::int32_t> ids, HostThreadIds& made);

// Memory and signal actions must be in place. The thread loses the restore target's privileges.
Result<> restore_thread(Tracee& restore_target, int host_id, const Thread& thread, int own_pid,
                        const std::vector<int>& cpus);

// As many of them as the kernel allows, with ids of its choice. Returns their host ids.
Result<std::vector<int>> create_unnumbered_threads(Tracee& tracee, std::size_t count);

}  // namespace ferry::image
