// What a host and a keeper say to each other, one packet each. The keeper is the parent of one
// process and the init of its namespaces. It ends them all when the host's end of the socket
// closes, unless it has been told to outlast that.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/resource_limit.h"
#include "base/result.h"
#include "base/time.h"
#include "image/keeper/pid_range.h"
#include "image/keeper/read_only_mounts.h"

namespace ferry::image::keeper {

constexpr int host_socket = 3;

// A variable with this value gets the pid of the program instead.
constexpr std::string_view own_pid_marker = "<ferry's pid of the rank>";

// The offsets from the kernel's own clocks to the process's clocks.
struct ClockOffsets {
  Duration monotonic{};
  Duration boottime{};
};

// What namespaces keep the same for a process wherever it runs.
struct Identity {
  std::int32_t pid = 0;
  std::string host_name;
  std::string scratch_path;  // where the process sees its scratch directory, which is in memory
  ClockOffsets clocks;
  Duration started{};  // Unix time
  std::uint64_t job = 0;
  JobPids job_pids;
  Seat seat;
  std::uint32_t range_choice = 0;  // among its RangeChoices
};

// The settings by which the kernel lays out an address space. A keeper that gets these as its two
// arguments executes itself again with them.
struct ExecSettings {
  std::uint32_t personality = 0;
  std::uint64_t stack_limit = 0;
};

// The orders are too long for a packet, so they come in a memfd. The external descriptors follow
// that memfd. Last may come the lease of local/change_records.h, which the keeper holds to its end.
struct Orders {
  std::optional<Identity> identity;    // none: no namespaces
  std::vector<std::string> arguments;  // none: a restore target, which sleeps until it is traced
  std::vector<std::string> environment;
  std::string working_directory;
  bool falls_back_to_tmp = false;
  // Made by the keeper, so that it is removed however the host ends. Only without namespaces.
  std::string scratch_directory;
  std::vector<std::int32_t> external_fd_numbers;
  std::vector<std::int32_t> cpus;
  std::uint64_t descriptor_limit = 0;    // for a program
  std::optional<std::uint32_t> umask;    // likewise
  std::vector<ResourceLimit> limits;     // likewise
  std::vector<std::string> fuse_mounts;  // see mount_use.h
  ReadOnlyMounts read_only;
};

// ---- Later, from the host.

struct Signal {
  std::int32_t number = 0;
};

// Comes with the write end of a pipe, which gets a PidCounterReply.
struct AccessPidCounter {
  std::optional<std::int32_t> new_last_pid;
};

struct PidCounter {
  std::int32_t last_pid = 0;
  std::int32_t pid_max = 0;
};

using PidCounterReply = std::variant<PidCounter, Error>;

struct StartTime {
  std::int32_t pid = 0;
  std::uint64_t ticks = 0;  // as the rank has first seen them in /proc/PID/stat
  Duration cpu_time{};      // used on earlier hosts; only in `restored`
};

// Comes with the write end of a pipe, which gets a StartTimesReply about all processes. The times
// in `restored` are set first.
struct AccessStartTimes {
  std::vector<StartTime> restored;
};

using StartTimesReply = std::variant<std::vector<StartTime>, Error>;

// Comes with the write end of a pipe, which gets those `fuse_mounts` that the rank has not used.
struct ListUnusedMounts {};

// The host is about to build this store. If it dies before that is finished, the keeper removes it.
struct GuardStore {
  std::string directory;
  std::vector<std::string> mount_points;  // at which the keeper's namespace may come to show it
};

// The host lives, and removes its unfinished stores itself.
struct ReleaseStores {};

// The processes that are left may run on after the host has gone. The keeper ends with the last.
struct Outlast {};

using Request = std::variant<AccessPidCounter, AccessStartTimes, Signal, ListUnusedMounts,
                             GuardStore, ReleaseStores, Outlast>;

// ---- From the keeper: Isolated if there are to be namespaces, then Started, then a wait status.

struct Isolated {
  std::int32_t keeper_pid = 0;  // the init, which takes over from the keeper that was spawned
};

// In namespaces, the pid is not valid for the host, so a pidfd comes with this message. For a
// program, both fields replace those of its Identity.
struct Started {
  std::int32_t pid = 0;
  std::uint32_t range_choice = 0;
};

struct CannotIsolate {
  Error error;
};

using Report = std::variant<Isolated, Started, CannotIsolate, Error>;

}  // namespace ferry::image::keeper
