// The changes that a move could make to a rank. Each refuses the move, unless the user accepts it
// by name with --accept.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace ferry {

// Each has a row in loss.cpp, and one in the manual.
enum class Loss : std::uint8_t {
  attributes,
  confinement,
  cpu,
  credentials,
  epoll_events,
  ipc_objects,
  file_attributes,
  nameless_files,
  limits,
  local_files,
  local_sharing,
  deleted_mappings,
  guard_pages,
  mseal,
  peak_memory,
  robust_mutexes,
  mounts,
  namespaces,
  nfs_writers,
  write_errors,
  exited_files,
  unsynced_mounts,
  fuse,
  old_pages,
  connections,
  listing_order,
  lock_gap,
  numa_nodes,
};

std::string_view name_of(Loss loss);

// For the state machines, which link to no table.
constexpr std::string_view local_sharing_name = "local-sharing";

struct AcceptedLosses {
  std::vector<std::string> names;

  // Each word is one name, or several names separated by commas. An error lists the known names.
  static Result<AcceptedLosses> parse(const std::vector<std::string>& words);

  bool has(Loss loss) const;

  // Succeeds if the loss is accepted. Otherwise the error is the text, and how to accept the loss.
  template <class... Args>
  Result<> check(Loss loss, fmt::format_string<Args...> format, Args&&... args) const {
    if (has(loss)) return {};
    auto refusal = fail("{}; to move it all the same, give --accept {}",
                        fmt::format(format, std::forward<Args>(args)...), name_of(loss));
    refusal.value().loss = loss;
    return refusal;
  }
};

}  // namespace ferry
