#include "agent/daemon/daemon.h"

#include "unit/net/test_node.h"

namespace ferry::agent {
namespace {

struct DaemonTest : testing::Test {
  void start(const net::AgentKey& key) {
    Fd socket = net::listen_on({"127.0.0.1", 0}).value();
    address = {"127.0.0.1", net::local_port(socket.get())};
    daemon.emplace(loop, std::move(socket), key, Daemon::Lifetime::standing);
  }

  void start_to_rejoin() {
    start({leaked.key, leaked.job, net::digest_of_permit(root_key.permit_for(leaked.job))});
  }

  bool is_accepted(const net::Credentials& credentials, const net::Signature& permit,
                   bool running = false) {
    const protocol::JobSpec spec{
        .id = credentials.job, .nodes = {{"n0", address}}, .parts = {{}}, .programs = {{{"true"}}}};
    std::optional<bool> accepted;
    const net::Pending asking = request(
        loop, address, credentials, protocol::Offer{FERRY_VERSION, spec, {0, 1}, permit, running},
        60s, [&](const Result<Response>& response) {
          accepted = std::holds_alternative<protocol::Accepted>(response.value().reply);
        });
    net::run_until(loop, [&] { return accepted.has_value(); });
    return accepted.value_or(false);
  }

  bool may_bring_files(const net::Signature& permit) {
    std::optional<home::Line> line;
    std::optional<bool> has_ticket;
    const auto hear = [&](const home::Message& message) {
      has_ticket = std::holds_alternative<home::Ticket>(message);
    };
    const net::Pending dial = home::dial_line(loop, address, leaked, [&](auto connection) {
      line.emplace(loop, connection.value(), hear, [&](const Error&) { has_ticket = false; });
      line->send(home::Hello{permit, "n0"});
      line->send(home::Bring{leaked.job});
    });
    net::run_until(loop, [&] { return has_ticket.has_value(); });
    return has_ticket.value_or(false);
  }

  net::Loop loop;
  const net::Key root_key = net::Key::random();
  const net::Credentials leaked{net::test_job, root_key.for_job(net::test_job)};
  net::Address address;
  std::optional<Daemon> daemon;
};

// As someone would who has found the contact file of a job that has ended.
TEST_F(DaemonTest, TakesNoJobOnTheJobsKeyAlone) {
  start({root_key});
  EXPECT_FALSE(is_accepted(leaked, {}));
  EXPECT_FALSE(is_accepted(leaked, leaked.key.permit_for(leaked.job)));
  EXPECT_FALSE(is_accepted(leaked, root_key.permit_for(leaked.job + 1)));
  EXPECT_TRUE(is_accepted(leaked, root_key.permit_for(leaked.job)));
}

TEST_F(DaemonTest, TakesNoFilesOnTheKeyOfAJobThatItHasNotServed) {
  start({root_key});
  EXPECT_FALSE(may_bring_files({}));
  EXPECT_FALSE(may_bring_files(root_key.permit_for(leaked.job + 1)));
  EXPECT_TRUE(may_bring_files(root_key.permit_for(leaked.job)));
}

TEST_F(DaemonTest, OneThatRejoinsStartsNoRanksAndTakesNoOtherJob) {
  start_to_rejoin();
  EXPECT_FALSE(is_accepted(leaked, root_key.permit_for(leaked.job)));
  const JobId other = leaked.job + 1;
  EXPECT_FALSE(is_accepted({other, leaked.key.for_job(other)}, leaked.key.permit_for(other), true));
}

TEST_F(DaemonTest, OneThatRejoinsNeedsThePermit) {
  start_to_rejoin();
  EXPECT_FALSE(is_accepted(leaked, {}, true));
  EXPECT_FALSE(is_accepted(leaked, leaked.key.permit_for(leaked.job), true));
}

}  // namespace
}  // namespace ferry::agent
