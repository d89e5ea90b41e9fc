#include "base/loss.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/check.h"

namespace ferry {
namespace {

struct Row {
  Loss loss;
  std::string_view name;
};

constexpr std::array table{
    Row{Loss::attributes, "attributes"},
    Row{Loss::confinement, "confinement"},
    Row{Loss::cpu, "cpu"},
    Row{Loss::credentials, "credentials"},
    Row{Loss::epoll_events, "epoll-events"},
    Row{Loss::ipc_objects, "ipc-objects"},
    Row{Loss::file_attributes, "file-attributes"},
    Row{Loss::nameless_files, "nameless-files"},
    Row{Loss::limits, "limits"},
    Row{Loss::local_files, "local-files"},
    Row{Loss::local_sharing, local_sharing_name},
    Row{Loss::deleted_mappings, "deleted-mappings"},
    Row{Loss::guard_pages, "guard-pages"},
    Row{Loss::mseal, "mseal"},
    Row{Loss::peak_memory, "peak-memory"},
    Row{Loss::robust_mutexes, "robust-mutexes"},
    Row{Loss::mounts, "mounts"},
    Row{Loss::namespaces, "namespaces"},
    Row{Loss::nfs_writers, "nfs-writers"},
    Row{Loss::write_errors, "write-errors"},
    Row{Loss::exited_files, "exited-files"},
    Row{Loss::unsynced_mounts, "unsynced-mounts"},
    Row{Loss::fuse, "fuse"},
    Row{Loss::old_pages, "old-pages"},
    Row{Loss::connections, "connections"},
    Row{Loss::listing_order, "listing-order"},
    Row{Loss::lock_gap, "lock-gap"},
    Row{Loss::numa_nodes, "numa-nodes"},
};

// Earlier versions refused moves under these names. Scripts that give them keep working.
constexpr std::array<std::string_view, 2> retired_names{"dangling-links", "removed-files"};

std::string known_names() {
  std::vector<std::string_view> names(table.size());
  std::ranges::transform(table, names.begin(), &Row::name);
  std::ranges::sort(names);
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

std::string_view name_of(Loss loss) {
  const auto* const row = std::ranges::find(table, loss, &Row::loss);
  FERRY_CHECK(row != table.end());
  return row->name;
}

Result<AcceptedLosses> AcceptedLosses::parse(const std::vector<std::string>& words) {
  AcceptedLosses accepted;
  for (const std::string& word : words) {
    std::istringstream list(word);
    for (std::string name; std::getline(list, name, ',');) {
      if (std::ranges::count(retired_names, name) > 0) continue;
      if (std::ranges::count(table, name, &Row::name) == 0)
        return fail("--accept does not know '{}'; it takes {}", name, known_names());
      accepted.names.push_back(name);
    }
  }
  return accepted;
}

bool AcceptedLosses::has(Loss loss) const {
  return std::ranges::count(names, name_of(loss)) > 0;
}

}  // namespace ferry
