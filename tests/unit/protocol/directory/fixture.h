// One agent's exchange, on node 0 of a job in which rank R starts on node R / 4.
#pragma once

#include <gmock/gmock.h>

#include "protocol/directory/link_router.h"

namespace ferry::protocol::directory {

template <class Kind>
std::vector<Kind> only(const Actions& actions) {
  std::vector<Kind> found;
  for (const Action& action : actions) {
    if (const auto* kind = std::get_if<Kind>(&action)) found.push_back(*kind);
  }
  return found;
}

template <class Kind>
std::vector<NodeId> receivers_of(const Actions& actions) {
  std::vector<NodeId> nodes;
  for (const Send& send : only<Send>(actions)) {
    if (std::holds_alternative<Kind>(send.message)) nodes.push_back(send.to);
  }
  return nodes;
}

class LinkRouterTest : public testing::Test {
 protected:
  static constexpr NodeId node_count = 128;
  static constexpr Rank local_rank = 1;
  static constexpr Rank remote_rank = 20;
  static constexpr NodeId remote_node = 5;

  LinkRouterTest() {
    router.on_rank_change(local_rank, RankReport{.stage = RankStage::initialized}, now);
  }

  static JobSpec make_spec() {
    JobSpec made;
    made.node_timeout = 60s;
    made.nodes.resize(node_count);
    for (Rank rank = 0; rank < 4 * node_count; ++rank) made.first_nodes.push_back(rank / 4);
    return made;
  }

  template <class Kind>
  Kind the() {
    const std::vector<Kind> found = only<Kind>(router.take_actions());
    EXPECT_EQ(found.size(), 1U);
    return found.empty() ? Kind{} : found.front();
  }

  Actions wait(Duration duration) {
    const Instant end = now + duration;
    while (router.deadline() <= end) router.tick(now = router.deadline());
    now = end;
    return router.take_actions();
  }

  Call dial(Rank peer = remote_rank, std::uint64_t generation = 1) {
    router.dial(local_rank, {peer, {generation, 0}}, now);
    return the<Place>().call;
  }

  JobSpec spec = make_spec();
  LinkRouter router{spec, 0};
  Instant now = Instant{} + 1h;
};

}  // namespace ferry::protocol::directory
