// Pipes within one process tree, with what waits in them.
#pragma once

#include <map>

#include "image/descriptors/descriptor.h"

namespace ferry::image {

Result<Target> capture_pipe(const FdInfo& seen, const std::vector<FdInfo>& all, bool frozen);
Result<PipeEnd> read_pipe_end(const FdInfo& seen, bool frozen);  // whoever has the other

// An error if a process outside the tree, whose descriptors are `all`, has the other end.
Result<> check_other_end(const FdInfo& seen, const std::vector<FdInfo>& all);

// An end that the process had closed is closed again when this is dropped.
class PipeMaker {
 public:
  Result<Fd> open(const PipeEnd& end, int flags);

 private:
  std::map<std::uint64_t, Pipe> pipes_;
};

}  // namespace ferry::image
