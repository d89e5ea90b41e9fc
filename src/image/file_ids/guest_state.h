// The memory through which the preloaded library and the hosts tell each other about files. The
// library maps it, and it moves like any other memory. Hosts touch it only while the process is
// stopped, which may be at any instruction, so they check everything that they read.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>

#include "base/time.h"
#include "image/files/file_id.h"
#include "image/trace/stub.h"

namespace ferry::image {

constexpr Address guest_state_address = stub::end;

// For the records of threads/trampoline.h. The library maps the first step, and hosts any others.
constexpr Address trampoline_records = stub::code + 1024 * mebibyte;
constexpr Address trampoline_records_end = trampoline_records + 256 * mebibyte;
constexpr std::size_t trampoline_records_step = 64 * kibibyte;

// In `guest_mount`, for the programs that the process starts after a move.
constexpr const char* id_table_path = "/var/local/ferry-guest/file-ids";
// Exists if this host may have cached an older state of a file server than the rank has seen.
constexpr const char* old_cache_path = "/var/local/ferry-guest/old-cache";

constexpr std::size_t device_rules_max = 512;

// Written by the destination. The file at `id_table_path` has the same bytes, without unused rules.
struct IdTable {
  struct Header {
    std::uint64_t moves = 0;  // a reader that sees this change must read again
    std::uint32_t device_count = 0;
    std::uint32_t file_count = 0;
    Duration revalidate_until{};          // on CLOCK_MONOTONIC; see files/revalidate.h
    Duration arrived{};                   // Unix time, once the copies of its files were complete
    Denial denial_max = Denial::nothing;  // among the rules for files
    std::uint32_t has_mixed_disk = 0;     // see IdMap
    std::array<DeviceRule, device_rules_max> devices{};
  };

  Header header;
  std::array<FileRule, file_rules_max> files;
};

// A file whose device and inode numbers the process has seen.
struct SeenFile {
  FileId virtual_id;
  std::uint16_t type = 0;  // S_IFMT of its mode
  std::uint8_t follows_link = 0;
  std::uint8_t networked = 0;
  std::array<char, 492> path{};  // absolute, and truncated if too long
};

// The argument of a call that is under way.
struct PendingPath {
  std::int64_t directory = 0;  // as in openat
  Address name = 0;            // zero if the entry is free
};

// Written by the library. Each count only grows.
struct FileUsage {
  static constexpr std::uint64_t valid = 0x6665'7272'7920'6964;

  std::uint64_t mark = 0;
  Address first_link_map = 0;  // of the dynamic loader
  Address trampoline = 0;      // see trace/trampoline_code.h
  Address loader_hook = 0;     // see loader_hook/hook.h
  std::int64_t own_locks = 0;  // their distance from the thread pointer; see base/own_locks.h
  std::uint64_t has_installed_guards = 0;
  // Walks under way in the C library, which keeps real numbers in them.
  std::uint32_t tree_walks = 0;
  std::uint32_t device_count = 0;
  std::uint64_t seen_count = 0;
  std::uint64_t pending_count = 0;
};

// Written by the destination, for guest/affinity_calls.h.
struct GuestCpus {
  cpu_set_t earlier;  // all that its earlier hosts had
  cpu_set_t present;  // the rank's own
};

struct GuestState {
  FileUsage usage;
  GuestCpus cpus;
  std::array<SeenFile, 256> first_on_device;
  std::array<PendingPath, 1024> pending;  // a ring
  std::array<SeenFile, 4096> seen;        // a ring of the files on local disks
  IdTable ids;
};
static_assert(guest_state_address + sizeof(GuestState) < trampoline_records);

}  // namespace ferry::image
