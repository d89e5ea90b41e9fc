// A process's open descriptors, as the image holds them.
#pragma once

#include <variant>
#include <vector>

#include "image/descriptors/socket_options.h"
#include "image/files/file.h"
#include "image/threads/timers.h"

namespace ferry::image {

// Shares its offset and flags with a descriptor of a lower number.
struct Duplicate {
  std::int32_t original = 0;
};

// Likewise, with a descriptor of a process that comes earlier in the image.
struct SharedDescriptor {
  std::int32_t pid = 0;  // as the rank sees it
  std::int32_t number = 0;
};

using TerminalSettings = Bytes;

struct OpenExternalFd {
  std::int32_t number = 0;    // in the HostResources
  std::int32_t capacity = 0;  // positive for a pipe
  std::optional<TerminalSettings> terminal;
};

struct OpenFile {
  FileIndex file = 0;
  std::int64_t offset = 0;
};

// One of FileList::held_directories.
struct OpenDirectory {
  std::string path;
  std::int64_t offset = 0;
};

// A path of which each host has its own file: a stateless device, or an entry of /proc or /sys.
struct OpenPath {
  std::string path;
  std::int64_t offset = 0;
};

struct PipeEnd {
  std::uint64_t pipe = 0;
  std::int32_t capacity = 0;
  Bytes unread;
};

// Of a pair or a connection whose other end the tree has too, or has closed. Or it has no peer.
struct SocketEnd {
  std::uint64_t self = 0;
  std::uint64_t peer = 0;
  std::int32_t type = 0;
  std::int32_t send_buffer_bytes = 0;
  SocketOptions options;
  std::uint8_t shut_down = 0;  // bit 0: for reading; bit 1: for writing
  bool is_reset = false;       // its peer was closed with data unread
  std::vector<Bytes> unread;
  std::string name;           // of a connection: the path of the listener that accepted it
  bool is_accepted = false;   // that name is this end's, and not its peer's
  std::int32_t peer_pid = 0;  // from SO_PEERCRED, as the rank sees it; that process may have ended
  bool is_unconnected = false;
};

// A Unix socket in the scratch directory, where only the tree can reach it, or in a temporary
// directory. No connection waits.
struct ListeningSocket {
  struct Origin {
    std::string boot_id;
    std::uint64_t socket = 0;  // its inode
    std::uint64_t device = 0;  // of its file
    std::uint64_t file = 0;
  };

  std::string path;
  std::uint32_t mode = 0;
  std::int32_t type = 0;
  std::uint32_t backlog = 0;
  SocketOptions options;
  std::int32_t peer_pid = 0;  // likewise: who has called listen
  // The rest is empty in the scratch directory.
  std::string temporary_directory;  // see temporary_directory_above()
  Origin origin;
  std::string caller;  // names somebody who stays behind and may call, if there is one
};

struct EventCounter {
  std::uint64_t count = 0;
  bool semaphore = false;
};

struct EventTimer {
  std::int32_t clock = 0;
  std::uint64_t ticks = 0;
  Countdown countdown;
};

struct SignalReader {
  std::uint64_t signals = 0;
};

struct Epoll {
  struct Watch {
    std::int32_t number = 0;
    std::uint32_t events = 0;
    std::uint64_t data = 0;
    bool is_reported = false;  // its file is ready, and it has no event for that any more
  };
  std::vector<Watch> watches;
};

// A Section is what the state part that has claimed the descriptor needs to open it.
using Target = std::variant<Duplicate, SharedDescriptor, OpenExternalFd, OpenFile, OpenDirectory,
                            OpenPath, PipeEnd, SocketEnd, ListeningSocket, EventCounter, EventTimer,
                            SignalReader, Epoll, Section>;

struct Lock {
  enum class Kind : std::uint8_t { flock, of_process, of_description };
  Kind kind = Kind::flock;
  bool exclusive = false;
  std::int64_t start = 0;
  std::int64_t length = 0;  // zero means to the end of the file, however it grows
  std::string path;
  std::uint64_t inode = 0;
  bool visible_to_others = false;  // the file has a name outside the scratch directory
  std::uint64_t scope = 0;         // if it needs a fence; see lock_scope()

  // Whether the two copies of a process may be unable to hold it at the same time.
  bool needs_fence() const { return exclusive && visible_to_others; }
};

// A struct f_owner_ex.
struct SignalOwner {
  std::int32_t type = 0;
  std::int32_t id = 0;  // as the rank sees it
};

struct Descriptor {
  std::int32_t number = 0;
  std::int32_t flags = 0;  // as open takes them
  Target target;
  std::vector<Lock> locks;
  std::uint32_t type = 0;            // S_IFREG and so on
  std::uint64_t special_device = 0;  // st_rdev
  SignalOwner owner;                 // from F_SETOWN
  std::int32_t signal = 0;           // from F_SETSIG, if positive
};

// One descriptor of a process, as the source reads it from /proc.
struct FdInfo {
  int pid = 0;
  int pidfd = -1;
  int number = 0;
  int flags = 0;
  std::string link;  // in /proc
  std::string name;  // the target of that link
  std::string info;  // from /proc/PID/fdinfo
  struct stat status{};
  std::int32_t own_pid = 0;  // as the rank sees it
  Claim claim;
  Duration rank_started = Duration::max();  // on the real-time clock
};

}  // namespace ferry::image
