// The vDSO is the kernel's code, so a moved process gets the new host's. The C library keeps
// pointers into it: it must lie at the old address, and have its functions at the old offsets.
#pragma once

#include "image/trace/remote_memory.h"

namespace ferry::image {

Result<Range> vdso_of(int pid);

// Equal on two hosts if a process can change from one's vDSO to the other's.
std::uint64_t vdso_signature();

// Of some system call instruction in this kernel's vDSO.
Result<std::uint64_t> vdso_system_call_offset();

}  // namespace ferry::image
