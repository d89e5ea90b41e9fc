#include "agent/health/local_drain_socket.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

#include "base/log.h"
#include "base/packet.h"
#include "base/random.h"
#include "base/text.h"

namespace ferry::agent {
namespace {

using Token = DrainSocketAddress::Token;

constexpr std::size_t text_bytes_max = packet_bytes_max / 4;

ByteView bytes_of(const Token& token) {
  return std::as_bytes(std::span(token));
}

DrainSocketAddress random_address(std::string_view prefix) {
  DrainSocketAddress address{fmt::format("{}{:016x}", prefix, random_number())};
  fmt::format_to(address.token.data(), "{:016x}{:016x}", random_number(), random_number());
  return address;
}

Result<Fd> make_socket() {
  Fd made(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!made) return fail_errno("cannot make a socket");
  return made;
}

// `use` is bind or connect.
template <class Use>
Result<> use_name(const Fd& socket, const std::string& name, Use use) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  const auto size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + length);
  if (use(socket.get(), reinterpret_cast<sockaddr*>(&address), size) == 0) return {};
  return fail_errno("cannot open its socket");
}

// A socket filter that accepts only packets that start with the token. Register X collects the
// differences, so that the time taken reveals nothing about the token. A packet that is too short
// is dropped by the load beyond its end.
std::vector<sock_filter> token_filter(const Token& token) {
  std::vector<sock_filter> program{BPF_STMT(BPF_LDX | BPF_IMM, 0)};
  for (std::uint32_t offset = 0; offset < token.size(); offset += sizeof(std::uint32_t)) {
    std::uint32_t word = 0;
    std::memcpy(&word, &token[offset], sizeof word);
    program.insert(program.end(),
                   {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset),
                    BPF_STMT(BPF_ALU | BPF_XOR | BPF_K, ntohl(word)),
                    BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0), BPF_STMT(BPF_MISC | BPF_TAX, 0)});
  }
  program.insert(program.end(),
                 {BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 1),
                  BPF_STMT(BPF_RET | BPF_K, packet_bytes_max), BPF_STMT(BPF_RET | BPF_K, 0)});
  return program;
}

Result<> admit_only(const Fd& socket, const Token& token) {
  std::vector<sock_filter> program = token_filter(token);
  const sock_fprog filter{static_cast<unsigned short>(program.size()), program.data()};
  if (setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0)
    return {};
  return fail_errno("cannot attach a socket filter");
}

// Checks the token again, because a sandbox may accept a filter and not run it.
bool starts_with(ByteView packet, const Token& token) {
  return packet.size() >= token.size() &&
         std::ranges::equal(packet.first(token.size()), bytes_of(token));
}

Result<HostOrder> order_in(ByteView packet) {
  return decode<HostOrder>(packet.subspan(sizeof(Token)));
}

// The socket is bound last, so that it already has its filter and the token can already be read.
Result<TokenSocket> open_socket(std::string_view prefix) {
  TokenSocket own{random_address(prefix), FERRY_TRY(make_socket())};
  const auto& [name, token] = own.address;
  FERRY_TRY(admit_only(own.socket, token));
  const std::string label = fmt::format("{} {}", name, as_text(bytes_of(token)));
  own.address_file.reset(memfd_create(label.c_str(), MFD_CLOEXEC));
  if (!own.address_file) return fail_errno("cannot make a memfd");
  FERRY_TRY(use_name(own.socket, name, bind));
  return own;
}

TokenSocket open_or_warn(std::string_view prefix) {
  Result<TokenSocket> opened = open_socket(prefix);
  if (opened) return std::move(*opened);
  say("`ferry drain --here` will not find this agent: {}", opened.error().message);
  return {};
}

// The command has made the socket on which it awaits the answer.
bool is_of_own_user(const Fd& answer_socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(answer_socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == geteuid();
}

}  // namespace

// The mark reads "NAME TOKEN".
std::optional<DrainSocketAddress> DrainSocketAddress::from_mark(std::string_view mark) {
  const auto words = split(mark, " ");
  if (words.size() != 2) return std::nullopt;
  DrainSocketAddress address{std::string(words[0])};
  words[1].copy(address.token.data(), address.token.size());
  return address;
}

Result<> send_host_order(const DrainSocketAddress& address, const HostOrder& order,
                         std::span<const int> answer_sockets) {
  const Fd socket = FERRY_TRY(make_socket());
  FERRY_TRY(use_name(socket, address.name, connect));
  Bytes packet = encode(order);
  const ByteView token = bytes_of(address.token);
  packet.insert(packet.begin(), token.begin(), token.end());
  const bool sent = FERRY_TRY(send_packet(socket.get(), packet, answer_sockets));
  if (!sent) return fail("it has stopped reading its socket");
  return {};
}

StandingDrainSocket::StandingDrainSocket(net::Loop& loop)
    : own_(open_or_warn(standing_socket_prefix)) {
  if (!own_.socket) return;
  watch_.emplace(loop, own_.socket.get());
  listen();
}

// The socket holds only a few orders, and the last one counts.
void StandingDrainSocket::listen() {
  watch_->when_readable([this] {
    hear();
    listen();
  });
}

void StandingDrainSocket::hear() {
  while (const auto packet = receive_packet(own_.socket.get()).value_or(std::nullopt)) {
    if (!starts_with(packet->bytes, own_.address.token)) continue;
    const auto order = order_in(packet->bytes);
    has_drain_order_ = !order || !std::holds_alternative<move::UndrainOrder>(*order);
  }
}

bool StandingDrainSocket::take_orders() {
  hear();
  return std::exchange(has_drain_order_, false);
}

LocalDrainSocket::LocalDrainSocket(Context& context, Tree& tree, Moves& moves,
                                   std::function<protocol::NodeReport()> own_report)
    : context_(context),
      tree_(tree),
      moves_(moves),
      own_report_(std::move(own_report)),
      own_(open_or_warn(drain_socket_prefix)) {
  if (!own_.socket) return;
  watch_.emplace(context_.loop, own_.socket.get());
  watch_->when_readable([this] { hear(); });
}

void LocalDrainSocket::hear() {
  watch_->when_readable([this] { hear(); });
  auto packet = receive_packet(own_.socket.get()).value_or(std::nullopt);
  if (!packet || !starts_with(packet->bytes, own_.address.token)) return;
  packet->descriptors.resize(1);
  const auto socket = std::make_shared<Fd>(std::move(packet->descriptors.front()));
  const auto order = order_in(packet->bytes);
  if (!order) return answer(*socket, "its agent runs another version of ferry");
  std::visit([&](const auto& kind) { execute(kind, socket); }, *order);
}

void LocalDrainSocket::execute(const move::DrainOrder& order,
                               const std::shared_ptr<Fd>& answer_socket) {
  const auto on_end = [this, answer_socket](const std::string& failure) {
    answer(*answer_socket, failure);
  };
  if (order.move_options.dry_run) return moves_.try_drain(order.move_options, on_end);
  moves_.drain_unasked({Holder::host}, order.move_options, [=, this](const std::string& failure) {
    if (failure.empty()) return on_end(failure);  // the root has confirmed that the node is drained
    tree_.when_root_knows([=] { on_end(failure); });
  });
  if (!order.wait && !moves_.is_open()) tree_.when_root_knows([=] { on_end(""); });
}

void LocalDrainSocket::execute(const move::UndrainOrder&,
                               const std::shared_ptr<Fd>& answer_socket) {
  constexpr const char* cause = "`ferry undrain --here` was given on its host";
  moves_.release_unasked({Holder::host}, cause);
  if (is_of_own_user(*answer_socket))
    moves_.release_unasked({Holder::user, Holder::slowness, Holder::health}, cause);
  tree_.when_root_knows(
      [this, answer_socket] { answer(*answer_socket, "", moves_.holds().describe()); });
}

void LocalDrainSocket::execute(const move::CancelOrder&, const std::shared_ptr<Fd>& answer_socket) {
  moves_.cancel(
      [this, answer_socket](const std::string& failure) { answer(*answer_socket, failure); });
}

void LocalDrainSocket::execute(const StatusOrder&, const std::shared_ptr<Fd>& answer_socket) {
  const protocol::NodeSpec& own = context_.spec.nodes[context_.self];
  const protocol::NodeReport report = own_report_();
  NodeOfJob node{context_.spec.name.substr(0, text_bytes_max), own.name, report.cordon};
  node.why_it_must_stay_on = own.why_it_must_stay_on();
  for (const protocol::RankReport& rank : report.ranks) {
    if (rank.exited) continue;
    ++node.rank_count;
    if (!rank.obstacle.empty() && node.unmovable_count++ == 0)
      node.obstacle = rank.obstacle.substr(0, text_bytes_max);
  }
  if (*answer_socket) std::ignore = send_packet(answer_socket->get(), encode(node));
}

void LocalDrainSocket::answer(const Fd& socket, const std::string& failure) const {
  answer(socket, failure, context_.spec.nodes[context_.self].why_it_must_stay_on());
}

void LocalDrainSocket::answer(const Fd& socket, const std::string& failure,
                              const std::string& caveat) const {
  const protocol::JobSpec& spec = context_.spec;
  const DrainSocketAnswer answer{spec.name.substr(0, text_bytes_max),
                                 spec.nodes[context_.self].name, failure.substr(0, text_bytes_max),
                                 caveat};
  if (socket) std::ignore = send_packet(socket.get(), encode(answer));
}

}  // namespace ferry::agent
