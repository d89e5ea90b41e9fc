#include "net/port_owner.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "net/socket.h"

namespace ferry::net {
namespace {

// As /proc/net/tcp6 has it. /proc/net/tcp has only the last word of an IPv4 address.
std::string in_kernels_form(const Address& address) {
  const bool is_ipv4 = address.host.find(':') == std::string::npos;
  std::array<std::uint32_t, 4> words{};
  inet_pton(AF_INET6, ((is_ipv4 ? "::ffff:" : "") + address.host).c_str(), words.data());
  return fmt::format("{:08X}:{:04X}", fmt::join(words, ""), address.port);
}

struct ListedSocket {
  uid_t user = 0;
  bool is_established = false;
};

std::vector<ListedSocket> list_sockets_at(std::string_view endpoint, std::string_view peer) {
  constexpr std::size_t local_column = 1;
  constexpr std::size_t remote_column = 2;
  constexpr std::size_t state_column = 3;
  constexpr std::size_t user_column = 7;
  const Result<Address> address = parse_address(endpoint.substr(0, endpoint.find(' ')));
  if (!address) return {};
  const std::string wanted = in_kernels_form(*address);
  const Result<Address> peer_address = parse_address(peer.substr(0, peer.find(' ')));
  const std::string wanted_peer = peer_address ? in_kernels_form(*peer_address) : "";
  const std::string table =
      read_file("/proc/net/tcp").value_or("") + read_file("/proc/net/tcp6").value_or("");
  std::vector<ListedSocket> sockets;
  for (const std::string_view line : split(table, "\n")) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() <= user_column || !wanted.ends_with(words[local_column])) continue;
    if (peer_address && !wanted_peer.ends_with(words[remote_column])) continue;
    if (const auto user = parse_number<uid_t>(words[user_column]))
      sockets.push_back({*user, words[state_column] == "01"});
  }
  return sockets;
}

}  // namespace

std::optional<uid_t> find_other_user_at(std::string_view endpoint, std::string_view peer) {
  for (const ListedSocket& socket : list_sockets_at(endpoint, peer)) {
    if (socket.user != 0 && socket.user != geteuid()) return socket.user;
  }
  return std::nullopt;
}

// The end of the stream may wait behind unread data, so the table is asked too. It is asked first,
// since a reset takes the other socket out of it.
bool has_hung_up(int socket) {
  const auto others = list_sockets_at(remote_endpoint(socket), local_endpoint(socket));
  pollfd entry{socket, POLLRDHUP};
  return !std::ranges::all_of(others, &ListedSocket::is_established) || poll(&entry, 1, 0) != 0;
}

}  // namespace ferry::net
