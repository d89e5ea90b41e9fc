// The vDSO is the kernel's code, so a moved process gets the new host's. The C library keeps
// pointers into the one that it started with. A vDSO with its functions at the same offsets takes
// that one's place. Any other stays beside the stub, and the old place holds a gateway to it.
#pragma once

#include "image/trace/remote_memory.h"

namespace ferry::image {

// The vDSO that a process started with, or the gateway that stands in for it.
struct FirstVdso {
  Address address = 0;
  Bytes elf;
};

// Its size is that of this kernel's.
Result<Range> first_vdso_range(int pid);
Result<FirstVdso> read_first_vdso(int pid, const RemoteMemory& memory);

ByteView host_vdso();

// Equal for two vDSOs if a process can change from one to the other in place.
std::uint64_t vdso_signature(ByteView elf);

// A copy of `elf` whose functions jump to their namesakes in this kernel's vDSO, at `host_address`.
Result<Bytes> make_gateway(ByteView elf, Address host_address);

// Of some system call instruction in this kernel's vDSO.
Result<std::uint64_t> vdso_system_call_offset();

}  // namespace ferry::image
