// Small settings that belong to the whole process.
#pragma once

#include "image/trace/calls.h"

namespace ferry::image {

struct Limit {
  std::uint64_t soft = 0;
  std::uint64_t hard = 0;
};

struct Attributes {
  std::array<Limit, 16> limits;
  std::uint32_t file_mode_mask = 0;
  std::uint32_t personality = 0;
  bool no_new_privileges = false;
  bool no_huge_pages = false;
  bool uses_barriers = false;             // membarrier(2), as garbage collectors do
  std::uint64_t permitted_registers = 0;  // XSAVE components; AMX must be asked for
};

// An error names what ties the process as a whole to this host, such as a child.
Result<> check_unattached(int pid);

Result<Attributes> capture_attributes(Tracee& tracee);

// First, as threads inherit some. Until restore_limits(), the blank process has all it may have.
Result<> restore_attributes(Tracee& blank, const Attributes& attributes);

// A limit cannot be higher than the new host's own.
void restore_limits(int pid, const Attributes& attributes);

}  // namespace ferry::image
