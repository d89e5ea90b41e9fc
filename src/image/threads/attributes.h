// Small settings that belong to the whole process.
#pragma once

#include "image/properties/limits.h"
#include "image/trace/calls.h"

namespace ferry::image {

struct Attributes {
  Limits limits;
  std::uint32_t file_mode_mask = 0;
  std::uint32_t personality = 0;
  bool no_new_privileges = false;
  std::uint64_t huge_page_setting = 0;  // from PR_GET_THP_DISABLE
  std::uint32_t barriers = 0;  // the commands with which it has registered in membarrier(2)
  std::uint64_t permitted_registers = 0;  // XSAVE components; AMX must be asked for
  std::vector<int> host_cpus;             // that it could bind threads to
};

Result<Attributes> capture_attributes(Tracee& tracee);

// Restores everything but the limits. Call this before creating threads, because they inherit some
// attributes.
Result<> restore_attributes(Tracee& restore_target, const Attributes& attributes);

}  // namespace ferry::image
