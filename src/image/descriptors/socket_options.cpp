#include "image/descriptors/socket_options.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "image/descriptors/socket_state.h"

namespace ferry::image {
namespace {

// Older headers lack SO_BUF_LOCK and SO_PEERPIDFD.
constexpr int buffer_lock = 72;
constexpr int peer_pidfd = 77;

constexpr std::size_t value_bytes_max = 256;

// To read one of the first five has an effect, or needs a size in other units. The kernel itself
// sets the rest.
constexpr std::array<std::pair<int, int>, 9> unread_options{{{SOL_SOCKET, SO_ERROR},
                                                             {SOL_SOCKET, SO_GET_FILTER},
                                                             {SOL_SOCKET, peer_pidfd},
                                                             {IPPROTO_TCP, TCP_SAVED_SYN},
                                                             {IPPROTO_TCP, TCP_ZEROCOPY_RECEIVE},
                                                             {IPPROTO_TCP, TCP_TIMESTAMP},
                                                             {SOL_SOCKET, SO_INCOMING_CPU},
                                                             {IPPROTO_IPV6, IPV6_ADDRFORM},
                                                             {IPPROTO_IPV6, IPV6_MTU}}};

struct Level {
  int number = 0;
  int name_count = 128;
};

// The firewall has the higher names of IP. SOL_SOCKET comes last, since IP_TOS changes SO_PRIORITY.
std::vector<Level> levels_of(int socket) {
  const int family = option_of(socket, SO_DOMAIN);
  if (family != AF_INET && family != AF_INET6) return {{SOL_SOCKET}};
  return {{IPPROTO_IP, 64}, {IPPROTO_IPV6, 80}, {option_of(socket, SO_PROTOCOL)}, {SOL_SOCKET}};
}

bool is_tcp(int socket) {
  return option_of(socket, SO_PROTOCOL) == IPPROTO_TCP;
}

std::optional<Bytes> read_value(int socket, int level, int name) {
  std::array<std::byte, value_bytes_max> value{};
  socklen_t size = value.size();
  if (getsockopt(socket, level, name, value.data(), &size) != 0 || size > value.size())
    return std::nullopt;
  return Bytes(value.begin(), value.begin() + size);
}

// The kernel doubles the size of a buffer, and caps it in silence.
bool set_buffer_size(int socket, int name, int bytes) {
  for (const int way : {name, name == SO_SNDBUF ? SO_SNDBUFFORCE : SO_RCVBUFFORCE}) {
    set_option(socket, way, bytes / 2);
    if (option_of(socket, name) / 2 == bytes / 2) return true;
  }
  return false;
}

Result<> set_value(int socket, const SocketOption& option) {
  const auto& [level, name, value] = option;
  if (int bytes = 0; level == SOL_SOCKET && (name == SO_SNDBUF || name == SO_RCVBUF) &&
                     value.size() == sizeof bytes) {
    std::memcpy(&bytes, value.data(), sizeof bytes);
    if (set_buffer_size(socket, name, bytes)) return {};
    return fail("it has a socket with a buffer of {} bytes; raise net.core.{}mem_max to {}", bytes,
                name == SO_SNDBUF ? 'w' : 'r', bytes / 2);
  }
  if (setsockopt(socket, level, name, value.data(), value.size()) == 0) return {};
  return fail_errno("it has a socket with the option {} of level {}, which a new one cannot have",
                    name, level);
}

// Such as SO_PEERCRED or IP_MTU.
bool is_only_a_report(int trial, int level, int name) {
  const int zero = 0;
  return setsockopt(trial, level, name, &zero, sizeof zero) != 0 && errno == ENOPROTOOPT;
}

// The options that cannot be read still take memory.
std::uint32_t option_memory_bytes(int socket) {
  return option_of<std::array<std::uint32_t, SK_MEMINFO_VARS>>(socket,
                                                               SO_MEMINFO)[SK_MEMINFO_OPTMEM];
}

}  // namespace

// The trial socket gets each option at once. So one that has two names is listed once, and one that
// another has changed is set back.
Result<SocketOptions> read_options(int socket) {
  const Fd trial(::socket(option_of(socket, SO_DOMAIN), option_of(socket, SO_TYPE) | SOCK_CLOEXEC,
                          option_of(socket, SO_PROTOCOL)));
  if (!trial) return fail_errno("cannot make a socket to compare its own with");
  if (!is_tcp(socket) && option_memory_bytes(socket) > option_memory_bytes(trial.get()))
    return fail("its socket{} has a filter, a multicast group or headers of its own",
                describe_address(socket));
  SocketOptions options;
  for (const auto [level, name_count] : levels_of(socket)) {
    for (int name = 0; name < name_count; ++name) {
      if (std::ranges::count(unread_options, std::pair(level, name)) > 0) continue;
      std::optional<Bytes> value = read_value(socket, level, name);
      if (!value || value == read_value(trial.get(), level, name)) continue;
      SocketOption option{level, name, std::move(*value)};
      const Result<> set = set_value(trial.get(), option);
      if (set) options.push_back(std::move(option));
      if (!set && !is_tcp(socket) && !is_only_a_report(trial.get(), level, name))
        return tl::unexpected(set.error());
    }
  }
  return options;
}

Result<> restore_options(int socket, const SocketOptions& options) {
  for (const SocketOption& option : options) {
    if (Result<> set = set_value(socket, option); !set && !is_tcp(socket)) return set;
  }
  return {};
}

void unlock_buffer_sizes(int socket) {
  set_option(socket, buffer_lock, 0);
}

KeptSendBuffer::KeptSendBuffer(int socket)
    : socket_(socket),
      bytes_(option_of(socket, SO_SNDBUF)),
      locks_(option_of(socket, buffer_lock)) {}

KeptSendBuffer::~KeptSendBuffer() {
  if (option_of(socket_, SO_SNDBUF) != bytes_) set_buffer_size(socket_, SO_SNDBUF, bytes_);
  set_option(socket_, buffer_lock, locks_);
}

}  // namespace ferry::image
