#include "rank/mpi/open_mpi_5/early_fragments.h"

#include <cstring>
#include <utility>

namespace ferry::rank::mpi::open_mpi_5 {

void EarlyFragments::note_added(const Communicator* communicator) {
  const Lock lock(mutex_);
  added_.insert(communicator);
  for (Fragment& fragment : std::exchange(early_, {}))
    (is_early(fragment.bytes) ? early_ : due_).push_back(std::move(fragment));
  has_due_ = !due_.empty();
}

void EarlyFragments::note_removed(const Communicator* communicator) {
  const Lock lock(mutex_);
  added_.erase(communicator);
}

bool EarlyFragments::keep_if_early(Rank sender, ByteView fragment) {
  // A bare header is an answer, whose communicator exists or has been freed.
  if (fragment.size() <= sizeof(NamingHeader)) return false;
  const Lock lock(mutex_);
  if (!is_early(fragment)) return false;
  early_.push_back({sender, {fragment.begin(), fragment.end()}});
  return true;
}

std::vector<EarlyFragments::Fragment> EarlyFragments::take_due() {
  const Lock lock(mutex_);
  has_due_ = false;
  return std::exchange(due_, {});
}

bool EarlyFragments::is_early(ByteView fragment) const {
  NamingHeader header{};
  std::memcpy(&header, fragment.data(), sizeof header);
  Communicator* communicator = nullptr;
  library_.look_up(library_.communicators, &header.name, sizeof header.name, &communicator);
  return !added_.contains(communicator);
}

}  // namespace ferry::rank::mpi::open_mpi_5
