// Keeps the ranks of different jobs on one host out of each other's ranges of pids.
#pragma once

#include <fcntl.h>

#include "base/fd.h"
#include "image/keeper/pid_range.h"

namespace ferry::image::keeper {

// A booking is a lock on bytes of /dev/full, as a claim on a CPU is. It ends with the keeper.
class RangeBooking {
 public:
  // Books a free range, if possible far from `host_pid`, around which the host numbers its own
  // processes now. If none is free, the rank shares its first choice.
  std::uint32_t choose(const RangeChoices& choices, std::int32_t host_pid);

  // A rank that arrives keeps its range, whoever else has it.
  void share(const PidRange& range);

 private:
  bool lock(short type, const PidRange& range);

  Fd file_ = open_file("/dev/full", O_RDWR).value_or(Fd());
};

}  // namespace ferry::image::keeper
