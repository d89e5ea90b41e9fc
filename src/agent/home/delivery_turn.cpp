#include "agent/home/delivery_turn.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/timeouts/home.h"
#include "net/unix_socket_owner.h"

namespace ferry::agent::home {
namespace {

bool is_turn_of_this_user(const std::string& name) {
  return std::ranges::any_of(net::list_abstract_sockets(name), [&](const auto& socket) {
    return net::find_unix_socket_owner(socket.inode, name) == geteuid();
  });
}

}  // namespace

Fd take_delivery_turn(const std::string& node, const std::string& root, Duration patience) {
  const std::string name =
      fmt::format("ferry-delivery-{}-{:x}", getuid(), std::hash<std::string>()(node + root));
  Instant limit = Clock::now() + patience;
  // A list of sockets may miss one, so many are read within the patience.
  for (Instant check = Clock::now();; std::this_thread::sleep_for(timeouts::delivery_turn_poll)) {
    if (Fd turn = net::bind_abstract_name(name)) return turn;
    if (Clock::now() < check) continue;
    check = Clock::now() + patience / 16;
    if (is_turn_of_this_user(name)) {
      limit = Clock::now() + patience;
    } else if (Clock::now() > limit) {
      return {};
    }
  }
}

}  // namespace ferry::agent::home
