// The GNU C library is some 270 files that call each other's private functions, and most of them
// are loaded only on demand. So a process that keeps its libc.so.6 keeps them all.
#pragma once

#include "image/software/copies.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {

bool is_c_library(const std::string& path);
bool is_dynamic_loader(const std::string& path);

// The paths of all its files, as the process `pid` sees them beside that libc.so.6.
std::vector<std::string> list_c_library(int pid, const std::string& libc_path);

// Puts those of its files that this host lacks where loader_hook/hook.h says, in the mounts of
// the process `pid`, and hides the files that only this host's version has.
Result<> install_c_library(int pid, const SoftwareFile& libc, const CarriedSoftware& carried);

// Makes the dynamic loader of a stopped process load those files in place of this host's.
Result<> redirect_loader(const RemoteMemory& memory, Range loader_code, std::uint64_t libc_digest);

// The digest that redirect_loader() has last given to that process, or 0.
Result<std::uint64_t> redirection_of(const RemoteMemory& memory);

}  // namespace ferry::image
