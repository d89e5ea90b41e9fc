#pragma once

#include <span>
#include <vector>

#include "base/fd.h"

namespace ferry::image {

struct BorrowedDescriptor {
  int pid = 0;
  int number = 0;
  Fd file;
};

// Duplicates those descriptors of stopped processes whose links in /proc begin with `kind`. It
// passes over any that it cannot reach, which the inspection then names.
std::vector<BorrowedDescriptor> borrow_all(std::span<const int> pids, std::string_view kind);

// The text in /proc/self/fdinfo.
Result<std::string> read_own_fdinfo(int descriptor);

}  // namespace ferry::image
