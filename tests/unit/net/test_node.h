// A listener and a mesh on loopback, as an agent has them.
#pragma once

#include <gtest/gtest.h>

#include "net/listener.h"
#include "net/mesh.h"

namespace ferry::net {

constexpr JobId test_job = 42;

inline void run_until(Loop& loop, const std::function<bool()>& condition) {
  const Instant deadline = Clock::now() + 60s;
  Timer timer(loop);
  timer.every(1ms, [&] {
    if (condition() || Clock::now() > deadline) loop.stop();
  });
  loop.run();
  ASSERT_TRUE(condition());
}

struct TestNode {
  TestNode(Loop& loop, const Key& root_key, std::uint16_t port = 0) {
    Fd socket = listen_on({"127.0.0.1", port}).value();
    address = {"127.0.0.1", local_port(socket.get())};
    Listener::Handlers handlers{
        [this](const Callee&, NodeId caller, Incarnation incarnation, auto connection) {
          mesh->adopt(caller, connection, incarnation);
        },
        [this](const Callee& callee, auto) { commands.push_back(callee.job); },
        [this](const Callee&, NodeId, std::uint64_t, auto arrived) { stream = std::move(arrived); },
        {},
        [this](Fd, ByteView hello) { hellos.emplace_back(hello.begin(), hello.end()); }};
    listener.emplace(loop, std::move(socket), AgentKey{root_key}, std::move(handlers));
  }

  void join(Loop& loop, const Key& root_key, NodeId self, std::vector<Address> addresses) {
    mesh.emplace(loop, Credentials{test_job, root_key.for_job(test_job)}, self, addresses);
    mesh->subscribe<std::string>(Topic::tree,
                                 [this](NodeId, std::string text) { heard.push_back(text); });
    mesh->on_trouble([this](NodeId node, const Error&) { troubles.push_back(node); });
  }

  Address address;
  std::optional<Listener> listener;
  std::optional<Mesh> mesh;
  std::unique_ptr<Stream> stream;
  std::vector<std::string> heard;
  std::vector<NodeId> troubles;
  std::vector<JobId> commands;
  std::vector<Bytes> hellos;
};

}  // namespace ferry::net
