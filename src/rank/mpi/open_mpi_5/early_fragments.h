// ob1 never matches a fragment that it got before the rank had made its communicator, if that
// communicator comes from a session. So such a fragment waits here until ob1 has the communicator.
#pragma once

#include <atomic>
#include <set>
#include <vector>

#include "rank/endpoint.h"
#include "rank/mpi/open_mpi_5/interface.h"
#include "rank/mutex.h"

namespace ferry::rank::mpi::open_mpi_5 {

class EarlyFragments {
 public:
  struct Fragment {
    Rank sender;
    Bytes bytes;
  };

  explicit EarlyFragments(const Library& library) : library_(library) {}

  void note_added(const Communicator* communicator);
  void note_removed(const Communicator* communicator);

  // For a fragment of the kind `named_kind`. Returns whether it has kept a copy.
  bool keep_if_early(Rank sender, ByteView fragment);

  bool has_due() const { return has_due_; }
  std::vector<Fragment> take_due();

 private:
  bool is_early(ByteView fragment) const;

  const Library library_;
  Mutex mutex_;
  std::set<const Communicator*> added_;
  // Few: a sender goes no further in making the communicator until this rank answers.
  std::vector<Fragment> early_;
  std::vector<Fragment> due_;
  std::atomic<bool> has_due_ = false;
};

}  // namespace ferry::rank::mpi::open_mpi_5
