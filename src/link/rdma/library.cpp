#include "link/rdma/library.h"

#include <dlfcn.h>

#include "base/hidden_rdma_devices.h"
#include "link/rdma/library_copies.h"
#include "link/rdma/port.h"

namespace ferry::link::rdma {
namespace {

using DeviceList = std::unique_ptr<ibv_device*, void (*)(ibv_device**)>;

// The library loads its drivers when it first meets a device that needs them.
DeviceList list_devices(const Verbs& verbs) {
  const LibraryCopies copies;
  return {verbs.get_device_list(nullptr), verbs.free_device_list};
}

// Since Linux 5.12 a fork copies pinned pages at once. On older kernels they must be kept from it.
void prepare_for_forks(void* library, const Verbs& verbs) {
  constexpr int unneeded = 2;
  auto* const status = reinterpret_cast<int (*)()>(dlsym(library, "ibv_is_fork_initialized"));
  if (status == nullptr || status() != unneeded) verbs.fork_init();
}

Result<Verbs> load() {
  const LibraryCopies copies;
  void* const library = dlopen("libibverbs.so.1", RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) return fail("{}; install rdma-core's libibverbs", dlerror());
  Verbs verbs;
#define FERRY_FIND(name)                                                             \
  verbs.name = reinterpret_cast<decltype(verbs.name)>(dlsym(library, "ibv_" #name)); \
  if (verbs.name == nullptr) return fail("libibverbs lacks ibv_" #name);
  FERRY_VERBS_CALLS(FERRY_FIND)
#undef FERRY_FIND
  verbs.post_send_in_kernel =
      reinterpret_cast<decltype(verbs.post_send_in_kernel)>(dlsym(library, "ibv_cmd_post_send"));
  prepare_for_forks(library, verbs);
  return verbs;
}

ibv_device* find_current(const Verbs& verbs, const DeviceList& list, const std::string& name) {
  for (ibv_device** device = list.get(); device != nullptr && *device != nullptr; ++device) {
    if ((*device)->name == name && verbs.get_device_guid(*device) == read_guid(name))
      return *device;
  }
  return nullptr;
}

}  // namespace

// The library takes a device for one that it knows if the kernel has given it the same index, and
// keeps the old name and driver. That is the usual case after a move. It forgets a device that is
// missing from one listing.
void forget_devices(const Verbs& verbs) {
  rdma_devices_are_hidden = true;
  list_devices(verbs);
  rdma_devices_are_hidden = false;
}

Result<const Verbs*> load_verbs() {
  static constinit std::optional<Verbs> verbs;
  if (verbs) return &*verbs;
  verbs = FERRY_TRY(load());
  list_devices(*verbs);
  return &*verbs;
}

Result<Owned<ibv_context>> open_context(const Verbs& verbs, const std::string& device) {
  DeviceList list = list_devices(verbs);
  if (find_current(verbs, list, device) == nullptr) {
    forget_devices(verbs);
    list = list_devices(verbs);
  }
  ibv_device* const found = find_current(verbs, list, device);
  if (found == nullptr) {
    return fail(
        "libibverbs does not list {}; install its driver (ibverbs-providers), and check that "
        "/dev/infiniband has its uverbs file",
        device);
  }
  Owned<ibv_context> context(verbs.open_device(found), verbs.close_device);
  if (!context) return fail_errno("cannot open {} at /dev/infiniband/{}", device, found->dev_name);
  return context;
}

}  // namespace ferry::link::rdma
