#include "image/home/neighbours.h"

#include <unistd.h>

#include "image/files/file.h"
#include "image/local/changes.h"
#include "image/local/left_stores.h"

namespace ferry::image::home {
namespace {

using local::Ledger;
using local::version_of;

Result<> tell(const local::StoredRoot& neighbour, const Versions& versions) {
  std::vector<Ledger::Line> removed;
  for (const auto& [path, state] : FERRY_TRY(local::read_origin(neighbour))) {
    if (const auto version = version_of(path, state); versions.ledger.is_removed(version))
      removed.push_back({version, Ledger::removed_for_good});
  }
  const Fd file = FERRY_TRY(local::lock_ledger(neighbour));
  FERRY_TRY(local::append_ledger(file.get(), Ledger(std::move(removed))));
  return fsync(file.get()) == 0 ? Result<>() : fail_errno("cannot sync {}", neighbour.directory);
}

}  // namespace

Result<> tell_neighbours(const local::StoredRoot& stored, const Versions& versions) {
  const local::Record& own = stored.record;
  for (const std::string& directory : local::stores_in(own.root)) {
    const Result<local::StoredRoot> other = local::read_stored_root(directory);
    if (!other || other->record.root != own.root || other->record.job == own.job ||
        other->record.home_node != own.home_node)
      continue;
    if (const Result<> told = tell(*other, versions); !told && !is_missing(told)) return told;
  }
  return {};
}

}  // namespace ferry::image::home
