// The link's own copy of the node's libfabric. The MPI library's libfabric has read the environment
// once, and knows only ferry's provider. A provider keeps the devices of the node on which it has
// started, so the copy is unloaded before each freeze. See journal/fabric-link.md.
#pragma once

#include <rdma/fabric.h>
#include <rdma/fi_errno.h>

#include <memory>
#include <span>

#include "link/fabric/settings.h"

#define FERRY_FABRIC_CALLS(each) \
  each(getinfo) each(freeinfo) each(dupinfo) each(fabric) each(strerror)

namespace ferry::link::fabric {

// A process has one at a time.
class Library {
 public:
  static Result<std::unique_ptr<Library>> load(const Settings& settings);
  Library(const Library&) = delete;
  ~Library();

  // All other calls are inline in libfabric's headers, and need no symbol.
// NOLINTNEXTLINE(bugprone-macro-parentheses): the argument is the name of a member
#define FERRY_DECLARE(name) decltype(&fi_##name) name = nullptr;
  FERRY_FABRIC_CALLS(FERRY_DECLARE)
#undef FERRY_DECLARE

 private:
  Library() = default;

  void* handle_ = nullptr;
  std::span<void (*const)()> destructors_;
};

}  // namespace ferry::link::fabric
