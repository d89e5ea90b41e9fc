#include "image/trace/fd_passer.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/packet.h"

namespace ferry::image {
namespace {

int lowest_outside(const std::set<int>& numbers) {
  int lowest = 0;
  for (const int number : numbers) {
    if (number != lowest) break;
    ++lowest;
  }
  return lowest;
}

// All of a user's descriptors in flight count against ulimit -n, and hundreds of ranks may arrive
// at once. The kernel charges each packet to the socket with about 768 bytes, so this allows
// about 16.
bool is_crowded(int socket) {
  constexpr int queued_bytes_max = 12 * 1024;
  int queued_bytes = 0;
  return ioctl(socket, SIOCOUTQ, &queued_bytes) == 0 && queued_bytes >= queued_bytes_max;
}

}  // namespace

Result<int> FdPasser::pass(Calls& calls, int descriptor) {
  set_nonblocking(socket_.get());
  const auto send = [&] { return send_packet(socket_.get(), as_bytes("x"), {&descriptor, 1}); };
  if (is_crowded(socket_.get()) || !send().value_or(false)) {
    FERRY_TRY(calls.run());
    if (!FERRY_TRY(send())) return fail("the new process does not take its descriptors");
  }
  const std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};
  const msghdr header{.msg_control = reinterpret_cast<void*>(calls.place(control)),
                      .msg_controllen = sizeof control};
  calls.add("take a descriptor", SYS_recvmsg, far_end_, calls.place(header), MSG_DONTWAIT);
  return *open_.insert(lowest_outside(open_)).first;
}

void FdPasser::duplicate(Calls& calls, int from, int to) {
  calls.add(fmt::format("open descriptor {} (see ulimit -n)", to), SYS_dup2, from, to);
  open_.insert(to);
}

void FdPasser::renumber(Calls& calls, int from, int to) {
  open_.insert(to);
  if (from == to) return;
  duplicate(calls, from, to);
  close(calls, from);
}

void FdPasser::close(Calls& calls, int number) {
  calls.add("close a descriptor", SYS_close, number);
  open_.erase(number);
}

void FdPasser::make_way(Calls& calls, const std::set<int>& numbers) {
  for (const int spare : {numbers.empty() ? 0 : *numbers.rbegin(), lowest_outside(numbers)}) {
    renumber(calls, std::exchange(far_end_, spare), spare);
  }
}

}  // namespace ferry::image
