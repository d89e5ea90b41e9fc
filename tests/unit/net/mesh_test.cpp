#include <netinet/in.h>
#include <netinet/tcp.h>

#include <list>

#include "net/handshake.h"
#include "unit/net/test_node.h"

namespace ferry::net {
namespace {

struct MeshTest : testing::Test {
  MeshTest() {
    first.join(loop, key, 0, addresses);
    second->join(loop, key, 1, addresses);
  }

  Loop loop;
  Key key = Key::random();
  TestNode first{loop, key};
  std::optional<TestNode> second{std::in_place, loop, key};
  std::vector<Address> addresses{{"localhost", first.address.port}, second->address};
};

TEST_F(MeshTest, KeepsOrderWhenBothDialAtOnce) {
  std::vector<std::string> said;
  for (std::size_t size = 0; size < 8 * mebibyte; size = 2 * size + 1) {
    first.mesh->send(1, Topic::tree, said.emplace_back(size, 'x'));
    second->mesh->send(0, Topic::tree, said.back());
  }
  run_until(loop, [&] { return first.heard.size() + second->heard.size() == 2 * said.size(); });
  EXPECT_TRUE(first.heard == said && second->heard == said);
  EXPECT_TRUE(first.troubles.empty());
}

TEST_F(MeshTest, CarriesAMessageThatIsLongerThanItsQueueAndThoseBehindIt) {
  first.mesh->send(1, Topic::tree, std::string("before"));
  run_until(loop, [&] { return second->heard.size() == 1; });
  const std::string table(90 * mebibyte, 'x');
  first.mesh->send(1, Topic::tree, table);
  first.mesh->send(1, Topic::tree, std::string("after"));
  run_until(loop, [&] { return second->heard.size() == 3; });
  EXPECT_TRUE(second->heard[1] == table && first.troubles.empty());
}

TEST_F(MeshTest, AMessageOverTheLimitBreaksItsConnectionAndNothingElse) {
  const auto adopt = [&](Result<TlsSocket> socket) {
    first.mesh->adopt(1, Connection::make(loop, std::move(socket.value()), kibibyte));
  };
  const Pending calling =
      call(loop, second->address, first.mesh->credentials(), Introduction{}, 60s, adopt);
  run_until(loop, [&] { return first.mesh->connected_to(1); });
  first.mesh->send(1, Topic::tree, std::string(kibibyte, 'x'));
  run_until(loop, [&] { return !first.troubles.empty(); });
  first.mesh->send(1, Topic::tree, std::string("after"));
  run_until(loop, [&] { return second->heard == std::vector<std::string>{"after"}; });
}

TEST_F(MeshTest, DeliversToItselfLater) {
  first.mesh->send(0, Topic::tree, std::string("me"));
  EXPECT_TRUE(first.heard.empty());
  run_until(loop, [&] { return first.heard.size() == 1; });
}

TEST_F(MeshTest, ReportsALostNodeAndFindsItAgain) {
  first.mesh->send(1, Topic::tree, std::string("before"));
  run_until(loop, [&] { return second->heard.size() == 1; });
  second.reset();
  run_until(loop, [&] { return first.troubles == std::vector<NodeId>{1}; });
  second.emplace(loop, key, addresses[1].port);
  second->join(loop, key, 1, addresses);
  first.mesh->send(1, Topic::tree, std::string("after"));
  run_until(loop, [&] { return second->heard == std::vector<std::string>{"after"}; });
}

// As a rank's link is made when a cut heals.
TEST_F(MeshTest, KeepsItsSmallPacketsToItself) {
  first.mesh->send(1, Topic::tree, std::string("before"));
  run_until(loop, [&] { return second->heard.size() == 1; });
  second.reset();
  run_until(loop, [&] { return !first.troubles.empty(); });
  second.emplace(loop, key, addresses[1].port);
  second->join(loop, key, 1, addresses);
  first.mesh->send(1, Topic::tree, std::string("after"));

  Fd link;
  const Pending connecting =
      connect_to(loop, addresses[1], 60s, [&](Result<Fd> made) { link = std::move(made.value()); });
  run_until(loop, [&] { return static_cast<bool>(link); });
  int segment_bytes = 0;
  socklen_t size = sizeof segment_bytes;
  getsockopt(link.get(), IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, &size);
  EXPECT_GT(segment_bytes, 1000);
}

TEST_F(MeshTest, LetsGoOfACrowdButNotOfAFewFriends) {
  std::list<TestNode> crowd;
  TestNode asker(loop, key);
  std::vector<Address> everyone{asker.address};
  while (crowd.size() < 60) everyone.push_back(crowd.emplace_back(loop, key).address);
  asker.join(loop, key, 0, everyone);
  first.mesh->send(1, Topic::tree, std::string("friend"));
  run_until(loop, [&] { return !second->heard.empty(); });
  NodeId number = 0;
  for (TestNode& node : crowd) {
    node.join(loop, key, ++number, everyone);
    asker.mesh->send(number, Topic::tree, std::string("anyone?"));
  }
  run_until(loop, [&] { return !crowd.front().heard.empty(); });
  run_until(loop, [&] { return !asker.mesh->connected_to(1); });
  EXPECT_TRUE(first.mesh->connected_to(1));
}

TEST_F(MeshTest, HangsUpOnCallersBeyondItsBoundButNotOnTheLauncher) {
  std::vector<Address> everyone(Mesh::callers_max + 2, first.address);
  first.join(loop, key, 0, everyone);
  std::list<Mesh> callers;
  const auto call_as = [&](NodeId node) {
    callers.emplace_back(loop, Credentials{test_job, key.for_job(test_job)}, node, everyone);
  };
  for (NodeId node = 1; node < everyone.size(); ++node) call_as(node);
  Timer chatter(loop);
  chatter.every(100ms, [&] {
    for (Mesh& caller : callers) caller.send(0, Topic::tree, std::string("here"));
  });
  bool hung_up = false;
  for (Mesh& caller : callers) caller.on_trouble([&](NodeId, const Error&) { hung_up = true; });
  run_until(loop, [&] { return hung_up; });
  call_as(launcher_node);
  run_until(loop, [&] { return first.mesh->connected_to(launcher_node); });
}

TEST_F(MeshTest, ReachesTheLauncherOnceItHasCalled) {
  TestNode launcher(loop, key);
  launcher.join(loop, key, launcher_node, addresses);
  first.mesh->send(launcher_node, Topic::tree, std::string("too early"));
  launcher.mesh->send(0, Topic::tree, std::string("here"));
  run_until(loop, [&] { return first.heard.size() == 1; });
  first.mesh->send(launcher_node, Topic::tree, std::string("welcome"));
  run_until(loop, [&] { return launcher.heard == std::vector<std::string>{"welcome"}; });
}

}  // namespace
}  // namespace ferry::net
