// An ordinary user's namespace can map only one user and one group. In it every other id reads as
// one number, and cannot be written. So the preloaded library passes the file to a process outside
// the namespace, the owner service, which repeats the call with the user's own rights. For
// any user, that process also reaches the node's other processes: see node_processes.h.
#pragma once

#include <array>
#include <csignal>
#include <cstdint>

namespace ferry::image::keeper {

// These are in `guest_mount`. The first is a socket, with a connection for each request. It
// has that name only in a user namespace, and always has the second.
constexpr const char* owner_service_path = "/var/local/ferry-guest/owners";
constexpr const char* process_service_path = "/var/local/ferry-guest/processes";
// A directory, only in a user namespace: see guest/known_owners.h.
constexpr const char* known_owners_path = "/var/local/ferry-guest/known-owners";
// An empty file, if the user has groups that the namespace does not map.
constexpr const char* unmapped_groups_path = "/var/local/ferry-guest/unmapped-groups";

// What the kernel shows in place of an id that is not mapped.
constexpr std::uint32_t overflow_id = 65534;

// F_SETSIG marks the socket of a call that changes nothing. A move gives the process an unconnected
// socket in its place, and the caller asks again.
constexpr int question_mark = SIGPWR;

struct FileOwners {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint32_t user = 0;
  std::uint32_t group = 0;
};

inline constexpr std::array acl_names{"system.posix_acl_access", "system.posix_acl_default"};

constexpr std::size_t process_file_bytes_max = 4096;

struct ListedProcess {
  std::int32_t pid = 0;
  std::int32_t parent = 0;
};

constexpr std::size_t listed_processes_max = 1024;  // in one reply

enum class OwnerCall : std::uint32_t {
  list_groups,  // the reply has them
  // The reply has FileOwners. If the request has a name, the file is the directory in which that
  // starts, or none for the caller's working directory.
  get_owners,
  set_group,
  get_acl,         // the reply has it
  set_acl,         // the request has it
  drop_old_pages,  // see old_pages.h
  answer_calls,    // the file is the listener of a CallFilter, and the argument its address
  send_signal,
  list_processes,  // the reply has ListedProcess records, for the pids after the argument
  connect,  // the file is a socket, and the request has a path in another rank's scratch directory
  read_process,  // the request has the name of a file in /proc/PID, and the reply its contents
};

// Its data follow it in one packet, which carries the file's descriptor.
struct OwnerRequest {
  OwnerCall call = OwnerCall::list_groups;
  std::uint32_t argument = 0;  // the group, the pid, or an index into `acl_names`
  std::int32_t flags = 0;      // of setxattr or fstatat, or the signal
};

// A result or a negated errno. Its data follow it in one packet.
using OwnerReply = std::int64_t;

}  // namespace ferry::image::keeper
