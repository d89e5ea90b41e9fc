#include "rank/mpi/small_pipes.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <climits>

#include "image/guest/next.h"
#include "rank/export.h"

namespace ferry::rank::mpi {
namespace {

std::atomic<int> starting_thread = 0;

}  // namespace

SmallPipes::SmallPipes() {
  starting_thread = gettid();
}

SmallPipes::~SmallPipes() {
  starting_thread = 0;
}

FERRY_EXPORT int pipe2(int ends[2], int flags) noexcept {
  if (FERRY_NEXT(pipe2)(ends, flags) != 0) return -1;
  if ((flags & O_NONBLOCK) != 0 && starting_thread != 0 && starting_thread == gettid())
    fcntl(ends[1], F_SETPIPE_SZ, PIPE_BUF);
  return 0;
}

}  // namespace ferry::rank::mpi
