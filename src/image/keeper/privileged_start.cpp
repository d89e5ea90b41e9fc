#include "image/keeper/privileged_start.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/packet.h"
#include "base/spawn.h"
#include "image/keeper/privileged_requests.h"
#include "protocol/topic.h"

namespace ferry::image::keeper {
namespace {

// The exec of a privileged program resets the ExecSettings, so the next keeper sets them again.
std::vector<std::string> arguments_for(const Orders& orders) {
  const Identity& identity = *orders.identity;
  rlimit stack{};
  getrlimit(RLIMIT_STACK, &stack);
  std::vector<std::string> words{
      privileged_keeper_path, identity.scratch_path.substr(identity.scratch_path.rfind('/') + 1),
      std::to_string(personality(0xffff'ffff)), std::to_string(stack.rlim_cur)};
  if (orders.arguments.empty() || !orders.read_only.closed.empty() ||
      !orders.read_only.new_points.empty()) {
    words.insert(words.end(), {identity.host_name, std::to_string(identity.clocks.monotonic / 1ns),
                               std::to_string(identity.clocks.boottime / 1ns)});
  }
  return words;
}

}  // namespace

bool has_privileged_keeper() {
  return access(privileged_keeper_path, X_OK) == 0;
}

Result<> execute_privileged_keeper(const Orders& orders, std::vector<int> descriptors) {
  const Fd text(memfd_create("orders", MFD_CLOEXEC));
  FERRY_TRY(write_all(text.get(), encode(orders)));
  lseek(text.get(), 0, SEEK_SET);
  descriptors.insert(descriptors.begin(), text.get());
  const auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
  FERRY_TRY(send_packet(ours.get(), as_bytes(std::to_string(protocol::wire_version)), descriptors));
  const Fd program = FERRY_TRY(open_file("/proc/self/exe", O_PATH));
  // The two numbers are taken by the first orders, so neither source has one.
  dup2(program.get(), keeper_program_fd);
  dup2(theirs.get(), forwarded_orders_fd);
  fcntl(host_socket, F_SETFD, 0);
  const std::vector<std::string> words = arguments_for(orders);
  execv(privileged_keeper_path, pointers_to(words).data());
  return fail_errno("cannot run {}", privileged_keeper_path);
}

}  // namespace ferry::image::keeper
