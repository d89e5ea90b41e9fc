#include "rank/mpi/sessions.h"

#include <mutex>
#include <set>

#include "rank/mpi/buffered_sends.h"
#include "rank/mpi/one_sided/windows.h"
#include "rank/pmi/start_up.h"

namespace ferry::rank::mpi {
namespace {

using one_sided::find_in_library;
using one_sided::find_tool;

std::mutex mutex;

// By the lower half of the handle. Not a count, since a call passes twice under a profiling tool.
// Never destroyed: the program may use MPI in an exit handler.
std::set<int>& open_sessions() {
  static auto& all = *new std::set<int>;
  return all;
}

// Returns whether the library ends with it.
bool forget_session(const void* place) {
  int has_begun = 0;
  int has_ended = 0;
  FERRY_MPI(_Initialized, &has_begun);
  FERRY_MPI(_Finalized, &has_ended);
  const std::scoped_lock lock(mutex);
  return place != nullptr && open_sessions().erase(*static_cast<const int*>(place)) > 0 &&
         open_sessions().empty() && (has_begun == 0 || has_ended != 0);
}

// MPI does not tell which session a communicator is of, and another's messages may be received much
// later. The copies are ferry's, so they can go on for as long as the library does.
int end_session(void* place, auto next) {
  if (!forget_session(place)) return next(place);
  await_buffered_sends(nullptr);
  const int status = next(place);
  pmi::await_other_ranks();
  return status;
}

}  // namespace

void note_session_opened(const void* place) {
  const std::scoped_lock lock(mutex);
  open_sessions().insert(*static_cast<const int*>(place));
}

bool has_open_session() {
  const std::scoped_lock lock(mutex);
  return !open_sessions().empty();
}

FERRY_WRAP(Session_finalize, (void* session), (session), return end_session(session, next))

}  // namespace ferry::rank::mpi
