#include "agent/daemon/daemon.h"

#include "agent/request.h"
#include "net/handshake.h"
#include "unit/net/test_node.h"

namespace ferry::agent {
namespace {

using net::Topic;
using Role = net::Introduction::Role;

// `make sanitize` runs these under AddressSanitizer.
struct DaemonCallers : testing::TestWithParam<std::tuple<Role, bool>> {
  DaemonCallers() { restart(); }

  void restart() {
    daemon.reset();
    Fd socket = net::listen_on({"127.0.0.1", 0}).value();
    address = {"127.0.0.1", net::local_port(socket.get())};
    daemon.emplace(loop, std::move(socket), net::AgentKey{key}, Daemon::Lifetime::standing);
  }

  // Sends the message several times in one piece, as soon as the handshake allows it.
  void call_until_dropped(Topic topic, const Bytes& message) {
    Bytes frames;
    for (int count = 0; count < 4; ++count) {
      for (const Bytes& part : {encode(std::uint32_t(message.size())), encode(topic), message})
        frames.insert(frames.end(), part.begin(), part.end());
    }
    const auto [role, by_ticket] = GetParam();
    const net::Credentials own{net::test_job,
                               by_ticket ? credentials.key.ticket() : credentials.key, by_ticket};
    std::optional<net::TlsSocket> socket;
    const net::Pending call =
        net::call(loop, address, own, {.role = role}, 60s, [&](Result<net::TlsSocket> open) {
          socket.emplace(std::move(open).value());
          EXPECT_EQ(socket->write(frames).value(), frames.size());
        });
    Bytes answer(4096);
    net::run_until(loop, [&] { return socket && !socket->read(answer); });
  }

  bool answers() {
    std::optional<bool> answered;
    const net::Pending ping =
        request(loop, address, credentials, protocol::Ping{}, 60s,
                [&](const Result<Response>& response) { answered = response.has_value(); });
    net::run_until(loop, [&] { return answered.has_value(); });
    return answered == true;
  }

  net::Loop loop;
  net::Key key = net::Key::random();
  net::Credentials credentials{net::test_job, key.for_job(net::test_job)};
  protocol::Address address;
  std::optional<Daemon> daemon;
};

TEST_P(DaemonCallers, OneThatIsDroppedWithFramesUnreadDoesNoHarm) {
  for (int round = 0; round < 3; ++round, restart()) {
    call_until_dropped(Topic::home, encode(home::Message(home::Hello{})));
    call_until_dropped(Topic::home, Bytes(3, std::byte{0xff}));
    call_until_dropped(Topic::launch, Bytes(3, std::byte{0xff}));
    call_until_dropped(Topic::status, {});
    EXPECT_TRUE(answers());
  }
}

INSTANTIATE_TEST_SUITE_P(, DaemonCallers,
                         testing::Combine(testing::Values(Role::command, Role::home),
                                          testing::Bool()));

}  // namespace
}  // namespace ferry::agent
