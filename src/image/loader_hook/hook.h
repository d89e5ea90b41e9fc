// How a process that has brought its C library to another host loads the rest of that library.
// The destination changes the process's dynamic loader to call the hook. A forked child inherits
// that, and exec ends it. See journal/patched-nodes.md.
#pragma once

#include <cstdint>

namespace ferry::image {

// The digest of libc.so.6 follows, in hexadecimal. For each file NAME that the process must not get
// from the host, that directory has a link NAME.origin to the directory in which the host has or
// would have it. NAME itself is there unless the process's version has no such file.
constexpr const char* c_library_directory_prefix = "/var/local/ferry-guest/libc-";
constexpr const char* origin_suffix = ".origin";

// In ferry's library, at FileUsage::loader_hook.
struct LoaderHook {
  std::uint64_t after_open = 0;   // the address of the function to call
  std::uint64_t libc_digest = 0;  // 0 until the loader has been changed
  std::uint64_t id_offset = 0;    // of a file's id in a link_map; 0 until a library is carried
};

}  // namespace ferry::image
