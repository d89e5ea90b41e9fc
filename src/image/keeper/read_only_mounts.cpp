#include "image/keeper/read_only_mounts.h"

#include <fcntl.h>
#include <sys/mount.h>

#include "base/fd.h"
#include "image/keeper/broker_line.h"

namespace ferry::image::keeper {
namespace {

// The rank cannot write what is missing, out of its reach or on a disk that has failed.
Fd open_point(const std::string& path) {
  return Fd(open(path.c_str(), O_PATH | O_CLOEXEC));
}

Result<> make_read_only_by(const BrokerLine& broker, const ReadOnlyMounts& planned) {
  for (const std::string& path : planned.new_points) {
    if (!open_point(path)) continue;
    FERRY_TRY(broker.ask({BrokerCall::copy}, path));
    FERRY_TRY(broker.ask({BrokerCall::attach}, path));
  }
  for (const std::string& path : planned.closed) {
    if (open_point(path)) FERRY_TRY(broker.ask({BrokerCall::make_read_only}, path));
  }
  return {};
}

}  // namespace

Result<> make_read_only(const ReadOnlyMounts& planned) {
  if (const auto broker = BrokerLine::find()) return make_read_only_by(*broker, planned);
  for (const std::string& path : planned.new_points) {
    if (mount(path.c_str(), path.c_str(), nullptr, MS_BIND | MS_REC, nullptr) == 0) continue;
    const auto error = fail_errno("cannot mount {} on itself", path);
    if (open_point(path)) return error;
  }
  for (const std::string& path : planned.closed) {
    const Fd point = open_point(path);
    mount_attr read_only{.attr_set = MOUNT_ATTR_RDONLY};
    if (point && mount_setattr(point.get(), "", AT_EMPTY_PATH, &read_only, sizeof read_only) != 0)
      return fail_errno("cannot make {} read-only, as --same-everywhere asks", path);
  }
  return {};
}

}  // namespace ferry::image::keeper
