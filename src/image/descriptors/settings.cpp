#include "image/descriptors/settings.h"

#include <fcntl.h>

#include "image/borrow.h"

namespace ferry::image {

// F_NOTIFY shows only in that it gives the directory's descriptor an owner.
Result<> check_raises_no_signals(const FdInfo& seen) {
  if ((seen.flags & O_ASYNC) != 0)
    return fail("its descriptor {} raises signals (O_ASYNC)", seen.number);
  if (!S_ISDIR(seen.status.st_mode)) return {};
  const Result<Fd> directory = borrow(seen.pidfd, seen.number);
  f_owner_ex owner{};
  if (!directory || fcntl(directory->get(), F_GETOWN_EX, &owner) != 0 || owner.pid == 0) return {};
  return fail("its descriptor {} raises signals for changes in {} (F_NOTIFY)", seen.number,
              seen.name);
}

Result<> capture_settings(Tracee& tracee, std::vector<Descriptor>& descriptors) {
  Calls calls(tracee);
  std::vector<Address> owners;
  for (const Descriptor& descriptor : descriptors) {
    calls.attempt(SYS_fcntl, descriptor.number, F_GETOWN_EX,
                  owners.emplace_back(calls.place(SignalOwner{})));
    calls.attempt(SYS_fcntl, descriptor.number, F_GETSIG);
    calls.attempt(SYS_fcntl, descriptor.number, F_GETPIPE_SZ);
  }
  FERRY_TRY(calls.run());
  for (std::size_t i = 0; i < descriptors.size(); ++i) {
    descriptors[i].owner = calls.fetch<SignalOwner>(owners[i]);
    descriptors[i].signal = static_cast<std::int32_t>(calls.result(3 * i + 1));
    if (auto* const external = std::get_if<OpenExternalFd>(&descriptors[i].target))
      external->capacity = static_cast<std::int32_t>(calls.result(3 * i + 2));
  }
  return {};
}

// An owner may have ended, and a user with many pipes may not make one larger.
void restore_settings(Calls& calls, const Descriptor& descriptor) {
  if (descriptor.owner.id != 0)
    calls.attempt(SYS_fcntl, descriptor.number, F_SETOWN_EX, calls.place(descriptor.owner));
  if (descriptor.signal > 0)
    calls.add("set a descriptor's signal", SYS_fcntl, descriptor.number, F_SETSIG,
              descriptor.signal);
  const auto* const external = std::get_if<OpenExternalFd>(&descriptor.target);
  if (external != nullptr && external->capacity > 0)
    calls.attempt(SYS_fcntl, descriptor.number, F_SETPIPE_SZ, external->capacity);
}

}  // namespace ferry::image
