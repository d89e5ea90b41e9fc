#include "agent/health/doorbell.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>

#include "base/log.h"
#include "base/packet.h"
#include "base/random.h"
#include "base/text.h"

namespace ferry::agent {
namespace {

constexpr std::string_view name_prefix = "@ferry-agent-";
constexpr std::size_t visitors_max = 16;
constexpr std::size_t text_bytes_max = packet_bytes_max / 4;

// `use` is bind or connect.
template <class Use>
Result<Fd> open_socket(const std::string& name, Use use) {
  Fd socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = name.copy(address.sun_path + 1, sizeof address.sun_path - 1, 1);
  const auto size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + length);
  if (!socket || use(socket.get(), reinterpret_cast<sockaddr*>(&address), size) != 0) {
    return fail_errno("cannot open {}", name);
  }
  return socket;
}

}  // namespace

ucred peer_of(int socket) {
  ucred peer{.uid = static_cast<uid_t>(-1)};
  socklen_t size = sizeof peer;
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

bool is_trusted(int socket) {
  const uid_t user = peer_of(socket).uid;
  return user == 0 || user == geteuid();
}

std::vector<std::string> find_doorbells() {
  const std::string table = read_file("/proc/net/unix").value_or("");
  std::set<std::string> names;
  for (const std::string_view word : split(table, " \n")) {
    if (word.starts_with(name_prefix)) names.emplace(word);
  }
  return {names.begin(), names.end()};
}

Result<Fd> ring_doorbell(const std::string& name, const move::DrainOrder& order) {
  Fd socket = FERRY_TRY(open_socket(name, connect));
  FERRY_TRY(send_packet(socket.get(), encode(order)));
  return socket;
}

Doorbell::Doorbell(Context& context, Moves& moves) : context_(context), moves_(moves) {
  auto socket = open_socket(fmt::format("{}{:016x}", name_prefix, random_number()), bind);
  if (!socket || listen(socket->get(), SOMAXCONN) != 0) {
    say("`ferry drain --here` will not find this agent: {}", std::strerror(errno));
    return;
  }
  socket_ = std::move(*socket);
  watch_.emplace(context.loop, socket_.get());
  watch_->when_readable([this] { let_in(); });
}

void Doorbell::let_in() {
  watch_->when_readable([this] { let_in(); });
  Fd socket(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket) return;
  if (visitors_.size() == visitors_max) make_room();
  const auto& visitor =
      visitors_.emplace_back(std::make_shared<Visitor>(context_.loop, std::move(socket)));
  visitor->watch.when_readable([this, weak = std::weak_ptr(visitor)] { hear(weak.lock()); });
}

// Another user's connections must not push out the node's owner.
void Doorbell::make_room() {
  const auto stranger = std::ranges::find_if(
      visitors_, [](const auto& visitor) { return !is_trusted(visitor->socket.get()); });
  visitors_.erase(stranger != visitors_.end() ? stranger : visitors_.begin());
}

void Doorbell::hear(const std::shared_ptr<Visitor>& visitor) {
  std::erase(visitors_, visitor);
  const int socket = visitor->socket.get();
  const auto packet = receive_packet(socket).value_or(std::nullopt);
  if (!is_trusted(socket)) {
    const DoorbellAnswer refusal{.failure =
                                     fmt::format("only root and user {} may drain it", geteuid())};
    std::ignore = send_packet(socket, encode(refusal));
    return;
  }
  const auto order = decode<move::DrainOrder>(packet ? packet->bytes : Bytes());
  if (!order) return answer(socket, "its agent runs another version of ferry");
  moves_.drain_unasked(order->terms, [this, visitor](const std::string& failure) {
    answer(visitor->socket.get(), failure);
  });
  if (!order->wait && !moves_.is_open()) answer(socket, "");
}

void Doorbell::answer(int socket, const std::string& failure) const {
  const protocol::JobSpec& spec = context_.spec;
  const DoorbellAnswer answer{spec.name.substr(0, text_bytes_max), spec.nodes[context_.self].name,
                              failure.substr(0, text_bytes_max)};
  std::ignore = send_packet(socket, encode(answer));
}

}  // namespace ferry::agent
